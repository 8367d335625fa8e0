// The straight on which this car comes to a corner, and what the car's software has said of that corner. It
// stands still while the car turns, so that one corner is the same place from before the bend until after it.
#pragma once

#include <deque>
#include <vector>

#include "base/pose.h"
#include "base/result.h"
#include "car/corner/manner.h"

namespace sidelink::car {

enum class Turn : int8_t { kLeft = -1, kStraight = 0, kRight = 1 };

// Where this car means to go: a turn, or a route, or neither.
struct Intent {
  static constexpr size_t kPointsMax = 100;

  std::optional<Turn> turn;
  std::optional<double> metres;  // from here to the middle of that junction
  std::vector<Position> route;
};

// Places are in metres from where the car is or began to turn: `north` is forward, and `east` to the right.
struct Approach {
  Offset place_of(const Position& position) const {
    const Offset apart = offset_between(from, position);
    return {apart.right_of(direction_of(heading)), apart.along(direction_of(heading))};
  }
  // How far to either side of its line the road may be, so far along it.
  double error_at(double metres) const {
    return std::hypot(metres * to_radians(heading_error), bending * metres * metres / 2);
  }

  Position from;
  double heading = 0;
  double heading_error = 0;
  double bending = 0;  // radians in a metre, either way
  Offset us;
  double turned = 0;     // degrees to the right, since `from`
  bool winding = false;  // The car turns, or has just turned, so its line may be a part of a roundabout.
  bool slowed = false;

  std::optional<Turn> turn;
  std::optional<double> corner;  // where the car's software says that roads meet
  double bend = 0;               // the turn begins so far before that
  double length = INFINITY;      // The route leaves this line there.
};

class Approaches {
 public:
  // It replaces the last. A turn lasts until the car has made it or passed it. A refusal changes nothing.
  Result<> intend(Intent intent, const std::optional<Pose>& own, Instant now);

  // Call it about ten times a second while the car has a heading, and forget() while it has none.
  const Approach& follow(const Pose& own, Instant now);
  void forget();

 private:
  struct Mark {
    Position position;
    double heading = 0;
  };

  void begin_anew(const Pose& own, const Position& here, double bending);
  void read_route(Approach& approach) const;

  Intent intent_;
  std::optional<Position> corner_;  // of a turn that was given with its distance
  std::deque<Mark> marks_;          // of the last few metres
  std::optional<Approach> approach_;
  std::optional<Position> turned_at_;
  Manner manner_;
};

}  // namespace sidelink::car

// The way that another car has come, and where our car is on it. There is no map: a car is ahead of us if we
// are driving where it drove.
#pragma once

#include <deque>

#include "base/pose.h"

namespace sidelink::car {

// Our own car.
struct Lookout {
  Position position;
  double heading = 0;  // degrees
  double heading_error = 0;
  double reach = 0;  // A way that passes further off, in metres, is another road.
};

// Where the other car is for us, in metres.
struct Placing {
  double ahead = 0;    // along its way; negative once we have passed it
  double right = 0;    // of its way, we are this far to the right
  double guess = 0;    // how far `right` may be out because the road between us is not known
  double turn = 0;     // degrees from our heading to the furthest that its way has swung between us and it
  double to_turn = 0;  // from us to where that swing begins
  double turn_radius = 0;  // 0 unless its trail shows it
};

class Trail {
 public:
  // Give it each of the car's poses, as often as you like.
  void extend(const Pose& pose);
  const Pose& newest() const { return newest_; }

  // None if its way does not pass within reach in our direction. Where the trail does not go
  // back as far as us, the road in between is taken to be a steady bend.
  std::optional<Placing> place(const Lookout& us, Instant now) const;
  // The same from its newest pose alone.
  std::optional<Placing> place_newest(const Lookout& us, Instant now) const;

 private:
  struct Mark {
    Position position;
    double heading = 0;
    double heading_error = 0;
    double odometer = 0;  // metres since the first mark
  };

  Mark mark_at(Instant now, double heading_otherwise) const;
  std::optional<Placing> place_on_marks(const Lookout& us, const Mark& present) const;
  double widest_turn(size_t first, double heading) const;
  void describe_turn(Placing& placing, size_t first, const Lookout& us, const Mark& present) const;
  static std::optional<Placing> place_behind(const Mark& mark, const Lookout& us);

  Pose newest_;
  std::deque<Mark> marks_;  // oldest first
};

}  // namespace sidelink::car

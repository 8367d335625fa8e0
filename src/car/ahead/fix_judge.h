// Says whether one car's positions can be believed, which is while they agree with its speed and with each
// other. A source that has hung goes on giving its last position, and the cars behind seem to pass it.
#pragma once

#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace sidelink::car {

// In metres a second. Below the first, a GNSS course means nothing, and a position may stand still.
inline constexpr double kMovingSpeed = 1.5;
inline constexpr double kSpeedMax = 150;

class FixJudge {
 public:
  // `error` is the position's standard error in metres, and `speed` is in metres a second.
  bool believes(const Position& position, std::optional<double> speed, double error, Instant at);

 private:
  // A stretch of the car's way, over which its speeds allow between `least` and `most` metres.
  struct Leg {
    Position from;
    Instant began;
    double least = 0;
    double most = 0;
    double owed = 0;      // what earlier legs fell short of their speeds, which this one may make up
    double furthest = 0;  // from its start, by the positions
  };

  double still_owed(double claimed, const Position& position) const;

  std::optional<Leg> leg_;
  Position last_;
  Instant last_at_ = kLongAgo;
  double pace_ = 0;  // over the last leg, by the positions
  bool agrees_ = true;
};

}  // namespace sidelink::car

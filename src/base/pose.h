// One fix of a car: where it was, when, and how it was moving.
#pragma once

#include "base/position.h"
#include "base/time.h"

namespace sidelink {

inline constexpr Duration kPoseLife =
    2500ms;  // long enough to miss one fix of a receiver that gives one a second

struct Pose {
  double latitude = 0;  // degrees
  double longitude = 0;
  double heading = 0;  // degrees clockwise from north
  double speed = 0;    // metres a second
  Instant at;

  bool expired(Instant now) const { return now - at > kPoseLife; }

  Offset travel(double seconds) const {
    return {speed * seconds * std::sin(to_radians(heading)), speed * seconds * std::cos(to_radians(heading))};
  }
  Position position_at(Instant now) const {
    return moved({latitude, longitude}, travel(to_seconds(now - at)));
  }
};

}  // namespace sidelink

// Where a car was, when, and how it was moving.
#pragma once

#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace sidelink {

// Long enough to miss one fix of a receiver that gives one a second.
inline constexpr Duration kPoseLife = 2500ms;

struct Pose {
  double latitude = 0;  // degrees
  double longitude = 0;
  std::optional<double> heading;  // the way it faces, in degrees clockwise from north, if that is known
  double speed = 0;               // metres a second
  Instant at;
  // The standard error, in metres on each axis, of the mean of one second's fixes.
  double accuracy = 1;
  double heading_error = 2;  // the standard error, in degrees
  // It may be from this much earlier, and the car that much further on. An offer cannot say so.
  Duration age_doubt{};

  bool expired(Instant now) const { return now - at > kPoseLife; }

  Position position() const { return {latitude, longitude}; }
  Position position_at(Instant now) const {
    return heading ? moved(position(), direction_of(*heading) * (speed * to_seconds(now - at))) : position();
  }
};

}  // namespace sidelink

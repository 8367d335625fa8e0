// Where a car was, when, and how it was moving.
#pragma once

#include <optional>

#include "base/position.h"
#include "base/time.h"

namespace sidelink {

// Long enough to miss one fix of a receiver that gives one a second.
inline constexpr Duration kPoseLife = 2500ms;

// Two cars' ideas of the present may differ by this much. A receiver's clock errs by whole seconds.
inline constexpr Duration kPresentsApartMax = 500ms;

// UTC by a GNSS receiver. Only the time of day counts, since receivers get the week wrong or give no date.
struct GnssTime {
  Duration since_midnight;

  // The shorter way round the clock.
  friend Duration operator-(GnssTime later, GnssTime earlier) {
    const Duration apart = later.since_midnight - earlier.since_midnight;
    return apart - std::chrono::round<std::chrono::days>(apart);
  }
};

// Where a car was a little while ago, which shows the road that it has come by.
struct Origin {
  Offset offset;       // from where it is
  double heading = 0;  // that it had there
};

struct Pose {
  double latitude = 0;  // degrees
  double longitude = 0;
  std::optional<double> heading;  // the way it faces, in degrees clockwise from north, if that is known
  double speed = 0;               // metres a second
  Instant at;
  // The standard error, in metres on each axis, of the mean of one second's fixes.
  double accuracy = 1;
  double heading_error = 2;      // the standard error, in degrees
  std::optional<GnssTime> time;  // of its fix. With the time since `at`, it is its car's idea of the present
  // `at` cannot be vouched for, as when that idea has fallen back. Only another car's idea can tell whether
  // fixes are held up, or their clock was corrected.
  bool slipped = false;
  bool roadside = false;           // It is a camera that was surveyed, and never moves.
  std::optional<double> altitude;  // of the road under it, in metres, smoothed
  double altitude_error = 0;       // the standard error, without what nearby cars share
  double grade = 0;                // metres that it climbs in each metre
  std::optional<Origin> origin;    // before its last turn, or else as far back as it remembers

  bool expired(Instant now) const { return now - at > kPoseLife; }

  Position position() const { return {latitude, longitude}; }
  Position position_at(Instant now) const {
    return heading ? moved(position(), direction_of(*heading) * (speed * to_seconds(now - at))) : position();
  }
};

// By how much another car's idea of the present is ahead of ours. It is zero unless both have one.
inline Duration lead_of(const Pose& other, const Pose& own) {
  return other.time && own.time ? (*other.time - *own.time) - (other.at - own.at) : 0us;
}

inline bool agree_on_the_present(const Pose& other, const Pose& own) {
  if (other.roadside) return !own.slipped;
  if (!other.time || !own.time) return !other.slipped && !own.slipped;
  return std::chrono::abs(lead_of(other, own)) <= kPresentsApartMax;
}

}  // namespace sidelink

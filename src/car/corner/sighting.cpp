#include "car/corner/sighting.h"

#include <algorithm>

namespace sidelink::car {
namespace {

// A street crosses ours at this many degrees or more.
constexpr double kAngleMin = 35;
constexpr double kAngleKept = 25;
// A car that comes further round is turning into our road, and will soon see only us.
constexpr double kFacingMax = 135;
constexpr double kFacingKept = 142;

// A corner is ours from so many seconds before it, and so many metres. The further that we look, the likelier
// it is that our road ends or turns first. So only a corner that is known to be one gets the longer time.
constexpr double kLookAheadSeconds = 4.5;
constexpr double kLookAheadSecondsKnown = 6.5;
constexpr double kLookAheadMetres = 14;
constexpr double kLookAheadMin = 25;
constexpr double kPassedBy = 10;

// A camera within this many metres of our line is at the corner. One that comes toward it must get there in a
// few seconds, or it may be waiting at another street.
constexpr double kAtCorner = 18;
constexpr double kComingSeconds = 4.5;
constexpr double kRoadsideMax = 40;
constexpr double kSightMax = 70;
constexpr double kSightKept = 150;

// Lanes of our road are within the first, and the next street is beyond the second.
constexpr double kOurRoad = 5;
constexpr double kNextStreet = 14;
constexpr double kSameCorner = 10;
constexpr double kBendSeenMin = 45;  // An origin may be this many degrees into its bend.
constexpr double kBendMax = 100;     // metres from where it begins to its corner

// One road crosses over another at least this much higher.
constexpr double kBridge = 6;
constexpr double kStepMax = 3.2;
constexpr double kSure = 2.8;  // standard errors
constexpr double kGradeError = 0.02;

enum class Level : uint8_t { kSame, kOther, kUnclear, kNotGiven };

Level compare_levels(const Pose& camera, const Pose& own, const Sighting& seen) {
  if (!camera.altitude || !own.altitude) return Level::kNotGiven;
  const double ours = std::max(0.0, seen.corner - seen.us.north);
  const double step =
      std::abs(*camera.altitude + camera.grade * seen.to_corner - *own.altitude - own.grade * ours);
  const double error =
      std::hypot(camera.altitude_error, own.altitude_error, kGradeError * std::hypot(ours, seen.to_corner));
  if (step <= std::min(kStepMax, kBridge - kSure * error)) return Level::kSame;
  return step > std::max(kBridge - 1, kSure * error) ? Level::kOther : Level::kUnclear;
}

// What a car's origin shows.
struct Way {
  bool reaches_ours = false;
  bool ends_short = false;     // It turned into its street between there and our line.
  std::optional<double> bend;  // It has turned out of our road, from so far before the corner.
};

Way trace_back(const Pose& camera, const Sighting& seen, const Approach& approach, double error) {
  if (!camera.origin) return {};
  const Offset origin = approach.place_of(moved(camera.position(), camera.origin->offset));
  const double was = turn_between(approach.heading, camera.origin->heading);
  const double angle = turn_between(was, seen.looks);
  const double side = seen.looks < 0 ? -1 : 1;
  if (std::abs(angle) < kAngleKept) return {.reaches_ours = side * origin.east < kOurRoad};
  if (std::abs(angle) > 180 - kAngleKept) return {};

  // Its bend is taken to be steady, and is followed back to where it ran beside our line.
  const double tangent =
      (seen.camera - origin).right_of(direction_of(seen.looks)) / -std::sin(to_radians(angle));
  const double radius = std::max(0.0, tangent) / std::tan(to_radians(std::abs(angle) / 2));
  const double into_bend = std::remainder(was, 180);
  const bool unseen_part = into_bend * angle > 0;
  const double aside =
      origin.east - (unseen_part ? side * radius * (1 - std::cos(to_radians(into_bend))) : 0);
  const double reach = std::min(kOurRoad + 2 * error, kNextStreet - 2.5 * error);
  if (std::abs(into_bend) <= (unseen_part ? kBendSeenMin : kAngleKept) && std::abs(aside) <= reach) {
    const double begins = origin.north - radius * std::sin(to_radians(unseen_part ? std::abs(into_bend) : 0));
    return {.reaches_ours = true,
            .bend = std::abs(was) < 90 ? std::clamp(seen.corner - begins, 0.0, kBendMax) : 0};
  }
  const double turned_at = side * (origin + direction_of(was) * tangent).east;
  return {.reaches_ours = turned_at<-kOurRoad, .ends_short = turned_at> kOurRoad};
}

// A car that turns further from the corner than its own bend explains has taken another street.
bool is_before_us(const Sighting& seen, const Approach& approach) {
  const double left = seen.corner - seen.us.north;
  if (seen.corner > approach.length) return false;
  if (std::abs(seen.turned) < kAngleKept)
    return std::max(left, seen.camera.north - seen.us.north) > -kPassedBy;
  const double angle = to_radians(std::min(std::abs(seen.turned), 90.0));
  const double radius = std::abs(seen.us.east) / (1 - std::cos(angle));
  const double beyond = std::abs(seen.us.east) * std::abs(std::tan(to_radians(90 - std::abs(seen.looks))));
  return left > -kAtCorner - beyond && left < kAtCorner + radius * (1 - std::sin(angle));
}

// It sees neither the corner nor the arm that we take.
bool leaves_the_other_way(const Sighting& seen, const Approach& approach) {
  const bool turns_here = !approach.corner || std::abs(*approach.corner - seen.corner) <= kAtCorner;
  const double ours = std::abs(seen.turned) >= kAngleKept ? seen.turned
                      : turns_here ? static_cast<double>(approach.turn.value_or(Turn::kStraight))
                                   : 0;
  return ours * seen.looks < 0 && seen.to_corner < -kOurRoad;
}

double look_ahead(const Pose& own, double seconds) {
  return std::max(kLookAheadMin, kLookAheadMetres + seconds * own.speed);
}

tl::expected<Sighting, Misfit> prove(const Sighting& seen, const Pose& camera, const Pose& own,
                                     const Approach& approach) {
  const double error = std::hypot(camera.accuracy, own.accuracy, approach.error_at(seen.corner));
  const Way way = trace_back(camera, seen, approach, error);
  const bool stated = approach.corner && std::abs(*approach.corner - seen.corner) <= kSameCorner;
  const bool on_our_exit =
      stated && static_cast<double>(approach.turn.value_or(Turn::kStraight)) * seen.camera.east > 0;
  const bool known = stated || way.bend;
  const bool behind = (seen.camera - seen.us).along(direction_of(seen.turned)) < 0;
  if (behind && (seen.corner < seen.us.north || std::abs(seen.turned) >= kAngleKept))
    return tl::unexpected(Misfit::kElsewhere);
  const double bend = std::max(way.bend.value_or(0), stated ? approach.bend : 0);
  const double seconds = known || seen.roadside ? kLookAheadSecondsKnown : kLookAheadSeconds;
  if (seen.corner - bend - seen.us.north > look_ahead(own, seconds) ||
      std::abs(seen.to_corner) - bend > kSightMax)
    return tl::unexpected(Misfit::kElsewhere);

  const Level level = compare_levels(camera, own, seen);
  if (level == Level::kOther) return tl::unexpected(Misfit::kOtherLevel);
  const double coming_max = seen.roadside ? kRoadsideMax : kAtCorner + kComingSeconds * camera.speed;
  const bool connected =
      seen.to_corner >= 0 ? seen.to_corner <= coming_max
                          : way.reaches_ours || (!way.ends_short &&
                                                 -seen.to_corner <= (seen.roadside ? kAtCorner : kOurRoad));
  if ((!connected && !on_our_exit) || (!known && error > kNextStreet / 2))
    return tl::unexpected(Misfit::kUnconnected);
  // A roadside camera with no altitude was enrolled as having no road over or under it.
  if (known || level == Level::kSame || (seen.roadside && !camera.altitude)) return seen;
  return tl::unexpected(level == Level::kNotGiven ? Misfit::kNoAltitude : Misfit::kRoughAltitude);
}

}  // namespace

tl::expected<Sighting, Misfit> sight(const Pose& camera, Instant when, const Pose& own,
                                     const Approach& approach, bool shown) {
  const tl::unexpected elsewhere(Misfit::kElsewhere);
  if (!camera.heading) return elsewhere;
  Sighting seen{.camera = approach.place_of(camera.position_at(when)),
                .looks = turn_between(approach.heading, *camera.heading),
                .roadside = camera.roadside,
                .us = approach.us,
                .turned = approach.turned};
  if (std::abs(seen.looks) < (shown ? kAngleKept : kAngleMin) ||
      std::abs(seen.looks) > (shown ? kFacingKept : kFacingMax))
    return elsewhere;
  const Offset way = direction_of(seen.looks);
  seen.to_corner = -seen.camera.east / way.east;
  seen.corner = seen.camera.north + seen.to_corner * way.north;
  if (!is_before_us(seen, approach) || leaves_the_other_way(seen, approach)) return elsewhere;
  if (!shown) return prove(seen, camera, own, approach);
  if (compare_levels(camera, own, seen) == Level::kOther) return tl::unexpected(Misfit::kOtherLevel);
  if (std::abs(seen.to_corner) > kSightKept ||
      seen.corner - seen.us.north > kSightKept + look_ahead(own, kLookAheadSecondsKnown))
    return elsewhere;
  return seen;
}

}  // namespace sidelink::car

#include "car/corner/sighting.h"

#include <algorithm>
#include "car/corner/knob.h"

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
constexpr double kLookAheadSeconds = 5.5;
constexpr double kLookAheadSecondsKnown = 6.5;
constexpr double kLookAheadMetres = 14;
constexpr double kLookAheadMin = 25;
constexpr double kPassedBy = 10;

// A camera within this many metres of our line is at the corner. One that comes toward it must get there in a
// few seconds, or it may be waiting at another street.
constexpr double kAtCorner = 18;
constexpr double kComingSeconds = 4.5;
constexpr double kRoadsideMax = 40;
constexpr double kExitMax = 45;  // along the road that we have said we take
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
constexpr double kStepMax = 2.5;
constexpr double kSure = 3;  // standard errors
constexpr double kGradeError = 0.02;

enum class Level : uint8_t { kSame, kOther, kUnclear, kNotGiven };

Level compare_levels(const Pose& camera, const Pose& own, const Sighting& seen, bool likely = false, bool again = false) {
  if (!camera.altitude || !own.altitude) return Level::kNotGiven;
  const double ours = std::max(0.0, seen.corner - seen.us.north);
  const double step =
      std::abs(*camera.altitude + camera.grade * seen.to_corner - *own.altitude - own.grade * ours);
  const double error =
      std::hypot(camera.altitude_error, own.altitude_error, K(GE,0.0175) * std::hypot(ours, seen.to_corner));
  if (step + (again ? K(AGAIN,0.8) : 0) <= (likely ? std::min(K(STEP2,3.6), kBridge - K(SURE2,1.6) * error) : std::min(K(STEP,2.4), kBridge - K(SURE,2.85) * error))) return Level::kSame;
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
  if (seen.roadside) {
    const bool ours = std::abs(std::remainder(was, 180)) <= kAngleKept && std::abs(origin.east) <= std::min(K(RS,9), 17 - 2.5 * error);
    if (!ours) return {.ends_short = true};
    return {.reaches_ours = true, .bend = std::clamp(seen.corner - origin.north, 0.0, kBendMax)};
  }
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
  return left > -kAtCorner - beyond && left < kAtCorner + K(RAD,1.5) * radius * (1 - std::sin(angle));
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
                                     const Approach& approach, double age, Past past) {
  const double error = std::hypot(camera.accuracy, own.accuracy, approach.error_at(seen.corner));
  const Way way = trace_back(camera, seen, approach, error);
  const bool stated = approach.corner && std::abs(*approach.corner - seen.corner) <= kSameCorner;
  const bool on_our_exit =
      stated && static_cast<double>(approach.turn.value_or(Turn::kStraight)) * seen.camera.east > 0 &&
      std::abs(seen.to_corner) - approach.bend <= kExitMax;
  const bool at_junction = !seen.roadside && (past.slowed || past.turning || camera.speed < 1);
  const bool signals = approach.turn.value_or(Turn::kStraight) != Turn::kStraight && !approach.corner;
  const bool known = stated || way.bend;
  const bool behind = (seen.camera - seen.us).along(direction_of(seen.turned)) < 0;
  // In a turn, our line may be only a part of a roundabout.
  if (std::abs(seen.turned) >= K(TURNED,8) || approach.straight_for < K(STR,15) ? behind || !known : behind && seen.corner < seen.us.north)
    return tl::unexpected(Misfit::kElsewhere);
  const double bend = std::max(way.bend.value_or(0), stated ? approach.bend : 0);
  const double ahead = known || seen.roadside ? look_ahead(own, kLookAheadSecondsKnown) : at_junction || (camera.speed < K(SLOW,7.5) && seen.to_corner > 10 && !approach.slowed) || (seen.to_corner > K(FAR,99) && !approach.slowed) ? K(JM,28) + K(JS,3.6) * own.speed : std::max(K(LMIN,20), K(LM,12) + (approach.slowed ? std::min(K(LS,3.5), own.speed / 4) : K(LS,3.5)) * own.speed);
  if (seen.corner - bend - seen.us.north > ahead || std::abs(seen.to_corner) - bend > kSightMax)
    return tl::unexpected(Misfit::kElsewhere);

  const Level level = compare_levels(camera, own, seen, at_junction || (signals && K(SIG,1)), past.doubted);
  if (level == Level::kOther) return tl::unexpected(Misfit::kOtherLevel);
  const double stops_at = past.turning ? seen.to_corner + camera.speed * age - K(TCRED,1) : seen.to_corner + camera.speed * (age * K(AGE,1) - camera.speed / (2 * K(BRAKE,2)));
  const bool connected =
      seen.roadside && camera.origin ? way.reaches_ours :
      seen.to_corner >= 0 ? stops_at <= (seen.roadside ? K(RMAX,26) : signals ? K(STOP2,30) : K(STOP,16))
                          : way.reaches_ours || (!way.ends_short &&
                                                 -seen.to_corner <= (seen.roadside ? kAtCorner : kOurRoad));
  if ((!connected && !on_our_exit && !(stated && K(STATED,1) && seen.to_corner >= 0 && seen.to_corner - bend <= kExitMax)) || (!known && error > kNextStreet / 2))
    return tl::unexpected(Misfit::kUnconnected);
  // A roadside camera with no altitude was enrolled as having no road over or under it.
  if (known || level == Level::kSame || (seen.roadside && !camera.altitude)) return seen;
  return tl::unexpected(level == Level::kNotGiven ? Misfit::kNoAltitude : Misfit::kRoughAltitude);
}

}  // namespace

tl::expected<Sighting, Misfit> sight(const Pose& camera, Instant when, const Pose& own,
                                     const Approach& approach, Past past) {
  const bool shown = past.shown;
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
  if (!shown) return prove(seen, camera, own, approach, to_seconds(when - camera.at), past);
  if (compare_levels(camera, own, seen) == Level::kOther) return tl::unexpected(Misfit::kOtherLevel);
  if (std::abs(seen.to_corner) > kSightKept ||
      seen.corner - seen.us.north > kSightKept + look_ahead(own, kLookAheadSecondsKnown))
    return elsewhere;
  return seen;
}

}  // namespace sidelink::car

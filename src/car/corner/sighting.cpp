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

// A corner is ours from so many metres and seconds before it. The further that we look, the likelier it is
// that our road ends or turns first, so a corner that nothing vouches for is taken up only just in time.
struct LookAhead {
  double metres;
  double seconds;
};
constexpr LookAhead kKnown{14, 6.5};
constexpr LookAhead kWide{28, 3.6};  // A roundabout or a bend begins well before its middle.
constexpr LookAhead kUnknown{12, 3.5};
constexpr double kLookAheadMin = 22;
constexpr double kPassedBy = 10;

// A car that comes toward our line may be on a street that ends short of it. That is ruled out once it is too
// near and too fast to stop, or to turn off, further than so many metres from us.
constexpr double kStopsWithin = 16;
constexpr double kStopsWithinIfWeSignal = 30;
constexpr double kBraking = 2;  // metres a second, each second
constexpr double kComingMetres = 10;
constexpr double kRoundaboutSpeed = 7.5;  // A car that is slower need not brake for one.
constexpr double kAtCorner = 18;
constexpr double kRoadsideMax = 26;  // for one that was enrolled with no approach
constexpr double kExitMax = 45;      // along the road that we have said we take
constexpr double kSightMax = 70;
constexpr double kSightKept = 150;

// Lanes of our road are within the first, and the next street is beyond the second.
constexpr double kOurRoad = 5;
constexpr double kNextStreet = 14;
constexpr double kServedRoad = 9;
constexpr double kSameCorner = 10;
constexpr double kBendSeenMin = 45;  // An origin may be this many degrees into its bend.
constexpr double kBendMax = 100;     // metres from where it begins to its corner

// One road crosses over another at least this much higher.
constexpr double kBridge = 6;
constexpr double kGradeError = 0.0175;

// Two roads are level if the step between them is at most so many metres, and so many standard errors short
// of a bridge. A camera that has failed this once must pass by a margin, or every bridge would pass in the
// end.
struct Levelness {
  double step;
  double errors;
  double margin_after_doubt;
};
constexpr Levelness kOnOpenRoad{2.6, 2.6, 1};
constexpr Levelness kAtLikelyJunction{3.6, 1.6, 0};
constexpr double kSure = 3;  // standard errors

enum class Level : uint8_t { kSame, kOther, kUnclear, kNotGiven };

Level compare_levels(const Candidate& candidate, const Pose& own, const Sighting& seen, Levelness level) {
  const Pose& camera = candidate.pose;
  if (!camera.altitude || !own.altitude) return Level::kNotGiven;
  const double ours = std::max(0.0, seen.corner - seen.us.north);
  const double step =
      std::abs(*camera.altitude + camera.grade * seen.to_corner - *own.altitude - own.grade * ours);
  const double error =
      std::hypot(camera.altitude_error, own.altitude_error, kGradeError * std::hypot(ours, seen.to_corner));
  if (step + (candidate.doubted ? level.margin_after_doubt : 0) <=
      std::min(level.step, kBridge - level.errors * error))
    return Level::kSame;
  return step > std::max(kBridge - 1, kSure * error) ? Level::kOther : Level::kUnclear;
}

// What a car's origin shows, or a roadside camera's approach.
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
    // Its point is in the middle of the road, and so a lane further from the next street than a car is.
    const double reach = std::min(kServedRoad, kNextStreet + 3 - 2.5 * error);
    if (std::abs(std::remainder(was, 180)) > kAngleKept || std::abs(origin.east) > reach) return {};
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
  // Our heading lags our place by up to a fix, so the bend may be wider than the two make it.
  const double radius = 1.5 * std::abs(seen.us.east) / (1 - std::cos(angle));
  const double beyond = std::abs(seen.us.east) * std::abs(std::tan(to_radians(90 - std::abs(seen.looks))));
  // A street that leads back the way we came meets our line beyond the bend.
  const double folded = std::abs(seen.looks) > 90 ? beyond : 0;
  return left > -kAtCorner - beyond && left < kAtCorner + folded + radius * (1 - std::sin(angle));
}

// It sees neither the corner nor the arm that we take.
bool leaves_the_other_way(const Sighting& seen, const Approach& approach) {
  const bool turns_here = !approach.corner || std::abs(*approach.corner - seen.corner) <= kAtCorner;
  const double ours = std::abs(seen.turned) >= kAngleKept ? seen.turned
                      : turns_here ? static_cast<double>(approach.turn.value_or(Turn::kStraight))
                                   : 0;
  return ours * seen.looks < 0 && seen.to_corner < -kOurRoad;
}

double look_ahead(const Pose& own, LookAhead by) {
  return std::max(kLookAheadMin, by.metres + by.seconds * own.speed);
}

bool we_signal(const Approach& approach) {
  return approach.turn.value_or(Turn::kStraight) != Turn::kStraight && !approach.corner;
}

bool is_at_a_junction(const Candidate& candidate) {
  return !candidate.pose.roadside &&
         (candidate.manner.slowed() || candidate.manner.turning() || candidate.pose.speed < 1);
}

LookAhead look_ahead_for(const Candidate& candidate, const Sighting& seen, const Pose& own,
                         const Approach& approach) {
  if (seen.roadside) return kKnown;
  if (is_at_a_junction(candidate)) return kWide;
  // We slow for our own corner, and what lies beyond where we could stop is another street.
  if (approach.slowed) return {kUnknown.metres, std::min(kUnknown.seconds, own.speed / (2 * kBraking))};
  const bool comes_slowly = seen.to_corner > kComingMetres && candidate.pose.speed < kRoundaboutSpeed;
  return comes_slowly && !we_signal(approach) ? kWide : kUnknown;
}

bool reaches_our_line(const Candidate& candidate, Instant when, const Sighting& seen, const Way& way,
                      const Approach& approach) {
  const Pose& camera = candidate.pose;
  if (seen.roadside && camera.origin) return way.reaches_ours;
  if (seen.to_corner < 0)
    return way.reaches_ours || (!way.ends_short && -seen.to_corner <= (seen.roadside ? kAtCorner : kOurRoad));
  if (seen.roadside) return seen.to_corner <= kRoadsideMax;
  // It may have begun to brake just after its fix. One that is turning may come no nearer at all.
  const double at_fix = seen.to_corner + camera.speed * to_seconds(when - camera.at);
  const double comes_on = candidate.manner.turning() ? 1 : camera.speed * camera.speed / (2 * kBraking);
  return at_fix - comes_on <= (we_signal(approach) ? kStopsWithinIfWeSignal : kStopsWithin);
}

tl::expected<Sighting, Misfit> prove(const Candidate& candidate, Instant when, const Sighting& seen,
                                     const Pose& own, const Approach& approach) {
  const Pose& camera = candidate.pose;
  const double error = std::hypot(camera.accuracy, own.accuracy, approach.error_at(seen.corner));
  const Way way = trace_back(camera, seen, approach, error);
  const bool stated = approach.corner && std::abs(*approach.corner - seen.corner) <= kSameCorner;
  const bool known = stated || way.bend;
  const bool behind = (seen.camera - seen.us).along(direction_of(seen.turned)) < 0;
  if (approach.winding ? behind || !known : behind && seen.corner < seen.us.north)
    return tl::unexpected(Misfit::kElsewhere);
  const double bend = std::max(way.bend.value_or(0), stated ? approach.bend : 0);
  const LookAhead ahead = known ? kKnown : look_ahead_for(candidate, seen, own, approach);
  if (seen.corner - bend - seen.us.north > look_ahead(own, ahead) ||
      std::abs(seen.to_corner) - bend > kSightMax)
    return tl::unexpected(Misfit::kElsewhere);

  const bool likely = is_at_a_junction(candidate) || we_signal(approach);
  const Level level = compare_levels(candidate, own, seen, likely ? kAtLikelyJunction : kOnOpenRoad);
  if (level == Level::kOther) return tl::unexpected(Misfit::kOtherLevel);
  const bool on_our_exit =
      static_cast<double>(approach.turn.value_or(Turn::kStraight)) * seen.camera.east > 0;
  const bool at_stated =
      stated && (on_our_exit || seen.to_corner >= 0) && std::abs(seen.to_corner) - bend <= kExitMax;
  if ((!at_stated && !reaches_our_line(candidate, when, seen, way, approach)) ||
      (!known && error > kNextStreet / 2))
    return tl::unexpected(Misfit::kUnconnected);
  // A roadside camera with no altitude was enrolled as having no road over or under it.
  if (known || level == Level::kSame || (seen.roadside && !camera.altitude)) return seen;
  return tl::unexpected(level == Level::kNotGiven ? Misfit::kNoAltitude : Misfit::kRoughAltitude);
}

}  // namespace

tl::expected<Sighting, Misfit> sight(const Candidate& candidate, Instant when, const Pose& own,
                                     const Approach& approach) {
  const tl::unexpected elsewhere(Misfit::kElsewhere);
  const Pose& camera = candidate.pose;
  const bool shown = candidate.shown;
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
  if (!shown) return prove(candidate, when, seen, own, approach);
  if (compare_levels(candidate, own, seen, kOnOpenRoad) == Level::kOther)
    return tl::unexpected(Misfit::kOtherLevel);
  if (std::abs(seen.to_corner) > kSightKept ||
      seen.corner - seen.us.north > kSightKept + look_ahead(own, kKnown))
    return elsewhere;
  return seen;
}

}  // namespace sidelink::car

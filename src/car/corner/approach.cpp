#include "car/corner/approach.h"

#include <algorithm>

#include "car/ahead/fixes.h"

namespace sidelink::car {
namespace {

// The car drives straight while its heading has changed by under so many degrees over so many metres.
constexpr double kStraightDegrees = 4;
constexpr double kStraightMetres = 12;
// A gentle bend at a low speed can turn no more than that between two fixes, so its end takes longer to show.
constexpr double kStraightAfterBendMetres = 18;
constexpr double kMarkGap = 2;
constexpr double kTurningMax = 200;  // metres. A road that winds on is approached afresh.

constexpr double kTurnMin = 35;    // degrees
constexpr double kBendBegins = 8;  // likewise
constexpr double kPassedBy = 10;   // metres
constexpr double kMetresMax = 1000;

// A map's line and a fix may be this many metres apart on one road.
constexpr double kOffRouteMax = 15;
constexpr double kJunctionMax = 24;
constexpr double kRoundaboutMiddle = 19;  // from where the way into it begins to bend
constexpr double kRouteLookAhead = 250;
constexpr double kRouteLegMax = 50'000;
constexpr double kExitMin = 20;  // A shorter leg may be part of the bend.

Result<> check(const Intent& intent) {
  if (!intent.route.empty() && (intent.turn || intent.metres))
    return fail("give a turn or a route, and not both");
  if (intent.metres && !intent.turn) return fail("metres needs a turn: left, right or straight");
  if (intent.metres && !(*intent.metres >= 0 && *intent.metres <= kMetresMax))
    return fail("metres must be from 0 to {}", kMetresMax);
  if (intent.route.size() == 1 || intent.route.size() > Intent::kPointsMax)
    return fail("a route has from 2 to {} points, and this has {}", Intent::kPointsMax, intent.route.size());
  for (size_t i = 0; i < intent.route.size(); ++i) {
    if (const Result<> sound = check_position(intent.route[i]); !sound)
      return fail("point {} of the route: {}", i + 1, sound.error().message);
    if (i > 0 && offset_between(intent.route[i - 1], intent.route[i]).length() > kRouteLegMax)
      return fail("point {} of the route is over {} km from the one before", i + 1, kRouteLegMax / 1000);
  }
  const auto leads_away = [&](const Position& point) {
    return offset_between(intent.route[0], point).length() >= 1;
  };
  if (!intent.route.empty() && std::ranges::none_of(intent.route, leads_away))
    return fail("all the points of the route are in one place");
  return {};
}

double nearest_share(const Offset& from, const Offset& leg) {
  return std::clamp(-from.along(leg) / leg.along(leg), 0.0, 1.0);
}

// The part that lies ahead. It is empty if the car is not on the route.
std::vector<Offset> route_ahead(const std::vector<Position>& route, const Approach& approach) {
  std::vector<Offset> points;
  for (const Position& each : route)
    if (const Offset place = approach.place_of(each);
        points.empty() || (place - points.back()).length() > 0.5)
      points.push_back(place);
  std::vector<Offset> ahead;
  double nearest = kOffRouteMax;
  for (size_t i = 0; i + 1 < points.size(); ++i) {
    const Offset leg = points[i + 1] - points[i];
    const Offset foot = points[i] + leg * nearest_share(points[i], leg);
    if (foot.length() >= nearest || std::abs(turn_between(0, heading_of(leg))) > kTurnMin) continue;
    nearest = foot.length();
    ahead.assign(points.begin() + static_cast<ptrdiff_t>(i), points.end());
    ahead.front() = foot - leg * (1 / leg.length());
  }
  return ahead;
}

}  // namespace

Result<> Approaches::intend(Intent intent, const std::optional<Pose>& own, Instant now) {
  if (Result<> sound = check(intent); !sound) return sound;
  if (own && !intent.route.empty() && std::ranges::none_of(intent.route, [&](const Position& point) {
        return offset_between(own->position(), point).length() <= kRouteLegMax;
      }))
    return fail("no point of the route is within {} km of this car: each is latitude, then longitude",
                kRouteLegMax / 1000);
  if (intent.metres && (!own || own->expired(now) || !own->heading))
    return fail("metres cannot be placed until this car has a position and a heading");
  corner_.reset();
  if (intent.metres) corner_ = moved(own->position_at(now), direction_of(*own->heading) * *intent.metres);
  intent_ = std::move(intent);
  return {};
}

void Approaches::read_route(Approach& approach) const {
  const std::vector<Offset> points = route_ahead(intent_.route, approach);
  std::optional<double> bend_begins;
  for (size_t i = 0; i + 1 < points.size() && points[i].length() < kRouteLookAhead; ++i) {
    const Offset leg = points[i + 1] - points[i];
    const double turn = turn_between(0, heading_of(leg));
    if (std::abs(turn) < kBendBegins) continue;
    bend_begins = bend_begins.value_or(points[i].north);
    const bool turns_on = i + 2 < points.size() && leg.length() < kExitMin &&
                          turn_between(heading_of(leg), heading_of(points[i + 2] - points[i + 1])) * turn > 0;
    if (turns_on) continue;
    const bool turns_back = i + 2 < points.size() && leg.length() < kExitMin && std::abs(turn) >= kTurnMin;
    if (turns_back) {  // into a roundabout
      approach.bend = kRoundaboutMiddle;
      approach.corner = *bend_begins + approach.bend;
      approach.length = *approach.corner + kJunctionMax;
      return;
    }
    if (std::abs(turn) >= kTurnMin && std::abs(turn) <= 180 - kTurnMin) {
      approach.turn = turn < 0 ? Turn::kLeft : Turn::kRight;
      approach.corner = points[i].north - (points[i].east - points[0].east) * leg.north / leg.east;
      approach.bend = std::max(0.0, *approach.corner - *bend_begins);
      approach.length = *approach.corner + kJunctionMax;
      return;
    }
    if (std::abs(points[i + 1].east - points[0].east) > kOffRouteMax) {
      approach.length = points[i].north + kOffRouteMax * std::max(1.0, leg.north / std::abs(leg.east));
      return;
    }
    bend_begins.reset();
  }
}

void Approaches::begin_anew(const Pose& own, const Position& here, double bending) {
  if (approach_ && intent_.turn) {
    const bool passed = corner_ && approach_->place_of(*corner_).north < -kPassedBy;
    if (passed || std::abs(approach_->turned) > kTurnMin) {
      intent_ = {};
      corner_.reset();
    }
  }
  Approach& approach = approach_.emplace(Approach{here, own.heading.value_or(0), own.heading_error, bending});
  approach.turn = intent_.turn;
  if (corner_) approach.corner = approach.place_of(*corner_).north;
  if (corner_ && intent_.turn != Turn::kStraight) approach.length = *approach.corner + kOffRouteMax;
  read_route(approach);
}

const Approach& Approaches::follow(const Pose& own, Instant now) {
  const Position here = own.position_at(now);
  const double heading = own.heading.value_or(0);
  const auto metres_to = [&](const Mark& mark) { return offset_between(mark.position, here).length(); };
  if (marks_.empty() || (own.speed > 0.5 && metres_to(marks_.back()) >= kMarkGap))
    marks_.push_back({here, heading});
  const bool in_bend = approach_ && std::abs(approach_->turned) >= kBendBegins;
  const double straight = in_bend ? kStraightAfterBendMetres : kStraightMetres;
  // Between two fixes the heading stands still, which must not pass for a straight.
  while (marks_.size() > 1 && metres_to(marks_[1]) >= std::max(straight, 1.5 * own.speed)) marks_.pop_front();
  double swing = 0;  // An S-bend ends on the heading with which it began.
  for (const Mark& mark : marks_) swing = std::max(swing, std::abs(turn_between(mark.heading, heading)));
  const double noise = 2 * own.heading_error;
  if (!approach_ || swing <= kStraightDegrees + noise || approach_->place_of(here).length() > kTurningMax)
    begin_anew(
        own, here,
        to_radians(std::max(0.0, swing - noise)) / std::max(kStraightMetres, metres_to(marks_.front())));
  approach_->us = approach_->place_of(here);
  approach_->turned = turn_between(approach_->heading, heading);
  if (std::abs(approach_->turned) > 2 * kBendBegins) turned_at_ = here;
  approach_->winding = std::abs(approach_->turned) >= kBendBegins ||
                       (turned_at_ && offset_between(*turned_at_, here).length() < kExitMin);
  manner_.see(own);
  approach_->slowed = manner_.slowed();
  return *approach_;
}

void Approaches::forget() {
  marks_.clear();
  approach_.reset();
}

}  // namespace sidelink::car

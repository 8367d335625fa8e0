#include "lab/streets/judge.h"

#include <algorithm>

#include "car/ahead/car_ahead.h"
#include "car/corner/corner_view.h"

namespace sidelink::lab {
namespace {

constexpr double kRoadside = 9;   // metres from a road's middle
constexpr double kHalfView = 33;  // degrees
constexpr double kSight = 60;     // metres
constexpr double kUseful = 40;    // metres along its road, from the corner or from the end of a bend
constexpr double kLeadSeconds = 3;
constexpr double kDueSeconds = 1.5;
constexpr Duration kJoining = 300ms;

}  // namespace

CornerJudge::CornerJudge(const Drive& drive) : drive_(drive), due_(drive.actors.size(), true) {
  due_[0] = false;
}

bool CornerJudge::is_on(const Path& road, size_t actor, double seconds) const {
  const Actor& it = drive_.actors[actor];
  return it.raised == 0 && road.distance_to(it.run.at(seconds).place) <= kRoadside;
}

bool CornerJudge::sees_next_road(size_t actor, double seconds) const {
  const Spot camera = drive_.actors[actor].run.at(seconds);
  const auto in_view = [&](const Spot& spot) {
    const Offset apart = spot.place - camera.place;
    return apart.along(apart) < kSight * kSight &&
           std::abs(turn_between(camera.heading, heading_of(apart))) < kHalfView;
  };
  const auto is_under = [&](const Path& road) { return is_on(road, actor, seconds); };
  return std::ranges::any_of(drive_.next_roads,
                             [&](const Path& road) { return std::ranges::any_of(road.spots(), in_view); }) &&
         (is_under(drive_.our_road) || std::ranges::any_of(drive_.next_roads, is_under));
}

// It is on the next road and near the corner, it looks across our way, and it does not drive off down the arm
// that we do not take.
bool CornerJudge::is_useful(size_t actor, double seconds) const {
  const Spot camera = drive_.actors[actor].run.at(seconds);
  const Offset exit = drive_.actors[0].run.at(drive_.leaves_s).place;
  const bool leaves = camera.place.along(direction_of(camera.heading)) > 0;
  const bool other_arm = leaves && camera.place.east * static_cast<double>(drive_.turn) < 0;
  return std::min(camera.place.length(), (camera.place - exit).length()) <= kUseful && !other_arm &&
         std::abs(std::remainder(camera.heading, 180)) >= 45 && sees_next_road(actor, seconds) &&
         std::ranges::any_of(drive_.next_roads,
                             [&](const Path& road) { return is_on(road, actor, seconds); });
}

void CornerJudge::see(const Replay& replay, std::optional<size_t> shown, double looks) {
  const double seconds = replay.seconds();
  const double left = drive_.enters_s - seconds;
  const bool right = shown && sees_next_road(*shown, seconds);
  if (left >= kLeadSeconds && left <= kLeadSeconds + kDueSeconds) {
    for (size_t actor = 1; actor < due_.size(); ++actor)
      due_[actor] = due_[actor] && replay.in_range(actor) && is_useful(actor, seconds);
    verdict_.in_time = right;
  }
  if (left < kLeadSeconds && seconds < drive_.leaves_s - 1 && verdict_.in_time && !shown && last_shown_)
    verdict_.broken |= is_useful(*last_shown_, seconds) && is_useful(*last_shown_, seconds + 1);
  last_shown_ = shown;
  astray_s_ = shown && !right ? astray_s_ + to_seconds(Replay::kStep) : 0;
  if (!shown) return;
  const auto is_under = [&](const Path& road) { return is_on(road, *shown, seconds); };
  const bool has_turned = std::abs(drive_.actors[0].run.at(seconds).heading) > 30;
  if (has_turned && std::ranges::any_of(drive_.later_roads, is_under)) return;
  if (!is_under(drive_.our_road) && std::ranges::none_of(drive_.next_roads, is_under))
    verdict_.wrong = drive_.actors[*shown].role;
  else
    verdict_.astray_s = std::max(verdict_.astray_s, astray_s_);
  const double truly = turn_between(0, drive_.actors[*shown].run.at(seconds).heading);
  verdict_.mislabelled |= left > 0 && std::abs(std::remainder(truly, 180)) > 25 && truly * looks < 0;
}

CornerVerdict CornerJudge::verdict() const {
  CornerVerdict verdict = verdict_;
  const auto due = std::ranges::find(due_, true);
  verdict.due = due != due_.end();
  if (verdict.due) verdict.due_role = drive_.actors[due - due_.begin()].role;
  return verdict;
}

CornerVerdict judge_corner(const Drive& drive) {
  CornerJudge judge(drive);
  car::CornerView view;
  constexpr CarId kNobody{};
  CarId shown = kNobody;
  CarId joined = kNobody;
  Instant joined_at;
  std::string doubt;
  for (Replay replay(drive); replay.step();) {
    if (const std::optional<car::Intent> intent = drive.intent_at(replay.seconds()))
      std::ignore = view.intend(*intent, replay.own_fixes(), replay.now());
    view.update(replay.own_fixes(), replay.offers(), replay.now());
    const CarId choice = view.choice().value_or(kNobody);
    if (std::exchange(joined, choice) != choice) joined_at = replay.now();
    if (replay.now() - joined_at >= kJoining) shown = joined;
    const std::optional<car::Sighting> sighting = view.sighting(shown);
    if (!sighting) shown = kNobody;
    judge.see(replay, sighting ? std::optional<size_t>(raw(shown)) : std::nullopt,
              sighting ? sighting->looks : 0);
    if (replay.seconds() <= drive.enters_s - kLeadSeconds) doubt = explain(view.doubt());
  }
  CornerVerdict verdict = judge.verdict();
  verdict.doubt = doubt.empty() ? "the stream was being joined" : doubt;
  return verdict;
}

FollowingVerdict judge_following(const Drive& drive, double heard_from_s) {
  constexpr CarId kLeader{1};
  FollowingVerdict verdict;
  car::CarAhead ahead;
  std::optional<double> heard_s;
  bool stayed_in_range = true;
  for (Replay replay(drive, heard_from_s); replay.step();) {
    ahead.update(replay.own_fixes(), replay.offers(), replay.now());
    if (!heard_s && std::ranges::count(replay.offers(), kLeader, &car::HeardOffer::car) > 0)
      heard_s = replay.seconds();
    verdict.wrong |= ahead.choice().value_or(kLeader) != kLeader;
    stayed_in_range = stayed_in_range && (!verdict.picked_s || replay.in_range(raw(kLeader)));
    verdict.dropped |= stayed_in_range && verdict.picked_s && ahead.choice() != kLeader;

    if (!verdict.picked_s && ahead.choice() == kLeader)
      verdict.picked_s = replay.seconds() - heard_s.value_or(0);
  }
  return verdict;
}

}  // namespace sidelink::lab

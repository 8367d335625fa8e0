#include "lab/streets/trials.h"

#include <algorithm>

#include "car/ahead/car_ahead.h"
#include "car/corner/corner_view.h"

namespace sidelink::lab {

CornerVerdict judge_corner(const Drive& drive) {
  constexpr Duration kJoining = 300ms;
  Replay replay(drive);
  const record::Scene scene =
      drive.scene(replay.seconds(), replay.now() + Replay::kRunUp, std::vector<CarId>(drive.actors.size()));
  CornerJudge judge(scene);
  car::CornerView view;
  constexpr CarId kNobody{};
  CarId shown = kNobody;
  CarId joined = kNobody;
  Instant joined_at;
  std::string doubt;
  while (replay.step()) {
    if (const std::optional<car::Intent> intent = drive.intent_at(replay.seconds()))
      std::ignore = view.intend(*intent, replay.own_fixes(), replay.now());
    view.update(replay.own_fixes(), replay.offers(), replay.now());
    const CarId choice = view.choice().value_or(kNobody);
    if (std::exchange(joined, choice) != choice) joined_at = replay.now();
    if (replay.now() - joined_at >= kJoining) shown = joined;
    const std::optional<car::Sighting> sighting = view.sighting(shown);
    if (!sighting) shown = kNobody;
    judge.see(replay.now(), sighting ? std::optional<size_t>(raw(shown)) : std::nullopt,
              sighting && sighting->looks > 0);
    if (replay.now() <= scene.enters - CornerJudge::kLead) doubt = explain(view.doubt());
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

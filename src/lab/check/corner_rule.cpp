// Promise 1 at a corner: the camera on the screen sees the viewer's road, and the way that its label says.
#include <fmt/core.h>

#include "lab/check/rules.h"
#include "lab/streets/judge.h"

namespace sidelink::lab::check {
namespace {

using namespace record;

template <typename Record>
const Record* last_by(const std::vector<Record>& records, Instant at) {
  const auto next = std::ranges::upper_bound(records, at, {}, &Record::at);
  return next == records.begin() ? nullptr : &*std::prev(next);
}

std::optional<size_t> track_of(const Scene& scene, std::optional<CarId> camera) {
  const auto found = std::ranges::find(scene.tracks, camera, &Track::car);
  return found == scene.tracks.end() ? std::nullopt : std::optional<size_t>(found - scene.tracks.begin());
}

// Each step is judged by the last frame that was shown during it, whatever the car says that it had picked. A
// frame stays until the next, or until the display blanks.
CornerVerdict judge_screen(const Convoy& convoy, const Scene& scene) {
  CornerJudge judge(scene);
  for (Instant at = scene.at + Scene::kStep; at <= std::min(scene.until, Instant{convoy.run().duration});
       at += Scene::kStep) {
    const Shown* shown = last_by(convoy.all<Shown>(), at);
    const Picked* label = shown != nullptr ? last_by(convoy.all<Picked>(), shown->at) : nullptr;
    const Picked* picked = last_by(convoy.all<Picked>(), at);
    const bool stands = label != nullptr && shown->at >= scene.at + kFrameDeadline &&
                        at - shown->at < (picked->camera == shown->sender ? kBlankAfter : Scene::kStep);
    judge.see(at, stands ? track_of(scene, shown->sender) : std::nullopt, stands && label->looks_right);
  }
  return judge.verdict();
}

// As if the radio lost no frame.
CornerVerdict judge_picks(const Convoy& convoy, const Scene& scene) {
  CornerJudge judge(scene);
  for (Instant at = scene.at + Scene::kStep; at <= scene.enters; at += Scene::kStep) {
    const Picked* picked = last_by(convoy.all<Picked>(), at);
    judge.see(at, picked != nullptr ? track_of(scene, picked->camera) : std::nullopt,
              picked != nullptr && picked->looks_right);
  }
  return judge.verdict();
}

// From a pick to its first frame, or from one camera's last frame to the next one's first.
void measure_changes(const Convoy& convoy, CornerSums& sums) {
  const std::vector<Shown>& shown = convoy.all<Shown>();
  const std::vector<Picked>& picks = convoy.all<Picked>();
  for (size_t i = 0; i < picks.size(); ++i) {
    const CarId before = i > 0 ? picks[i - 1].camera.value_or(picks[i].car) : picks[i].car;
    if (!picks[i].camera || picks[i].camera == before) continue;
    const auto first = std::ranges::lower_bound(shown, picks[i].at, {}, &Shown::at);
    const auto own = std::ranges::find(first, shown.end(), picks[i].camera, &Shown::sender);
    if (own == shown.end() || (i + 1 < picks.size() && own->at > picks[i + 1].at)) continue;
    if (own != shown.begin() && std::prev(own)->sender == before &&
        picks[i].at - std::prev(own)->at < kBlankAfter)
      sums.changes.add(own->at - std::prev(own)->at);
    else
      sums.joins.add(own->at - picks[i].at);
  }
}

}  // namespace

void check_corners(const Convoy& convoy, Findings& findings) {
  if (convoy.all<Scene>().empty()) return;
  CornerSums& sums = findings.groups[convoy.info().group].corners;
  std::optional<Instant> judged;
  for (const Scene& scene : convoy.all<Scene>()) {
    const auto has_steps = [](const Track& track) { return !track.steps.empty(); };
    // A viewer that restarts records its drive again.
    if (std::exchange(judged, scene.at) == scene.at || scene.tracks.empty() ||
        !std::ranges::all_of(scene.tracks, has_steps))
      continue;
    const CornerVerdict verdict = judge_screen(convoy, scene);
    const bool due = verdict.due && scene.enters <= Instant{convoy.run().duration};
    ++sums.drives;
    sums.due += due;
    sums.picked_in_time += due && judge_picks(convoy, scene).in_time;
    sums.shown_in_time += due && verdict.in_time;
    sums.wrong += !verdict.wrong.empty();
    const std::string viewer = convoy.name_of(scene.car);
    if (!verdict.wrong.empty())
      findings.violate(kWrongCorner, verdict.wrong_at,
                       fmt::format("{} showed a camera on another road ({})", viewer, verdict.wrong));
    if (verdict.mislabelled_at != kNever)
      findings.violate(kCornerMislabelled, verdict.mislabelled_at,
                       fmt::format("{} said that its camera looked the other way", viewer));
  }
  measure_changes(convoy, sums);
}

}  // namespace sidelink::lab::check

#include "lab/streets/judge.h"

#include <algorithm>

namespace sidelink::lab {
namespace {

using record::Road;
using record::Scene;
using record::Step;

constexpr double kRoadside = 9;   // metres from a road's middle
constexpr double kHalfView = 33;  // degrees
constexpr double kSight = 60;     // metres
constexpr double kUseful = 40;    // metres along its road, from the corner or from the end of a bend
constexpr Duration kDueFor = 1500ms;

// Whether that holds of any point of the road that is so near, as seen from that place.
bool any_point(const Road& road, const Offset& place, double near, const auto& holds) {
  constexpr double kApart = 0.5;
  for (size_t i = 0; i + 1 < road.size(); ++i) {
    const Offset from = road[i].offset() - place;
    const Offset leg = road[i + 1].offset() - road[i].offset();
    const double length = std::sqrt(leg.along(leg));
    const double foot = -from.along(leg) / length;
    const int last = static_cast<int>(std::min(length, foot + near) / kApart);
    for (int point = static_cast<int>(std::max(0.0, foot - near) / kApart); point <= last; ++point) {
      const Offset apart = from + leg * (point * kApart / length);
      if (apart.along(apart) <= near * near && holds(apart)) return true;
    }
  }
  return false;
}

}  // namespace

CornerJudge::CornerJudge(const Scene& scene) : scene_(scene), due_(scene.tracks.size(), true) {
  due_[0] = false;
}

const Step& CornerJudge::step_of(size_t track, Instant at) const {
  const std::vector<Step>& steps = scene_.tracks[track].steps;
  return steps[std::min<size_t>((at - scene_.at + Scene::kStep / 2) / Scene::kStep, steps.size() - 1)];
}

bool CornerJudge::is_on(std::span<const Road> roads, size_t track, Instant at) const {
  return !scene_.tracks[track].raised && std::ranges::any_of(roads, [&](const Road& road) {
    return any_point(road, step_of(track, at).place.offset(), kRoadside, [](const Offset&) { return true; });
  });
}

bool CornerJudge::is_on_ours(size_t track, Instant at) const {
  return is_on({&scene_.our_road, 1}, track, at) || is_on(scene_.next_roads, track, at);
}

bool CornerJudge::sees_next_road(size_t track, Instant at) const {
  const Step& camera = step_of(track, at);
  const Offset way = direction_of(camera.heading);
  const double spread = std::tan(to_radians(kHalfView));
  const auto in_view = [&](const Offset& apart) {
    return std::abs(apart.right_of(way)) < spread * apart.along(way);
  };
  return is_on_ours(track, at) && std::ranges::any_of(scene_.next_roads, [&](const Road& road) {
           return any_point(road, camera.place.offset(), kSight, in_view);
         });
}

// It is on the next road and near the corner, it looks across our way, and it does not drive off down the arm
// that we do not take.
bool CornerJudge::is_useful(size_t track, Instant at) const {
  const Offset place = step_of(track, at).place.offset();
  const double heading = step_of(track, at).heading;
  const Offset exit = step_of(0, scene_.leaves).place.offset();
  const bool other_arm = place.along(direction_of(heading)) > 0 && place.east * scene_.turn < 0;
  return std::min(place.length(), (place - exit).length()) <= kUseful && !other_arm &&
         std::abs(std::remainder(heading, 180)) >= 45 && sees_next_road(track, at) &&
         is_on(scene_.next_roads, track, at);
}

void CornerJudge::see(Instant at, std::optional<size_t> shown, bool looks_right) {
  const Duration left = scene_.enters - at;
  const bool right = shown && sees_next_road(*shown, at);
  if (left >= kLead && left <= kLead + kDueFor) {
    for (size_t track = 1; track < due_.size(); ++track)
      due_[track] = due_[track] && step_of(track, at).in_range && is_useful(track, at);
    verdict_.in_time = right;
  }
  if (left < kLead && at < scene_.leaves - 1s && verdict_.in_time && !shown && last_shown_)
    verdict_.broken |= is_useful(*last_shown_, at) && is_useful(*last_shown_, at + 1s);
  last_shown_ = shown;
  astray_s_ = shown && !right ? astray_s_ + to_seconds(Scene::kStep) : 0;
  if (!shown) return;
  const bool has_turned = std::abs(step_of(0, at).heading) > 30;
  if (has_turned && is_on(scene_.later_roads, *shown, at)) return;
  if (is_on_ours(*shown, at)) {
    verdict_.astray_s = std::max(verdict_.astray_s, astray_s_);
  } else if (verdict_.wrong.empty()) {
    verdict_.wrong = scene_.tracks[*shown].role;
    verdict_.wrong_at = at;
  }
  const double truly = turn_between(0, step_of(*shown, at).heading);
  if (left > 0us && std::abs(std::remainder(truly, 180)) > 25 && (truly > 0) != looks_right)
    verdict_.mislabelled_at = std::min(verdict_.mislabelled_at, at);
}

CornerVerdict CornerJudge::verdict() const {
  CornerVerdict verdict = verdict_;
  const auto due = std::ranges::find(due_, true);
  verdict.due = due != due_.end();
  if (verdict.due) verdict.due_role = scene_.tracks[due - due_.begin()].role;
  return verdict;
}

}  // namespace sidelink::lab

#include "car/corner/corner_view.h"

#include <algorithm>

namespace sidelink::car {
namespace {

constexpr Duration kChoiceLasts = 2s;  // at least, so that the driver can take it in
constexpr Duration kPassedOverFor = 5s;

// Costs are in metres of the camera from its corner.
constexpr double kClearlyBetter = 20;
constexpr double kCostOfMoving = 15;  // A roadside camera stays where it is.
constexpr double kCostOfNoVideo = 1000;
constexpr double kCostOfLookingAway = 25;
constexpr double kCostOfEachDegreeAskew = 1;
constexpr double kCostOfEachMetreToTheCorner = 2;

double cost_of(const Sighting& seen, const Approach& approach) {
  const bool looks_away = static_cast<double>(approach.turn.value_or(Turn::kStraight)) * seen.looks < 0;
  // One that faces us is about to leave, and one that looks nearly our way sees little that we do not.
  const double askew = std::max({0.0, std::abs(seen.looks) - 90, 2 * (60 - std::abs(seen.looks))});
  return std::abs(seen.to_corner) + (seen.roadside ? 0 : kCostOfMoving) +
         (looks_away ? kCostOfLookingAway : 0) + kCostOfEachDegreeAskew * askew +
         kCostOfEachMetreToTheCorner *
             std::max(0.0, std::max(seen.corner, seen.camera.north) - seen.us.north - kClearlyBetter);
}

CornerView::Doubt doubt_of(Misfit misfit) {
  using enum CornerView::Doubt;
  return std::array{kNoCamera, kOtherLevel, kUnconnected, kNoAltitude, kRoughAltitude}.at(
      static_cast<size_t>(misfit));
}

}  // namespace

void CornerView::look_at(Camera& camera, const Pose& own, const Approach& approach, Instant now) {
  const tl::expected<Sighting, Misfit> seen =
      agree_on_the_present(camera.pose, own) ? sight(camera, now - lead_of(camera.pose, own), own, approach)
                                             : tl::unexpected(Misfit::kElsewhere);
  camera.sighting = seen ? std::optional(*seen) : std::nullopt;
  if (seen) return;
  camera.shown = false;
  camera.doubted =
      seen.error() == Misfit::kRoughAltitude || (camera.doubted && seen.error() != Misfit::kElsewhere);
  doubt_ = std::max(doubt_, doubt_of(seen.error()));
}

void CornerView::choose(const Approach& approach, Instant now) {
  std::optional<std::pair<double, CarId>> best;
  for (const auto& [car, camera] : cameras_) {
    if (!camera.sighting) continue;
    const bool kept = car == choice_;
    const bool has_video = now >= camera.passed_over_until && (kept || !camera.full);
    const double bonus = !has_video                        ? -kCostOfNoVideo
                         : !kept                           ? 0
                         : now - chosen_at_ < kChoiceLasts ? INFINITY
                                                           : kClearlyBetter;
    const std::pair rank{cost_of(*camera.sighting, approach) - bonus, car};
    best = std::min(rank, best.value_or(rank));
  }
  const std::optional<CarId> next = best ? std::optional(best->second) : std::nullopt;
  if (std::exchange(choice_, next) != next) chosen_at_ = now;
  if (!next) return;
  cameras_.at(*next).shown = true;
  doubt_ = Doubt::kNone;
}

void CornerView::update(const Fixes& fixes, const std::vector<HeardOffer>& offers, Instant now) {
  const std::optional<Pose>& own = fixes.newest();
  if (!own || own->expired(now) || !own->heading) {
    approaches_.forget();
    cameras_.clear();
    choice_.reset();
    doubt_ = own && !own->expired(now) ? Doubt::kOwnHeading : Doubt::kOwnPosition;
    return;
  }
  for (const HeardOffer& offer : offers) {
    if (!offer.pose) continue;
    Camera& camera = cameras_[offer.car];
    camera.manner.see(camera.pose = *offer.pose);
    camera.full = offer.full;
  }
  std::erase_if(cameras_, [&](const auto& each) { return each.second.pose.expired(now); });
  const Approach& approach = approaches_.follow(*own, now);
  // A surveyed camera shares none of our errors.
  const Pose alone = fixes.newest_with_whole_error().value_or(*own);
  doubt_ = Doubt::kNoCamera;
  for (auto& [car, camera] : cameras_) look_at(camera, camera.pose.roadside ? alone : *own, approach, now);
  choose(approach, now);
}

void CornerView::pass_over(CarId car, Instant now) {
  if (const auto found = cameras_.find(car); found != cameras_.end())
    found->second.passed_over_until = now + kPassedOverFor;
}

std::optional<Sighting> CornerView::sighting(CarId car) const {
  const auto found = cameras_.find(car);
  return found != cameras_.end() && found->second.shown ? found->second.sighting : std::nullopt;
}

std::string_view explain(CornerView::Doubt doubt) {
  return std::array{
      "",
      "this car has no current position",
      "this car's direction is not known until it drives forward",
      "no camera in range looks along a road that meets ours just ahead",
      "the only camera that looks across our way is over or under it",
      "a camera looks across our way, but nothing shows that its street meets ours",
      "a camera looks across our way, but could be on a bridge: give both cars' altitudes, or the route",
      "a camera looks across our way, but the altitudes are too rough to rule out a bridge"}
      .at(static_cast<size_t>(doubt));
}

}  // namespace sidelink::car

#include "car/receiving/car_ahead.h"

#include <algorithm>

namespace sidelink::car {
namespace {

constexpr double kCarLength = 4.5;  // metres
constexpr double kLaneWidth = 3.5;
constexpr double kRange = 200;
constexpr double kBendMax = to_radians(60);
constexpr double kHeadingError = to_radians(2);
constexpr double kAcceleration = 2;  // m/s2, of one car against another, in ordinary driving
constexpr double kAcrossWeight = 3;  // so that of two cars side by side, the one in our lane is the nearer

constexpr Duration kSmoothedOver = 700ms;
constexpr Duration kSettling = 500ms;
constexpr Duration kUnheardMax = 5s;  // longer than a collision burst
constexpr Duration kWithoutFixMax = 20s;

}  // namespace

// Our lane and the next. A bend that begins between the cars puts one aside by up to a quarter of its angle.
bool CarAhead::Track::is_ahead(double slack) const {
  const double half_width = 1.5 * kLaneWidth + along * (kHeadingError + bend / 4);
  return along > std::max(kCarLength, across) - slack && along < kRange + slack && bend < kBendMax &&
         across < half_width + slack;
}

double CarAhead::Track::distance() const {
  return std::hypot(along, kAcrossWeight * std::max(0.0, across - along * (kHeadingError + bend / 4)));
}

void CarAhead::follow(const Pose& own, const std::vector<HeardOffer>& offers, Instant now) {
  const double elapsed = to_seconds(std::min(now - std::exchange(updated_, now), kUnheardMax));
  const Position here = own.position_at(now);
  for (const HeardOffer& offer : offers) {
    auto track = tracks_.find(offer.car);
    if (track == tracks_.end() && offer.pose)
      track = tracks_.emplace(offer.car, Track{.offset = offset_between(here, offer.pose->position_at(now))})
                  .first;
    if (track == tracks_.end()) continue;
    track->second.heard = now;
    if (offer.pose) track->second.pose = *offer.pose;
  }
  std::erase_if(tracks_, [&](const auto& each) {
    return now - each.second.heard > kUnheardMax || now - each.second.pose.at > kWithoutFixMax;
  });

  const double weight = 1 - std::exp(-elapsed / to_seconds(kSmoothedOver));
  const Offset ours = own.travel(elapsed);
  for (auto& [car, track] : tracks_) {
    const Offset theirs = track.pose.travel(elapsed);
    const Offset seen = offset_between(here, track.pose.position_at(now));
    track.offset = {std::lerp(track.offset.east + theirs.east - ours.east, seen.east, weight),
                    std::lerp(track.offset.north + theirs.north - ours.north, seen.north, weight)};
    // On a steady bend, the line between two cars runs midway between their headings.
    const double turn = to_radians(std::remainder(track.pose.heading - own.heading, 360));
    const double road = to_radians(own.heading) + turn / 2;
    track.along = track.offset.east * std::sin(road) + track.offset.north * std::cos(road);
    track.across = std::abs(track.offset.east * std::cos(road) - track.offset.north * std::sin(road));
    track.bend = std::abs(turn);
    track.error = kAcceleration * std::pow(to_seconds(now - track.pose.at), 2) / 2;
    track.fresh = !track.pose.expired(now);
  }
}

// The present choice gets the benefit of small differences, and is kept on an old position for as long as it
// cannot have fallen behind. Any other must be clearly the nearest.
std::pair<std::optional<CarId>, CarAhead::Doubt> CarAhead::judge() const {
  std::vector<std::pair<double, CarId>> ranked;
  for (const auto& [car, track] : tracks_) {
    const bool chosen = car == choice_;
    if (track.is_ahead(chosen ? kCarLength / 2 : 0))
      ranked.emplace_back(track.distance() - (chosen ? kCarLength : 0), car);
  }
  if (ranked.empty()) return {std::nullopt, Doubt::kNobodyAhead};
  std::ranges::sort(ranked);
  const auto& [distance, car] = ranked[0];
  const Track& nearest = tracks_.at(car);
  if (!nearest.fresh && (car != choice_ || nearest.error > nearest.along))
    return {std::nullopt, Doubt::kPositionLost};
  if (car != choice_ && ranked.size() > 1 && ranked[1].second != choice_ &&
      ranked[1].first - distance < kCarLength / 2)
    return {std::nullopt, Doubt::kTooClose};
  return {car, Doubt::kNone};
}

void CarAhead::update(const std::optional<Pose>& own, const std::vector<HeardOffer>& offers, Instant now) {
  if (!own || own->expired(now)) {
    *this = {};
    return;
  }
  follow(*own, offers, now);
  const auto [best, doubt] = judge();
  if (std::exchange(favourite_, best) != best) favourite_since_ = now;
  // The view goes as soon as its car is not the one, and the next comes only once that is settled.
  if (best != choice_) choice_ = now - favourite_since_ >= kSettling ? best : std::nullopt;
  doubt_ = best && !choice_ ? Doubt::kTooClose : doubt;
}

std::string_view explain(CarAhead::Doubt doubt) {
  return std::array{"", "this car has no current position",
                    "no car ahead that is going our way offers video with a position",
                    "the position of the nearest car ahead has expired",
                    "it is not yet clear which car is nearest"}
      .at(static_cast<size_t>(doubt));
}

}  // namespace sidelink::car

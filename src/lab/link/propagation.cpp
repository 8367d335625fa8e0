#include "lab/link/propagation.h"

#include <algorithm>
#include <array>
#include <numbers>

namespace sidelink::lab {
namespace {

constexpr double kPowerAtOneMetreDbm = 23 - 47.86;  // what is sent, less the loss of free space at 5.9 GHz
constexpr double kFreeSpaceM = 100;
constexpr double kShadowingDb = 3;

constexpr double kLaneM = 3.5;
constexpr uint32_t kSideBySideMax = 24;
constexpr Duration kDrivingStep = 100ms;

double mean_power_dbm(double distance_m, const PathLaw& law) {
  const double near = std::clamp(distance_m, 1.0, kFreeSpaceM);
  const double far = std::max(distance_m / kFreeSpaceM, 1.0);
  return kPowerAtOneMetreDbm + law.gain_db - 20 * std::log10(near) - 10 * law.far_exponent * std::log10(far);
}

double standard_normal(Dice dice) {
  return std::sqrt(dice[0].exponential(2)) * std::cos(2 * std::numbers::pi * dice[1].unit());
}

// The chance that Nakagami fading leaves less than that gain, for a shape of 1, 1.5 or 3.
double chance_below(double shape, double gain) {
  const double x = shape * gain;
  if (shape == 1.5) return std::erf(std::sqrt(x)) - 2 * std::sqrt(x / std::numbers::pi) * std::exp(-x);
  return 1 - std::exp(-x) * (shape == 3 ? 1 + x + x * x / 2 : 1);
}

std::vector<float> fading_quantiles(double shape, size_t steps) {
  std::vector<float> gains;
  for (size_t step = 0; step < steps; ++step) {
    const double wanted = (static_cast<double>(step) + 0.5) / static_cast<double>(steps);
    Range gain{0, 16};
    for (int halving = 0; halving < 24; ++halving)
      (chance_below(shape, gain.mean()) < wanted ? gain.low : gain.high) = gain.mean();
    gains.push_back(static_cast<float>(gain.mean()));
  }
  return gains;
}

}  // namespace

const float* Propagation::fades_at(double distance_m) {
  static const std::array kTables{fading_quantiles(3, kFadeSteps), fading_quantiles(1.5, kFadeSteps),
                                  fading_quantiles(1, kFadeSteps)};
  return kTables.at(distance_m < 50 ? 0 : distance_m < 150 ? 1 : 2).data();
}

Propagation::Propagation(const Group& group, uint32_t convoys, Dice dice, PathLaw law)
    : law_(law),
      loop_m_(group.road_spacing_m > 0 ? std::ceil(convoys / 2.0) * group.road_spacing_m : INFINITY),
      step_at_(group.road_speed_kmh.high > 0 ? kDrivingStep : kEndOfTime) {
  for (uint32_t convoy = 0; convoy < convoys; ++convoy)
    place_convoy(group, convoy, convoys, dice.of("places"));
  const Dice shadowing = dice.of("shadowing");
  for (uint32_t from = 0; from < cars(); ++from) {
    for (uint32_t to = 0; to < cars(); ++to)
      paths_.push_back(
          {.shadow_db = kShadowingDb * standard_normal(shadowing[std::min(from, to)][std::max(from, to)])});
  }
  measure_paths();
}

void Propagation::measure_paths() {
  for (uint32_t from = 0; from < cars(); ++from) {
    for (uint32_t to = from; to < cars(); ++to) {
      const double distance = distance_m(from, to);
      Path& path = paths_[from * cars() + to];
      path.power = static_cast<float>(from_decibels(mean_power_dbm(distance, law_) + path.shadow_db));
      path.fades = fades_at(distance);
      paths_[to * cars() + from] = path;
    }
  }
}

void Propagation::drive_until(RunTime now) {
  if (now < step_at_) return;
  for (; step_at_ <= now; step_at_ += kDrivingStep)
    for (Place& place : places_) place.x += place.x_per_s * to_seconds(kDrivingStep);
  measure_paths();
}

void Propagation::place_convoy(const Group& group, uint32_t convoy, uint32_t convoys, Dice dice) {
  Place front;
  Place step;
  if (group.road_spacing_m > 0) {
    const uint32_t way = convoy % 2;
    const uint32_t rank = convoy / 2;
    const double side = way == 0 ? -1 : 1;
    const double along = rank + dice.of("way")[way].unit() + dice[convoy].within({-0.2, 0.2});
    front = {along * group.road_spacing_m, 3 * side,
             -side * dice.of("speed")[convoy].within(group.road_speed_kmh) / 3.6};
    step = {15 * side, 0};
  } else if (convoys <= kSideBySideMax) {
    const uint32_t row = convoy / 8;
    front = {row * (10.0 * group.cars + 5) + dice[convoy].within({0, 10}), convoy % 8 * kLaneM};
    step = {10, 0};
  } else {
    const uint32_t row = convoy / 16;
    const double angle = convoy % 4 * std::numbers::pi / 2;
    const Place arm{std::cos(angle), std::sin(angle)};
    const double along = 15 + row * 7.0 * group.cars;
    const double across = (convoy / 4 % 4 - 1.5) * kLaneM;
    front = {along * arm.x - across * arm.y, along * arm.y + across * arm.x};
    step = {7 * arm.x, 7 * arm.y};
  }
  for (uint32_t car = 0; car < group.cars; ++car)
    places_.push_back({front.x + car * step.x, front.y + car * step.y, front.x_per_s});
}

double Propagation::distance_m(uint32_t a, uint32_t b) const {
  return std::hypot(std::remainder(places_[a].x - places_[b].x, loop_m_), places_[a].y - places_[b].y);
}

}  // namespace sidelink::lab

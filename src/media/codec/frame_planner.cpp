#include "media/codec/frame_planner.h"

#include <algorithm>
#include <cmath>

#include "media/codec/tile_format.h"

namespace sidelink::media {
namespace {

// The horizon's step over that of the other tiles. Its extra bytes also get the radio going.
constexpr double kHorizonStepShare = 0.8;

// A frame's step over the last one's. Sharpening what the reference already shows costs far more than is
// expected.
constexpr double kSharpeningMin = 0.95;

constexpr double kLearningGain = 0.4;
constexpr double kSurpriseMax = 0.7;  // a repeated picture or a cut says little about the next picture

// A window that the picture or the computer has narrowed stays so for a while, or its edges would flicker.
// One whose bytes change by more than this factor follows them at once.
constexpr int kFramesHeld = 30;
constexpr double kRequestChangeMin = 1.25;
// What a wider window adds has an old reference now, and will cost about this share once it has a fresh one.
constexpr double kSettledShare = 0.5;
constexpr double kWideningMargin = 0.9;

// With a reference so old that it is of no use, a key frame is smaller. It is slower too, so only a tile at
// the horizon becomes one for that reason.
constexpr double kKeySavingMin = 1.3;

// A window that time has narrowed must still be able to keep the floor.
constexpr double kFloorMargin = 2;

Narrowing cause_by_bytes(Narrowing asked) {
  return asked == Narrowing::kNone ? Narrowing::kHardPicture : asked;
}

}  // namespace

int TilePlan::own_quantiser(int quantiser) const {
  return std::min(at_horizon ? quantiser_for_step(kHorizonStepShare * kSteps[quantiser]) : quantiser,
                  quantiser_max);
}

void TilePlan::expect(int quantiser, size_t bytes) {
  scales[key] = static_cast<double>(bytes) / difficulty.typical_bytes(quantiser, key);
}

double bytes_of(std::span<const TilePlan> tiles, int quantiser) {
  double sum = 0;
  for (const TilePlan& tile : tiles) sum += tile.bytes(quantiser);
  return sum;
}

int quantiser_for(std::span<const TilePlan> tiles, double bytes) {
  int sharp = 0;
  int coarse = kQuantiserMax;
  while (sharp < coarse) {
    const int middle = (sharp + coarse) / 2;
    if ((bytes_of(tiles, middle) + bytes_of(tiles, middle + 1)) / 2 > bytes) {
      sharp = middle + 1;
    } else {
      coarse = middle;
    }
  }
  return sharp;
}

std::vector<TilePlan> FramePlanner::plan(const Scene& scene, const Limits& limits) {
  const std::vector<Window> ladder = window_ladder(scene.size, scene.horizon);
  const double wanted = limits.budget.wanted;
  const double wanted_last = std::exchange(wanted_last_, wanted);
  const bool new_request = std::max(wanted, wanted_last) > kRequestChangeMin * std::min(wanted, wanted_last);
  // The ladder is shorter near the picture's edge, so the whole picture is not always the same rung.
  if (new_request || rung_ >= ladder.size()) rung_ = kUnset;
  if (new_request) quantiser_last_ = 0;
  frames_to_hold_ = new_request ? 0 : std::max(0, frames_to_hold_ - 1);

  const size_t by_bytes = widest_for_bytes(ladder, scene, limits.budget);
  const size_t by_time = widest_for_time(ladder, scene, limits);
  const size_t widest = std::min(by_bytes, by_time);
  const size_t before = std::min(rung_, ladder.size() - 1);
  if (widest < before && !new_request) frames_to_hold_ = kFramesHeld;
  if (widest <= before || frames_to_hold_ == 0) {
    rung_ = widest + 1 == ladder.size() ? kUnset : widest;
    cause_ = by_time < by_bytes ? Narrowing::kSlowComputer : cause_by_bytes(limits.cause);
  }
  return tiles_of(ladder[std::min(rung_, ladder.size() - 1)], scene, limits.budget);
}

std::vector<TilePlan> FramePlanner::plan_narrower(const Scene& scene, const Limits& limits) {
  const std::vector<Window> ladder = window_ladder(scene.size, scene.horizon);
  const size_t before = std::min(rung_, ladder.size() - 1);
  if (before == 0) return {};
  rung_ = std::min(before - 1, widest_for_bytes(ladder, scene, limits.budget));
  cause_ = cause_by_bytes(limits.cause);
  frames_to_hold_ = kFramesHeld;
  return tiles_of(ladder[rung_], scene, limits.budget);
}

int FramePlanner::settle(std::span<const TilePlan> tiles, const FrameBudget& budget) {
  window_last_ = tiles.front().tile;
  for (const TilePlan& tile : tiles) window_last_ = joined(window_last_, tile.tile);
  const int sharpest = budget.one_tile ? 0 : quantiser_for_step(kSharpeningMin * kSteps[quantiser_last_]);
  return quantiser_last_ = std::max(sharpest, quantiser_for(tiles, budget.aim));
}

size_t FramePlanner::widest_for_bytes(std::span<const Window> ladder, const Scene& scene,
                                      const FrameBudget& budget) const {
  const auto least_bytes = [&](size_t rung) {
    const std::vector<TilePlan> tiles = tiles_of(ladder[rung], scene, budget);
    return budget.one_tile && tiles.size() > 1 ? INFINITY : bytes_of(tiles, kQuantiserMax);
  };
  size_t rung = std::min(rung_, ladder.size() - 1);
  const double present = least_bytes(rung);
  if (present > budget.room) {
    while (rung > 0 && least_bytes(rung) > budget.room) --rung;
    return rung;
  }
  for (; rung + 1 < ladder.size(); ++rung) {
    const double wider = least_bytes(rung + 1);
    if (wider > budget.room || std::lerp(present, wider, kSettledShare) > kWideningMargin * budget.aim) break;
  }
  return rung;
}

size_t FramePlanner::widest_for_time(std::span<const Window> ladder, const Scene& scene,
                                     const Limits& limits) const {
  size_t rung = ladder.size() - 1;
  while (rung > 0 && area_of(ladder[rung]) > limits.area_max * area_of(ladder.back()) &&
         scene.difficulty.of(ladder[rung - 1]).typical_bytes(0, true) > kFloorMargin * limits.budget.floor)
    --rung;
  return rung;
}

std::vector<TilePlan> FramePlanner::tiles_of(Window window, const Scene& scene,
                                             const FrameBudget& budget) const {
  std::vector<TilePlan> plans;
  for (const Window tile : cut_into_tiles(window, scene.size, scene.horizon)) {
    const size_t place = plans.size();
    const bool at_horizon = plans.empty() || tile.y == plans.front().tile.y;
    const auto& levels = levels_[std::min(place, kPlaces - 1)];
    TilePlan plan{.tile = tile,
                  .place = place,
                  .at_horizon = at_horizon,
                  .quantiser_max = at_horizon ? budget.horizon_quantiser_max : budget.quantiser_max,
                  .difficulty = scene.difficulty.of(tile),
                  .scales = {std::exp(levels[0]), std::exp(levels[1])}};
    // What was learnt is mostly how well motion is followed, and an old reference allows none of that.
    if (joined(window_last_, tile) != window_last_) plan.scales[0] = std::max(plan.scales[0], 1.0);
    const auto typical = [&](bool key) { return plan.difficulty.typical_bytes(plan.quantiser_max, key); };
    plan.key = scene.key || (at_horizon && typical(false) > kKeySavingMin * typical(true));
    plans.push_back(plan);
  }
  return plans;
}

void FramePlanner::learn(TilePlan& tile, int quantiser, size_t bytes) {
  tile.expect(quantiser, bytes);
  double& level = levels_[std::min(tile.place, kPlaces - 1)][tile.key];
  level += kLearningGain * std::clamp(std::log(tile.scales[tile.key]) - level, -kSurpriseMax, kSurpriseMax);
}

}  // namespace sidelink::media

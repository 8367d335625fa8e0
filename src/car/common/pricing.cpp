#include "car/common/pricing.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sidelink::car {
namespace {

// What a frame is worth beyond itself if it prevents a freeze, and if it ends one. The first rises so steeply
// as the freeze nears that there is time for two or three tries.
constexpr double kFreezeWorth = 6;
constexpr double kFreezeBegunWorth = kFreezeWorth / 4;
constexpr double kFreezeSteepness = 9;

constexpr int kSteadyKeys = 2;
constexpr int kKeyWaitFrames = 2;
constexpr int kChainMax = 1000;

}  // namespace

double chance_in_time(const Journey& journey, Duration left) {
  const double deviations = to_ms(left - journey.mean) / std::max(0.5, to_ms(journey.deviation));
  return std::erfc(-deviations / std::sqrt(2.0)) / 2;
}

double worth(Duration since_shown) {
  const double nearness = std::min(1.0, to_ms(since_shown) / to_ms(kFreeze));
  const double freeze = since_shown > kFreeze + kFrameDeadline / 2
                            ? kFreezeBegunWorth
                            : kFreezeWorth * std::pow(nearness, kFreezeSteepness);
  return 1 + freeze;
}

double ReferenceChain::dependants(bool key) {
  if (key) {
    // A source that makes key frames on request has no rhythm, and a loss costs only the wait for one.
    steady_count_ = std::abs(position_ - length_) <= 1 ? std::min(steady_count_ + 1, kSteadyKeys) : 0;
    length_ = std::exchange(position_, 0);
  }
  position_ = std::min(position_ + 1, kChainMax);
  return steady_count_ == kSteadyKeys && position_ <= length_ ? length_ - position_ : kKeyWaitFrames;
}

}  // namespace sidelink::car

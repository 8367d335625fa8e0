#include "car/sending/hunger.h"

#include <algorithm>
#include <utility>

namespace sidelink::car {
namespace {

constexpr size_t kCheapPacketsMax = 2;
constexpr Duration kWaitMin = 1500ms;

// A claim must at first leave this much, which is over one repair. That falls to nothing as the receiver
// loses so many frames, or waits so long.
constexpr double kKeptBytesMax = 3000;
constexpr double kFramesMax = 10;
constexpr Duration kWaitMax = 20s;

// A path that is recovering keeps this share of that, and a receiver that is clearly hungrier gets half.
constexpr double kRecoveryShare = 0.3;
constexpr double kHungrierShare = 0.5;

}  // namespace

void Hunger::note_rescues(CarId car, uint8_t rescues, Instant now) {
  Wait& wait = waits_.try_emplace(car, Wait{now, rescues}).first->second;
  if (wait.rescues != rescues) wait = {now, rescues};
}

std::optional<int64_t> Hunger::claim(CarId car, FrameNumber frame, size_t packets, double chance,
                                     bool path_recovering, Instant now) {
  if (packets > kCheapPacketsMax || !waits_.contains(car)) return {};
  Wait& wait = waits_.at(car);
  if (std::exchange(wait.last, frame) != frame) {
    ++wait.frames;
    wait.chances += chance;
  }
  if (now - wait.since <= kWaitMin) return {};

  // Requests come oftener than they can be paid for, so those with less than the usual chance count for less.
  const double odds = std::min(1.0, chance * wait.frames / std::max(wait.chances, 0.01));
  const double hunger =
      std::min(1.0, wait.frames / kFramesMax + to_seconds(now - wait.since) / to_seconds(kWaitMax));
  const bool hungrier = std::ranges::any_of(waits_, [&](const auto& other) {
    return other.second.frames > std::max(wait.frames + 1.0, kFramesMax / 2);
  });
  const double share = std::max(1 - hunger * odds, path_recovering ? kRecoveryShare : 0);
  return static_cast<int64_t>(kKeptBytesMax * (share + (hungrier ? kHungrierShare : 0)));
}

}  // namespace sidelink::car

#include "car/sending/hunger.h"

#include <algorithm>

namespace sidelink::car {
namespace {

// Promise 5 owes a rescue within 2 s and twenty more chances.
constexpr Duration kRescueGap = 1900ms;
constexpr double kMissesMin = 5;
constexpr double kMissesFull = 28;

// It also owes one to many receivers together, of which each may have missed only a frame or two.
constexpr double kMissesPerRescueGap = 16;

constexpr double kMissesAhead = 2;  // with fewer more than another, it does not go first

constexpr size_t kCheapPacketsMax = 2;
constexpr double kChanceCounted = 0.25;
constexpr double kHeavyLoss = 0.5;

}  // namespace

void Hunger::note_rescue(Instant now) {
  misses_ = packets_ = 0;
  rescued_at_ = now;
}

// A heavy burst takes every frame, and would put its receiver before the others for seconds.
void Hunger::note_miss(size_t packets, double chance, double burst_loss, double weight) {
  if (packets > kCheapPacketsMax || chance < kChanceCounted || burst_loss >= kHeavyLoss) return;
  misses_ += weight;
  packets_ += weight * static_cast<double>(packets);
}

bool Hunger::is_fed(Instant now) const { return misses_ < 1 || now - rescued_at_ <= kRescueGap; }

// The dearer it is than those that were missed, the more must have been missed first. No cheaper one may ever
// come: a radio with slots loses packets in twos.
double Hunger::for_repair(size_t packets, double chance, Instant now) const {
  if (is_fed(now) || packets > kCheapPacketsMax) return 0;
  const double yield = chance * std::min(packets_ / misses_ / static_cast<double>(packets), 1.0);
  const double waited = to_seconds(std::min(now - granted_at_, kRescueGap)) / to_seconds(kRescueGap);
  const double hunger = misses_ + kMissesPerRescueGap * waited;
  return hunger * yield * yield > kMissesMin ? std::min(hunger / kMissesFull, 1.0) : 0;
}

double Hunger::packets_ahead_of(const Hunger& other, Instant now) const {
  const bool ahead = !is_fed(now) && misses_ > other.misses_ + kMissesAhead;
  return ahead ? packets_ / misses_ : 0;
}

}  // namespace sidelink::car

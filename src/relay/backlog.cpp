#include "relay/backlog.h"

#include <algorithm>
#include <cmath>

namespace sidelink::relay {
namespace {

constexpr Duration kPatienceMin = 1ms;
constexpr Duration kStandingAfter = 50ms;
// A quiet relay on a busy machine also reads each datagram late, and has nothing to gain from fewer.
constexpr uint64_t kStandingDatagrams = 1000;
constexpr uint64_t kGrantsOneIn = 4;  // of ordinary traffic, nearly half are

// Shedding empties the queue now and then, which does not mean that the load has gone.
constexpr Duration kStandingLife = 200ms;

constexpr Duration kStallMin = 20ms;  // about all that a repair has left when it comes
constexpr Duration kStallMemory = 1s;
constexpr double kStalledShareMax = 0.25;

}  // namespace

double Backlog::stalled_share(Instant now) const {
  return stalled_share_ * std::exp(-to_seconds(now - stalled_until_) / to_seconds(kStallMemory));
}

bool Backlog::starved(Instant now) const {
  return stalled_share_ > kStalledShareMax && stalled_share(now) > kStalledShareMax;
}

void Backlog::observe(Duration wait, Instant now) {
  if (wait <= kPatienceMin) prompt_at_ = now;
  if (wait > kStallMin && (!grants_apart_ || now - prompt_at_ > kStallMin)) {
    const Duration fresh = std::min(wait, now - stalled_until_);
    stalled_share_ = stalled_share(now) - std::expm1(-to_seconds(fresh) / to_seconds(kStallMemory));
    stalled_until_ = now;
  }
  behind_ = wait > kPatienceMin / 2;
  ++long_count_;
  if (wait <= kPatienceMin && !grants_apart_) long_since_ = kNever;
  standing_ = now < standing_until_;
}

void Backlog::observe_grant(Duration wait, Instant now) {
  if (long_since_ == kNever) long_count_ = long_grants_ = 0;
  long_since_ = wait > kPatienceMin ? std::min(long_since_, now) : kNever;
  ++long_grants_;
  if (now - long_since_ > kStandingAfter && long_count_ >= kStandingDatagrams &&
      long_grants_ * kGrantsOneIn > long_count_)
    standing_until_ = now + kStandingLife;
  observe(wait, now);
}

}  // namespace sidelink::relay

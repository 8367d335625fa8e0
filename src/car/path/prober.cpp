#include "car/path/prober.h"

#include <algorithm>
#include <utility>

namespace sidelink::car {
namespace {

// Proves a path within a second of any fault, and with one heartbeat in between keeps the relay watched.
constexpr Duration kProbeGap = 720ms;
constexpr Duration kProbeGapBlind = 400ms;
constexpr Duration kProbeRetryGap = 130ms;
constexpr int kProbeRetriesQuick = 4;

}  // namespace

// A stream's receivers probe out of step, so that their sender hears from its relay often without asking.
Prober::Prober(CarId self, uint8_t own_disturbances, Instant settled)
    : own_disturbances_(own_disturbances),
      probed_at_(settled - kProbeGap + kProbeGap * (raw(self) % 3) / 3) {}

void Prober::restart() {
  first_.reset();
  disturbed_ = true;
}

bool Prober::observe_own(uint8_t disturbances) {
  if (std::exchange(own_disturbances_, disturbances) == disturbances) return false;
  disturbed_ = true;
  return true;
}

void Prober::observe_sender(uint8_t disturbances) {
  if (sender_disturbances_.value_or(disturbances) != disturbances) disturbed_ = true;
  sender_disturbances_ = disturbances;
}

void Prober::note_sent(uint16_t counter, Instant now) {
  if (std::exchange(disturbed_, false) || !first_) {
    first_ = counter;
    unanswered_ = 0;
  }
  ++unanswered_;
  probed_at_ = now;
}

void Prober::note_withheld(Instant now) {
  if (std::exchange(disturbed_, false)) unanswered_ = 0;
  withheld_ = true;
  ++unanswered_;
  probed_at_ = now;
}

void Prober::note_called() {
  if (std::exchange(withheld_, false)) disturbed_ = true;
}

bool Prober::note_answer(uint16_t echo) {
  if (!first_ || static_cast<int16_t>(echo - *first_) < 0) return false;
  first_.reset();
  unanswered_ = 0;
  return true;
}

Instant Prober::due(Instant last_direct_notice, Instant now) const {
  if (disturbed_) return now;
  if (unanswered_ > 0)
    return probed_at_ + (unanswered_ <= kProbeRetriesQuick ? kProbeRetryGap : kProbeGapBlind);
  return std::min(probed_at_ + kProbeGap, std::max(probed_at_, last_direct_notice) + kProbeGapBlind);
}

bool Prober::sender_silent() const { return unanswered_ >= kProbeRetriesQuick && !disturbed_; }

}  // namespace sidelink::car

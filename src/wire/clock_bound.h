// Translates our instants to a peer's clock, always erring early. It assumes nothing about link delays
// except that a message arrives after it was sent. Nothing adjusts either clock, so the two only drift.
#pragma once

#include <optional>

#include "wire/format.h"

namespace sidelink::wire {

// One message from the peer: when it left, on the peer's clock, and when it arrived, on ours.
struct ClockSample {
  Timestamp sent{};
  Timestamp arrived{};
};

class ClockBound {
 public:
  // Two clocks may run apart by one part in this many: 500 ppm.
  static constexpr int kDriftDivisor = 2000;

  // Keeps the sample that gives the tightest bound. Drift loosens an old one, so a newer one wins in time.
  void observe(ClockSample sample) {
    if (!best_ || is_tighter(sample, *best_)) reset(sample);
  }

  void reset(ClockSample sample) { best_ = sample; }

  // The peer's clock read `theirs` some time after ours read `ours`. The bound must not say that it read
  // more.
  bool is_refuted_by(Timestamp ours, Timestamp theirs) const { return best_ && to_peer(ours) - theirs > 0us; }

  // The peer's clock reads at least this when ours reads `ours`. Early by the best sample's delay.
  Timestamp to_peer(Timestamp ours) const { return translate(*best_, ours); }

  static Timestamp translate(ClockSample by, Timestamp ours) {
    const Duration since = ours - by.arrived;
    return by.sent + (since - std::chrono::abs(since) / kDriftDivisor - 2us);
  }

  const std::optional<ClockSample>& best() const { return best_; }

 private:
  static bool is_tighter(ClockSample sample, ClockSample than) {
    return sample.sent - translate(than, sample.arrived) >= 0us;
  }

  std::optional<ClockSample> best_;
};

}  // namespace sidelink::wire

// How overdue one receiver is for a rescue. It knows nothing of the budget.
//
// A narrow stream can pay for about one repair a second, and the market's price is then too low for any. So a
// receiver that has missed enough cheap frames since its last rescue may have one at any price. The more it
// has missed, the deeper it may reach into the budget's reserve, which serves the hungriest first.
// One whose path has broken or moved is overdue at its first miss, since rescues are owed soon after a fault.
#pragma once

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace sidelink::car {

class Hunger {
 public:
  void note_rescue(Instant now) {
    misses_ = packets_ = 0;
    rescued_at_ = now;
    rerouted_ = false;
  }

  void note_granted(Instant now) { granted_at_ = now; }

  // The relay that its repairs would take now, if there is one.
  void note_route(std::optional<SiteId> route) {
    rerouted_ = rerouted_ || (route_ && route != route_);
    route_ = route;
  }

  // A heavy burst takes every frame, and would put its receiver before the others for seconds. `weight` is
  // the chance that the frame is missed without a repair.
  void note_miss(size_t packets, double chance, double burst_loss, double weight = 1) {
    if (packets > kCheapPacketsMax || chance < kChanceCounted || burst_loss >= kHeavyLoss) return;
    misses_ += weight;
    packets_ += weight * static_cast<double>(packets);
  }

  // From 0, if that repair must go by the market, to 1. The dearer it is than those that were missed, and the
  // less likely to be in time, the more must have been missed first. No cheaper one may ever come: a radio
  // with slots loses packets in twos.
  double for_repair(size_t packets, double chance, Instant now) const {
    if (misses_ == 0 || packets > kCheapPacketsMax || now - rescued_at_ <= kRescueGap) return 0;
    const double yield = chance * std::min(packets_ / misses_ / static_cast<double>(packets), 1.0);
    const double hunger = std::min(misses_ / kMissesFull, 1.0);
    if (rerouted_ && now - granted_at_ > kOutcomeKnownAfter && misses_ >= 1 && yield > kReroutedYieldMin)
      return std::max(hunger, kReroutedHunger);
    return misses_ * yield * yield > kMissesMin ? hunger : 0;
  }

 private:
  // Promise 5 owes a rescue within 2 s and twenty more chances.
  static constexpr Duration kRescueGap = 1900ms;
  static constexpr double kMissesMin = 8;
  static constexpr double kMissesFull = 28;

  // A failover has spent what lies above the reserve. The rest of the reserve is kept for the next one.
  static constexpr double kReroutedHunger = 0.6;
  static constexpr double kReroutedYieldMin = 0.5;
  static constexpr Duration kOutcomeKnownAfter = 500ms;  // until then, the last repair may be its rescue

  static constexpr size_t kCheapPacketsMax = 2;
  static constexpr double kChanceCounted = 0.25;
  static constexpr double kHeavyLoss = 0.5;

  double misses_ = 0;
  double packets_ = 0;  // that those lacked
  Instant rescued_at_ = kLongAgo;
  Instant granted_at_ = kLongAgo;
  std::optional<SiteId> route_;
  bool rerouted_ = false;  // since the last rescue
};

}  // namespace sidelink::car

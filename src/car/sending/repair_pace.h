// Spreads a thin stream's repairs evenly. It knows nothing of the cap, which still binds.
//
// Such a stream earns a repair every second or two. The market would buy none, and overdue receivers would
// spend a whole window's income in its first seconds, and then go without. See journal/paced-repairs.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace sidelink::car {

class RepairPace {
 public:
  void earn(double bytes_per_s, Instant now) {
    const Duration span = now - std::min(std::exchange(earned_at_, now), now);
    bytes_ = std::min(bytes_ + bytes_per_s * to_seconds(span),
                      std::max(2 * kRepairBytes, bytes_per_s * to_seconds(kSavedFor)));
  }

  // A receiver may borrow up to one repair, by its hunger.
  double available(double hunger) const { return bytes_ + hunger * kRepairBytes; }
  void spend(double bytes) { bytes_ = std::max(bytes_ - bytes, -2 * kRepairBytes); }

 private:
  static constexpr double kRepairBytes = 2550;  // of one packet, on both legs
  static constexpr Duration kSavedFor = 1500ms;

  double bytes_ = kRepairBytes;
  Instant earned_at_ = kNever;
};

}  // namespace sidelink::car

// How overdue one receiver is for a rescue. It knows nothing of the budget.
//
// A narrow stream can pay for about one repair a second, and the market's price is then too low for any. So a
// receiver that has gone without for long enough may have one at any price. Its hunger is the cheap frames
// that it has missed since its last rescue, and the time since its last repair counts as more of them. The
// hungrier it is, the poorer a chance it takes, and the deeper it reaches into the budget's reserve.
#pragma once

#include "base/time.h"

namespace sidelink::car {

class Hunger {
 public:
  explicit Hunger(Instant joined = kLongAgo) : rescued_at_(joined), granted_at_(joined) {}

  void note_rescue(Instant now);
  void note_granted(Instant now) { granted_at_ = now; }
  // `weight` is the chance that the frame is missed without a repair.
  void note_miss(size_t packets, double chance, double burst_loss, double weight = 1);

  // From 0, if that repair must go by the market, to 1. `chance` is that it makes the rescue.
  double for_repair(size_t packets, double chance, Instant now) const;

  // The packets that the other's repairs must leave money for, because this one's turn comes first.
  double packets_ahead_of(const Hunger& other, Instant now) const;

 private:
  bool is_fed(Instant now) const;

  double misses_ = 0;
  double packets_ = 0;  // that those lacked
  Instant rescued_at_;
  Instant granted_at_;
};

}  // namespace sidelink::car

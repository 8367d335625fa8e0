// Why each receiver's repairs were last refused. Notices tell it, so that it can say why it missed frames.
#pragma once

#include <map>

#include "base/ids.h"
#include "base/miss_cause.h"
#include "base/time.h"
#include "car/common/counter.h"

namespace sidelink::car {

class RecentRefusals {
 public:
  void note(CarId car, Counter reason, Instant now) {
    std::erase_if(last_, [&](const auto& each) { return now - each.second.at > kRecent; });
    last_[car] = {cause_of(reason), now};
  }

  MissCause of(CarId car, Instant now) const {
    const auto found = last_.find(car);
    return found == last_.end() || now - found->second.at > kRecent ? MissCause::kNone : found->second.cause;
  }

 private:
  static constexpr Duration kRecent = 1s;

  struct Refusal {
    MissCause cause{};
    Instant at;
  };

  static MissCause cause_of(Counter reason) {
    if (reason == Counter::kRefusedLate || reason == Counter::kRefusedCrowded) return MissCause::kSlowCell;
    if (reason == Counter::kRefusedFloor) return MissCause::kCamera;
    return reason == Counter::kRefusedNoPath ? MissCause::kNoRelay : MissCause::kCap;
  }

  std::map<CarId, Refusal> last_;
};

}  // namespace sidelink::car

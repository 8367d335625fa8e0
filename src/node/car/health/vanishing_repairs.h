// Whether most of the repairs that a sender grants are failing to arrive. The verdict lasts only while
// repairs go on being lost.
#pragma once

#include <utility>

#include "car/common/troubles.h"

namespace sidelink::node {

class VanishingRepairs {
 public:
  // About once a second, with the totals so far. `idle` says that the car has no stream.
  void look(car::Troubles::Repairs repairs, bool idle) {
    const car::Troubles::Repairs before = std::exchange(seen_, repairs);
    looks_since_loss_ =
        repairs.granted - before.granted > repairs.came - before.came ? 0 : looks_since_loss_ + 1;
    const bool over = idle || (vanish_ && looks_since_loss_ >= kCleanLooks);
    const uint64_t granted = repairs.granted - judged_.granted;
    if (!over && granted < kRepairsJudged) return;
    const uint64_t came = repairs.came - std::exchange(judged_, repairs).came;
    vanish_ = !over && 3 * came < granted;
  }

  bool vanish() const { return vanish_; }

 private:
  static constexpr uint64_t kRepairsJudged = 12;
  static constexpr uint64_t kCleanLooks = 5;

  car::Troubles::Repairs seen_;
  car::Troubles::Repairs judged_;
  uint64_t looks_since_loss_ = 0;
  bool vanish_ = false;
};

}  // namespace sidelink::node

// Whether the car's modem sleeps between packets. Waking it for each loss is a third of a stream's upkeep, so
// that stops while downlinks that find it idle are not held up. See journal/sleeping-modems.md.
#pragma once

#include <algorithm>

namespace sidelink::car {

class ModemSleep {
 public:
  bool may_sleep() const { return score_ < kAwake; }

  void note_idle_downlink(bool held_up) { score_ = std::clamp(score_ + (held_up ? -3 : 1), 0, 6 * kAwake); }

 private:
  static constexpr int kAwake = 2;

  int score_ = 0;
};

}  // namespace sidelink::car

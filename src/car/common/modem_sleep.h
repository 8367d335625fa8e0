// Whether the car's modem sleeps between packets. Waking it for each loss is a third of a stream's upkeep, so
// that stops while downlinks that find it idle are not held up. See journal/sleeping-modems.md.
#pragma once

#include <algorithm>

namespace sidelink::car {

class ModemSleep {
 public:
  bool may_sleep() const { return score_ < kAwake; }

  // Whether this round's probe should leave early, so that its answer finds the modem idle.
  bool take_test() { return may_sleep() && ++rounds_ > pause_; }

  void note_idle_downlink(bool held_up) {
    score_ = std::clamp(score_ + (held_up ? -3 : 1), 0, 4 * kAwake);
    if (!may_sleep()) pause_ = 0;
    if (!held_up || !may_sleep()) return;
    pause_ = std::clamp(4 * pause_, 16, 1024);
    rounds_ = 0;
  }

 private:
  static constexpr int kAwake = 2;

  int score_ = 0;
  int pause_ = 0;  // in rounds, after a test that has failed
  int64_t rounds_ = 0;
};

}  // namespace sidelink::car

// Whether the car's modem sleeps between packets, as its repairs show. Waking it for each loss is a third of
// a stream's upkeep, so now and then a repair is left to find it idle. If that one is held up, the modem is
// woken for the next losses, and for more of them each time. See journal/sleeping-modems.md.
#pragma once

#include <algorithm>

namespace sidelink::car {

class ModemSleep {
 public:
  bool take_wake() { return wakes_left_ > 0 && wakes_left_-- > 0; }

  void note_unwoken_repair(bool held_up) {
    if (held_up) wakes_left_ = wakes_next_;
    wakes_next_ = std::clamp(held_up ? wakes_next_ * 8 : wakes_next_ * 2 / 3, 2, 4096);
  }

 private:
  int wakes_left_ = 0;
  int wakes_next_ = 128;
};

}  // namespace sidelink::car

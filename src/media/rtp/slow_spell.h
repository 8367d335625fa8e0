// Finds spells in which frames come well below the rate of their timestamps, as from a sensor that exposes
// for longer in an underpass. A stall is no such spell, and neither is a lag that creeps up.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/time.h"

namespace sidelink::media {

class SlowSpell {
 public:
  // Takes each frame's distance from the last, by timestamp and by arrival. When a spell has just ended, it
  // gives the time that was lost in it.
  Duration follow(Duration step, Duration gap) {
    // Frames that come on the heels of one that was held up are counted with it, up to the first in time.
    const bool early = gap < step * 3 / 4;
    if (std::exchange(early_, early) || early) {
      last_[0].add({step, gap - step});
      return {};
    }
    // The median leaves out a single stall.
    std::array rates{last_[0].rate(), last_[1].rate(), last_[2].rate()};
    std::ranges::sort(rates);
    const Stretch middle{last_[1].stamped, from_ms(to_ms(last_[1].stamped) * rates[1])};
    last_ = {Stretch{step, gap - step}, last_[0], last_[1]};
    if (middle.rate() >= kSlow) {
      run_.add(middle);
      ++frames_;
      return {};
    }
    const Stretch run = std::exchange(run_, {});
    const bool spell = std::exchange(frames_, 0) >= kFramesMin && run.stamped + run.lost >= kLengthMin &&
                       run.rate() >= kRateMin;
    return spell ? run.lost : 0us;
  }

 private:
  static constexpr double kSlow = 0.1;
  static constexpr double kRateMin = 0.4;  // 20 frames a second in place of 30 make 0.5
  static constexpr int kFramesMin = 4;
  static constexpr Duration kLengthMin = 450ms;

  struct Stretch {
    Duration stamped{};
    Duration lost{};

    void add(const Stretch& more) { *this = {stamped + more.stamped, lost + more.lost}; }
    double rate() const { return stamped > 0us ? to_ms(lost) / to_ms(stamped) : 0; }
  };

  std::array<Stretch, 3> last_{};
  bool early_ = false;
  Stretch run_;
  int frames_ = 0;
};

}  // namespace sidelink::media

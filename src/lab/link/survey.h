// What a radio tells its car of how busy the channel is. Like a driver's survey it counts whole milliseconds,
// is a period old when it is read, and errs: each radio by a bias of its own, and each reading by more.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "lab/scenario/draw.h"

namespace sidelink::lab {

class RadioSurvey {
 public:
  static constexpr Duration kPeriod = 100ms;

  // Once a period, or later if the emulator was held up. `sensed` is all the time for which the radio has
  // sensed the emulated cars by `now`, and `others` the share of the time since the last call that further
  // cars took. The dice are the radio's own.
  std::optional<double> read(Duration now, Duration sensed, double others, Dice dice) {
    constexpr Range kBias{0.95, 1.05};
    constexpr Range kNoise{0.8, 1.2};
    const double span_ms = to_ms(now - std::exchange(read_at_, now));
    const double busy_ms = to_ms(sensed - std::exchange(sensed_, sensed)) + others * span_ms;
    const double read_ms = std::round(busy_ms * dice.within(kBias) * dice[++readings_].within(kNoise));
    return std::exchange(unread_, std::min(read_ms / span_ms, 1.0));
  }

 private:
  Duration read_at_{};
  Duration sensed_{};
  uint64_t readings_ = 0;
  std::optional<double> unread_;
};

}  // namespace sidelink::lab

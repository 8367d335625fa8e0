// When frames end on a radio with slots. Packets come in order, in clumps that may lie anywhere in the
// radio's window, so their pace says nothing of the next. What holds is how long after capture recent frames
// ended.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/packet.h"

namespace sidelink::car {

class SlotClock {
 public:
  void observe_end(wire::Timestamp capture, Instant end) {
    if (lags_.size() == kFramesKept) lags_.erase(lags_.begin());
    const wire::Timestamp newest =
        lags_.emplace_back(wire::Timestamp{} + (wire::timestamp_of(end) - capture));
    std::vector<wire::Timestamp> ranked = lags_;
    const auto late = ranked.begin() + std::ssize(ranked) / kLaterOneIn;
    std::ranges::nth_element(ranked, late, {}, [&](wire::Timestamp lag) { return newest - lag; });
    lag_ = *late - wire::Timestamp{};
  }

  // By when nearly every frame has ended. None before any has.
  std::optional<Instant> end_of(wire::Timestamp capture, Instant now) const {
    return lags_.empty() ? std::nullopt : std::optional(wire::unwrap(capture + lag_, now));
  }

 private:
  static constexpr size_t kFramesKept = 100;
  static constexpr int kLaterOneIn = 50;

  std::vector<wire::Timestamp> lags_;  // as stamps, because they span two cars' clocks and may wrap
  Duration lag_{};
};

}  // namespace sidelink::car

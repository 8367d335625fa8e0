// The spans between a camera's latest frames, by one clock.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace sidelink::media {

// When a frame was captured, and what its distance from the one before says.
struct FrameTime {
  Instant capture;
  uint32_t skipped = 0;  // the most frames that may have been left out just before it
};

class FrameSpacing {
 public:
  void add(Duration span) {
    std::shift_right(spans_.begin(), spans_.end(), 1);
    spans_[0] = span;
    count_ = std::min(count_ + 1, spans_.size());
  }

  // The newest is 0. Those not yet known are zero.
  Duration operator[](size_t back) const { return spans_[back]; }

  Duration median() const { return shortest(count_ / 2); }

  // The longest span that recurs. Some cameras space their frames unevenly, as when they make 20 a second by
  // leaving out every third of 30.
  Duration usual_most() const { return count_ == 0 ? 0us : shortest(count_ - 1 - count_ / 6); }

  // How many frames would have fitted into a span that is longer than usual.
  uint32_t skipped_in(Duration span) const {
    if (count_ == 0 || span <= usual_most() * 7 / 5) return 0;
    const Duration interval = std::max<Duration>(shortest(count_ / 4), 1ms);
    return static_cast<uint32_t>(std::clamp<int64_t>((span - interval / 2) / interval, 1, UINT32_MAX));
  }

 private:
  Duration shortest(size_t rank) const {
    std::array sorted = spans_;
    std::nth_element(sorted.begin(), sorted.begin() + rank, sorted.begin() + count_);
    return sorted[rank];
  }

  std::array<Duration, 16> spans_{};
  size_t count_ = 0;
};

}  // namespace sidelink::media

// The count of exposures that a sensor writes into each picture. It is the best evidence of life, because an
// old buffer bears an old count. A driver's count of buffers is none: it goes on over a frozen picture.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace sidelink::media {

enum class Count : uint8_t { kNone, kNew, kOld };

class SensorCounter {
 public:
  // A count, which wraps after 8 to 32 bits, is new if it is beyond every one before it.
  Count judge(uint32_t count, int bits, Instant capture) {
    const uint64_t mask = (uint64_t{1} << bits) - 1;
    const auto ahead = static_cast<double>((count - newest_) & mask);
    const auto behind = static_cast<double>((newest_ - count) & mask);
    // The sensor counts on behind a frozen link. But once counts have gone back, a short one that seems to
    // have wrapped is taken for more of the same loop.
    const bool reachable = ahead <= kQueuedMax + kRateMax * to_seconds(capture - newest_at_);
    if (newest_at_ != kLongAgo && (!reachable || behind <= gone_back_)) {
      gone_back_ = std::max(gone_back_, behind);
      return Count::kOld;
    }
    newest_ = count;
    newest_at_ = capture;
    gone_back_ = 0;
    return Count::kNew;
  }

 private:
  static constexpr double kRateMax = 240;
  static constexpr double kQueuedMax = 4;

  uint32_t newest_ = 0;
  Instant newest_at_ = kLongAgo;
  double gone_back_ = 0;  // the furthest, since then
};

}  // namespace sidelink::media

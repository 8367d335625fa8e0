// Tells a backlog by the times at which its pictures are read: after a gap, they come too quickly.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace sidelink::gstreamer {

class Pace {
 public:
  // False for the picture that ends a gap, and for all after it until the usual pace is back. The more
  // pictures the gap still owes, the longer that pace must hold: they were lost, or else are still waiting.
  bool is_kept_by(int64_t stamp_ns) {
    const int64_t last_ns = std::exchange(last_ns_, stamp_ns);
    if (last_ns == 0) return false;
    const int64_t gap = stamp_ns - last_ns;
    const bool late = gap > usual_ns_ + kUnevenMaxNs;
    const bool hurried = gap < usual_ns_ * 3 / 4;
    behind_ = behind_ || late;
    slow_ = late ? slow_ + 1 : 0;
    if (slow_ >= kSteadyMax && gap < kSlowestNs) usual_ns_ = gap;  // The camera has slowed down.
    steady_ = late || hurried ? 0 : std::min(steady_ + 1, kSteadyMax);
    // A camera may change its rate, but a backlog lasts as long as the gap before it, and teaches nothing.
    owed_ns_ = behind_ ? std::clamp<int64_t>(owed_ns_ + gap - usual_ns_, 0, kOwedMaxNs) : 0;
    if (!hurried || owed_ns_ == 0)
      usual_ns_ += (std::clamp(gap, usual_ns_ / 2 + 1, 2 * usual_ns_) - usual_ns_) / 16;
    behind_ = behind_ && steady_ < std::min<int64_t>(1 + (owed_ns_ + usual_ns_ / 2) / usual_ns_, kSteadyMax);
    return !behind_;
  }

 private:
  static constexpr int64_t kUnevenMaxNs = 15'000'000;
  static constexpr int64_t kOwedMaxNs = 10'000'000'000;
  static constexpr int64_t kSlowestNs = 250'000'000;
  static constexpr int kSteadyMax = 8;

  int slow_ = 0;    // late pictures in a row
  int steady_ = 0;  // pictures in a row at the usual pace
  int64_t last_ns_ = 0;
  int64_t usual_ns_ = 33'333'333;
  int64_t owed_ns_ = 0;
  bool behind_ = true;
};

}  // namespace sidelink::gstreamer

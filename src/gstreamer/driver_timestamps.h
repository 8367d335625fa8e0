// After one odd timestamp, v4l2src ignores its driver's until it is restarted, and says nothing. It then
// dates each picture by when it read it, less the picture's duration. So that is the age that each one has.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>

namespace sidelink::gstreamer {

class DriverTimestamps {
 public:
  // Takes each picture as it leaves the source. A camera whose pictures always have that age is believed.
  bool are_given_up(int64_t age_ns, int64_t duration_ns) {
    const int64_t off_ns = std::abs(age_ns - duration_ns);
    if (unlike_ < kRun) unlike_ = off_ns > 4 * kErrorNs ? unlike_ + 1 : 0;
    alike_ = off_ns <= kErrorNs ? std::min(alike_ + 1, kRun) : 0;
    return unlike_ == kRun && alike_ == kRun;
  }

  // The last picture may have been the first of those.
  bool are_in_doubt() const { return unlike_ == kRun && alike_ > 0; }

 private:
  static constexpr int64_t kErrorNs = 300'000;
  static constexpr int kRun = 5;

  int unlike_ = 0;  // pictures in a row, until there has been a run of them
  int alike_ = 0;   // pictures in a row
};

}  // namespace sidelink::gstreamer

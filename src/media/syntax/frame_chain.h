// Notices frames that a camera left out after encoding them, which leaves no gap in RTP's numbers.
#pragma once

#include <utility>

#include "base/result.h"
#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"

namespace sidelink::media {

// A codec counts frames from 0 at each key frame, and the count repeats. So a count that seems unbroken still
// hides a whole cycle of missing frames, or a missing key frame. Only the time between two frames tells of
// those. `skipped` is the most frames that it has room for.
inline Result<> check_skipped(uint32_t count, uint32_t modulus, uint32_t skipped) {
  if (skipped < modulus && (count == 0 || count > skipped)) return {};
  return fail("the timestamps have a gap, in which the camera may have left out frames");
}

namespace h264 {

class FrameChain {
 public:
  // Takes each frame's first slice, with the count that it bears. Decoding may begin at a frame that `opens`.
  Result<> begin_frame(uint8_t header, const FrameCount& count, bool opens, uint32_t skipped) {
    const uint32_t expected =
        std::exchange(next_, (count.value + (is_reference(header) ? 1 : 0)) % count.modulus);
    current_ = count.value;
    if (opens) return {};
    if (count.value != expected) return fail("the camera left out a frame");
    return check_skipped(count.value, count.modulus, skipped);
  }

  // Takes each further slice.
  Result<> continue_frame(const FrameCount& count) const {
    if (count.value != current_) return fail("the camera left out part of a frame");
    return {};
  }

 private:
  uint32_t current_ = 0;
  uint32_t next_ = 0;
};

}  // namespace h264
}  // namespace sidelink::media

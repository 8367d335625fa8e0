// Keeps track of what VP8's three reference buffers hold, and picks for each frame the one to read and the
// one to overwrite. It knows nothing of pixels.
//
// A key frame is no larger than any other here, only blurrier. So whenever no buffer is known to be good at
// every receiver, the next frame is a key frame: doubt costs sharpness, and never a frame.
#pragma once

#include <array>
#include <optional>

#include "base/frame.h"

namespace sidelink::media {

struct ReferencePlan {
  std::optional<FrameNumber> reference;  // none: a key frame, which fills every buffer
  size_t buffer_read = 0;
  size_t buffer_written = 0;
};

class ReferencePlanner {
 public:
  static constexpr size_t kBuffers = 3;

  // Plans that frame, and counts it as encoded.
  ReferencePlan plan(FrameNumber number, const ReferenceState& receivers);

  // The same for a frame that must be a key frame. It replaces any plan already made for that frame.
  ReferencePlan plan_key(FrameNumber number);

  // Makes the next frame a key frame, and keeps what is known of the acknowledgements' lag.
  void forget_buffers() { key_.reset(); }

 private:
  void learn_lag(uint64_t decoded);
  std::optional<size_t> buffer_to_read(FrameNumber number, const ReferenceState& receivers) const;
  size_t buffer_to_write(FrameNumber number, size_t read) const;

  std::array<FrameNumber, kBuffers> held_{};
  std::optional<FrameNumber> key_;  // the newest key frame

  // How many frames are still unacknowledged at each encode when nothing is being lost. It is 0 unless the
  // round trip is longer than a frame.
  uint32_t lag_ = 0;
  uint32_t lag_seen_ = 0;
  int lag_repeats_ = 0;
};

}  // namespace sidelink::media

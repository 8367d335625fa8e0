// Where a sender's frames come from, when its driver keeps the frame clock.
#pragma once

#include "base/frame.h"
#include "base/result.h"

namespace sidelink::media {

// How often an encoder that is not ours is asked for a key frame. Its key frames are several times the usual
// size.
inline constexpr Duration kKeyRequestGap = 100ms;

class FrameSource {
 public:
  virtual ~FrameSource() = default;
  virtual SourceInfo info() const = 0;

  // The frame captured at that instant. Numbers go up by one with each call, from one stream to the next too.
  virtual Result<SourceFrame> next(Instant capture, const ReferenceState& receivers) = 0;
};

}  // namespace sidelink::media

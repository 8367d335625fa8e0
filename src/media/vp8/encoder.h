// Encodes a whole picture as one VP8 frame. It keeps nothing from one frame to the next.
#pragma once

#include "media/vp8/frame_writer.h"
#include "media/vp8/macroblock_coder.h"

namespace sidelink::media::vp8 {

class alignas(kThreadsApart) Encoder {
 public:
  // `reference` has the source's size, or is null for a key frame. The bytes are valid until the next call.
  Result<ByteView> encode(const Image& source, const Image* reference, int step);

  // The pixels that a decoder gets from the last frame.
  const Canvas& canvas() const { return canvas_; }

 private:
  Canvas canvas_;
  FrameWriter writer_;
};

}  // namespace sidelink::media::vp8

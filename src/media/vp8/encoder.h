// Encodes any window of any picture as one VP8 frame. It keeps nothing from one frame to the next, so a frame
// can be predicted from any picture, and needs no frame but that.
#pragma once

#include "media/vp8/frame_writer.h"
#include "media/vp8/macroblock_coder.h"

namespace sidelink::media::vp8 {

class alignas(kThreadsApart) Encoder {
 public:
  // `reference` has the source's size, or is null for a key frame. The bytes are valid until the next call.
  Result<ByteView> encode(const Image& source, const Image* reference, const Tuning& tuning);

  // The pixels that a decoder gets from the last frame. This takes time, which the bytes need not wait for.
  const Canvas& reconstruct();

 private:
  Canvas canvas_;
  int filter_owed_ = 0;
  FrameWriter writer_;
};

}  // namespace sidelink::media::vp8

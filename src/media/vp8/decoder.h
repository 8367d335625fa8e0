// Reads the frames that encoder.h writes. It keeps nothing from one to the next, and refuses the parts of VP8
// that we do not use. Any bytes are safe to give it.
#pragma once

#include "media/vp8/canvas.h"

namespace sidelink::media::vp8 {

inline bool is_key_frame(ByteView frame) { return !frame.empty() && (frame[0] & 1) == 0; }

class alignas(kThreadsApart) Decoder {
 public:
  // `reference` has that size, and may be null for a key frame.
  Result<> decode(ByteView frame, PictureSize size, const Image* reference);

  const Canvas& canvas() const { return canvas_; }

 private:
  Canvas canvas_;
};

}  // namespace sidelink::media::vp8

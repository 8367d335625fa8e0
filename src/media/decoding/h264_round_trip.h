// Decodes H.264 that would otherwise be passed through, so that it can be dimmed, and encodes it again for
// the player. Like PlainVp8Encoder's, its frames stay inside the car, so it spends bytes to save time.
#pragma once

#include "media/decoding/slice_decoder.h"

class ISVCEncoder;

namespace sidelink::media {

class H264RoundTrip {
 public:
  struct Frame {
    Bytes bytes;
    bool key = false;  // otherwise it needs the frame before it
  };

  // It starts at an IDR frame of a form that suits OpenH264. The picture is valid until the next call.
  Result<const Picture*> decode(ByteView frame);
  Result<Frame> encode(const Picture& picture, bool key_wanted);

 private:
  Result<> decode_unit(ByteView unit);
  Result<> start_encoder(PictureSize size);

  Bytes sps_;
  std::unique_ptr<SliceDecoder> decoder_;
  std::shared_ptr<ISVCEncoder> encoder_;
  PictureSize size_;
};

}  // namespace sidelink::media

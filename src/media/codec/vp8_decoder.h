// Decodes any VP8 with libvpx. It is for a car's own encoder, whose frames come in order but with gaps.
#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// Nothing if it is not a key frame.
std::optional<PictureSize> key_frame_size(ByteView vp8);

class Vp8Decoder {
 public:
  Vp8Decoder();
  ~Vp8Decoder();
  Vp8Decoder(Vp8Decoder&&) noexcept;
  Vp8Decoder& operator=(Vp8Decoder&&) noexcept;

  // Give it every frame that the transport hands over, late ones too. The picture is valid until the next
  // call.
  Result<const Picture*> decode(ByteView frame);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace sidelink::media

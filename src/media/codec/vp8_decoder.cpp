#include "media/codec/vp8_decoder.h"

#include "media/codec/layout.h"
#include "media/codec/vp8_codec.h"

namespace sidelink::media {

struct Vp8Decoder::State {
  std::optional<Vp8Decompressor> decompressor;
  Picture picture;
};

Vp8Decoder::Vp8Decoder() : state_(std::make_unique<State>()) {}
Vp8Decoder::~Vp8Decoder() = default;
Vp8Decoder::Vp8Decoder(Vp8Decoder&&) noexcept = default;
Vp8Decoder& Vp8Decoder::operator=(Vp8Decoder&&) noexcept = default;

Result<const Picture*> Vp8Decoder::decode(ByteView frame) {
  auto& [decompressor, picture] = *state_;
  if (const std::optional<PictureSize> size = key_frame_size(frame); size && *size != picture.size()) {
    if (Result<> usable = check_size(*size); !usable) return fail(usable.error());
    decompressor.emplace(*size);
    picture = Picture(*size);
  }
  if (!decompressor) return fail("a VP8 frame came before any key frame");
  if (Result<> done = decompressor->decompress(frame, picture, whole_of(picture.size())); !done)
    return fail(done.error());
  return &picture;
}

}  // namespace sidelink::media

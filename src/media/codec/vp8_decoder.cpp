#include "media/codec/vp8_decoder.h"

#include <libyuv/scale.h>
#include <vpx/vp8dx.h>
#include <vpx/vpx_decoder.h>

#include "media/codec/vp8_reduction.h"

namespace sidelink::media {

struct Vp8Decoder::State {
  vpx_codec_ctx_t codec{};
  Picture picture;  // of the camera's size, which the last key frame gave

  State() { SIDELINK_ASSERT(vpx_codec_dec_init(&codec, vpx_codec_vp8_dx(), nullptr, 0) == VPX_CODEC_OK); }
  ~State() { vpx_codec_destroy(&codec); }
  State(const State&) = delete;
  State& operator=(const State&) = delete;
};

Vp8Decoder::Vp8Decoder() : state_(std::make_unique<State>()) {}
Vp8Decoder::~Vp8Decoder() = default;
Vp8Decoder::Vp8Decoder(Vp8Decoder&&) noexcept = default;
Vp8Decoder& Vp8Decoder::operator=(Vp8Decoder&&) noexcept = default;

Result<const Picture*> Vp8Decoder::decode(ByteView frame) {
  // libvpx takes a frame shorter than its tag for a dropped one, and would give the previous picture again.
  constexpr size_t kTagBytes = 3;
  if (frame.size() < kTagBytes) return fail("a VP8 frame of {} bytes is too short", frame.size());
  vpx_codec_stream_info_t key{.sz = sizeof key};
  if (vpx_codec_peek_stream_info(vpx_codec_vp8_dx(), frame.data(), frame.size(), &key) == VPX_CODEC_OK) {
    const PictureSize coded{static_cast<int>(key.w), static_cast<int>(key.h)};
    if (Result<> usable = check_size(coded); !usable) return fail(usable.error());
    const PictureSize full = find_full_size(frame, coded).value_or(coded);
    if (state_->picture.size() != full) state_->picture = Picture(full);
  }

  vpx_codec_ctx_t* codec = &state_->codec;
  if (vpx_codec_decode(codec, frame.data(), frame.size(), nullptr, 0) != VPX_CODEC_OK)
    return fail("cannot decode a VP8 frame: {}", vpx_codec_error(codec));
  vpx_codec_iter_t position = nullptr;
  const vpx_image_t* image = vpx_codec_get_frame(codec, &position);
  if (image == nullptr) return fail("a VP8 frame held no picture");

  Picture& picture = state_->picture;
  // It copies if the sizes are the same.
  if (libyuv::I420Scale(image->planes[0], image->stride[0], image->planes[1], image->stride[1],
                        image->planes[2], image->stride[2], static_cast<int>(image->d_w),
                        static_cast<int>(image->d_h), picture.row(0, 0), picture.width(0), picture.row(1, 0),
                        picture.width(1), picture.row(2, 0), picture.width(2), picture.width(),
                        picture.height(), libyuv::kFilterBilinear) != 0)
    return fail("a VP8 frame came before any key frame");
  return &picture;
}

}  // namespace sidelink::media

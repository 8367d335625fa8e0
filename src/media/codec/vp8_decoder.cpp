#include "media/codec/vp8_decoder.h"

#include <libyuv/planar_functions.h>
#include <vpx/vp8dx.h>
#include <vpx/vpx_decoder.h>

namespace sidelink::media {
namespace {

constexpr size_t kTagBytes = 3;

bool is_key_frame(ByteView frame) { return !frame.empty() && (frame[0] & 1) == 0; }

}  // namespace

std::optional<PictureSize> key_frame_size(ByteView vp8) {
  vpx_codec_stream_info_t info{.sz = sizeof info};
  if (vp8.empty() ||
      vpx_codec_peek_stream_info(vpx_codec_vp8_dx(), vp8.data(), vp8.size(), &info) != VPX_CODEC_OK)
    return std::nullopt;
  return PictureSize{static_cast<int>(info.w), static_cast<int>(info.h)};
}

// For frames of one size.
struct Vp8Decoder::State {
  explicit State(PictureSize size) : picture(size) {
    SIDELINK_ASSERT(vpx_codec_dec_init(&codec, vpx_codec_vp8_dx(), nullptr, 0) == VPX_CODEC_OK);
  }
  ~State() { vpx_codec_destroy(&codec); }
  State(const State&) = delete;
  State& operator=(const State&) = delete;

  vpx_codec_ctx_t codec{};
  Picture picture;
};

Vp8Decoder::Vp8Decoder() = default;
Vp8Decoder::~Vp8Decoder() = default;
Vp8Decoder::Vp8Decoder(Vp8Decoder&&) noexcept = default;
Vp8Decoder& Vp8Decoder::operator=(Vp8Decoder&&) noexcept = default;

Result<const Picture*> Vp8Decoder::decode(ByteView frame) {
  // libvpx takes a frame shorter than its tag for a dropped one, and would give the previous picture again.
  if (frame.size() < kTagBytes) return fail("a VP8 frame of {} bytes is too short", frame.size());
  if (is_key_frame(frame)) {
    const std::optional<PictureSize> size = key_frame_size(frame);
    if (!size) return fail("a VP8 key frame has a wrong header");
    if (Result<> usable = check_size(*size); !usable) return fail(usable.error());
    if (!state_ || state_->picture.size() != *size) state_ = std::make_unique<State>(*size);
  }
  if (!state_) return fail("a VP8 frame came before any key frame");
  auto& [codec, picture] = *state_;
  if (vpx_codec_decode(&codec, frame.data(), frame.size(), nullptr, 0) != VPX_CODEC_OK)
    return fail("cannot decode a VP8 frame: {}", vpx_codec_error(&codec));
  vpx_codec_iter_t position = nullptr;
  const vpx_image_t* image = vpx_codec_get_frame(&codec, &position);
  if (image == nullptr) return fail("a VP8 frame held no picture");
  for (int plane = 0; plane < Picture::kPlanes; ++plane)
    libyuv::CopyPlane(image->planes[plane], image->stride[plane], picture.row(plane, 0), picture.width(plane),
                      picture.width(plane), picture.height(plane));
  return &picture;
}

}  // namespace sidelink::media

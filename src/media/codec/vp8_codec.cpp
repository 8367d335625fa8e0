#include "media/codec/vp8_codec.h"

#include <vpx/vp8cx.h>
#include <vpx/vp8dx.h>

#include "media/codec/layout.h"
#include "media/codec/quantiser.h"
#include "media/codec/vp8_image.h"

namespace sidelink::media {
namespace {

constexpr size_t kTagBytes = 3;

// Its simpler filters are quicker than those of profile 0, and at our speeds they are sharper too.
constexpr unsigned kProfile = 1;

// A macroblock is copied from the reference without any transform if its squared error is under this share of
// the squared step. Next to nothing of such a block would have outlasted the quantiser.
constexpr double kSkippedErrorShare = 0.5;
// At fine steps more is let go, up to about three grey levels in each pixel, since that is mostly the
// sensor's noise.
constexpr double kNoiseErrorShare = 2.5;
constexpr double kNoiseErrorMax = 2500;

// libvpx holds a block's colour to half of this, apart from its brightness.
unsigned skipped_error(Vp8Tuning tuning) {
  const int squared_step = kSteps.at(tuning.quantiser) * kSteps.at(tuning.quantiser);
  const double noise = tuning.skips_noise ? std::min(kNoiseErrorShare * squared_step, kNoiseErrorMax) : 0;
  return static_cast<unsigned>(std::max(kSkippedErrorShare * squared_step, noise));
}

// Probabilities carried from frame to frame would be a hidden reference to the previous one.
constexpr vpx_enc_frame_flags_t kKeyFlags = VP8_EFLAG_NO_UPD_ENTROPY | VPX_EFLAG_FORCE_KF;
constexpr vpx_enc_frame_flags_t kInterFlags = VP8_EFLAG_NO_UPD_ENTROPY | VP8_EFLAG_NO_REF_GF |
                                              VP8_EFLAG_NO_REF_ARF | VP8_EFLAG_NO_UPD_GF |
                                              VP8_EFLAG_NO_UPD_ARF;

// VP8 learns the size only from a key frame, so a decoder whose first tile is predicted is given this one
// first. Zeros after the size are a valid flat picture that changes no probability (RFC 6386, section 9).
Bytes blank_key_frame(PictureSize size) {
  const uint32_t partition = 64 + 2 * blocks_in(size.width) * blocks_in(size.height);
  constexpr uint32_t kShown = 0x10;
  constexpr uint32_t kStartCode = 0x2a019d;
  Bytes frame;
  const auto put = [&](uint32_t value, int bytes) {
    for (int i = 0; i < bytes; ++i) frame.push_back(static_cast<uint8_t>(value >> (8 * i)));
  };
  put(partition << 5 | kShown | kProfile << 1, kTagBytes);
  put(kStartCode, 3);
  put(size.width, 2);
  put(size.height, 2);
  frame.resize(frame.size() + 2 * partition);
  return frame;
}

}  // namespace

Vp8Compressor::Vp8Compressor(PictureSize size, int threads) : size_(size) {
  SIDELINK_ASSERT(vpx_codec_enc_config_default(vpx_codec_vp8_cx(), &config_, 0) == VPX_CODEC_OK);
  config_.g_profile = kProfile;
  config_.g_w = size.width;
  config_.g_h = size.height;
  config_.g_timebase = {1, 30};
  config_.g_threads = threads;
  config_.g_lag_in_frames = 0;
  config_.kf_mode = VPX_KF_DISABLED;
  // Started in its error-resilient or constant-rate mode, libvpx refreshes some blocks in turn, and the map
  // of those can cost more than a packet.
  config_.g_error_resilient = 0;
  config_.rc_end_usage = VPX_VBR;
  config_.rc_target_bitrate = 100'000;  // so high that libvpx never drops detail beyond the quantiser
  config_.rc_dropframe_thresh = 0;
  config_.rc_resize_allowed = 0;
  SIDELINK_ASSERT(vpx_codec_enc_init(&codec_, vpx_codec_vp8_cx(), &config_, 0) == VPX_CODEC_OK);
  // This only stops it from looking for faces, and from favouring blocks that stand still.
  SIDELINK_ASSERT(vpx_codec_control(&codec_, VP8E_SET_SCREEN_CONTENT_MODE, 1) == VPX_CODEC_OK);
  // A frame must not depend on the loop filter's settings in earlier frames, which may be lost. Switched on
  // this late, the error-resilient mode makes each frame repeat them, and does nothing else.
  config_.g_error_resilient = VPX_ERROR_RESILIENT_DEFAULT;
}

Vp8Compressor::~Vp8Compressor() { vpx_codec_destroy(&codec_); }

Result<> Vp8Compressor::predict_from(const Picture& reference, Window window) {
  vpx_ref_frame_t frame = reference_of(reference, window, padded_);
  // libvpx's first frame is always a key frame, so one is made and thrown away. One repeated row is quickest.
  if (count_ == 0) {
    vpx_image_t stripes = image_of(reference, window);
    std::ranges::fill(stripes.stride, 0);
    if (auto made = compress(stripes, {.quantiser = 20, .key = true}); !made) return fail(made.error());
  }
  SIDELINK_ASSERT(vpx_codec_control(&codec_, VP8_SET_REFERENCE, &frame) == VPX_CODEC_OK);
  return {};
}

Result<ByteView> Vp8Compressor::compress(const Picture& picture, Window window, Vp8Tuning tuning) {
  return compress(image_of(picture, window), tuning);
}

Result<ByteView> Vp8Compressor::compress(const vpx_image_t& image, Vp8Tuning tuning) {
  config_.rc_min_quantizer = config_.rc_max_quantizer = tuning.quantiser;
  // A positive speed would be a limit within which libvpx adapts to the wall clock. A negative one is exact.
  if (vpx_codec_enc_config_set(&codec_, &config_) != VPX_CODEC_OK ||
      vpx_codec_control(&codec_, VP8E_SET_CPUUSED, -tuning.speed) != VPX_CODEC_OK ||
      vpx_codec_control(&codec_, VP8E_SET_STATIC_THRESHOLD, skipped_error(tuning)) != VPX_CODEC_OK ||
      vpx_codec_encode(&codec_, &image, count_++, 1, tuning.key ? kKeyFlags : kInterFlags, VPX_DL_REALTIME) !=
          VPX_CODEC_OK)
    return fail("the VP8 encoder failed: {}", vpx_codec_error(&codec_));
  vpx_codec_iter_t position = nullptr;
  const vpx_codec_cx_pkt_t* packet = vpx_codec_get_cx_data(&codec_, &position);
  if (packet == nullptr || packet->kind != VPX_CODEC_CX_FRAME_PKT)
    return fail("the VP8 encoder gave no frame");
  return ByteView(static_cast<const uint8_t*>(packet->data.frame.buf), packet->data.frame.sz);
}

void Vp8Compressor::reconstruct(Picture& picture, Window window) {
  const vpx_image_t* image = vpx_codec_get_preview_frame(&codec_);
  SIDELINK_ASSERT(image != nullptr);
  copy_image(*image, picture, window);
}

std::optional<PictureSize> key_frame_size(ByteView vp8) {
  vpx_codec_stream_info_t info{.sz = sizeof info};
  if (vp8.empty() ||
      vpx_codec_peek_stream_info(vpx_codec_vp8_dx(), vp8.data(), vp8.size(), &info) != VPX_CODEC_OK)
    return std::nullopt;
  return PictureSize{static_cast<int>(info.w), static_cast<int>(info.h)};
}

Vp8Decompressor::Vp8Decompressor(PictureSize size) : size_(size) {
  SIDELINK_ASSERT(vpx_codec_dec_init(&codec_, vpx_codec_vp8_dx(), nullptr, 0) == VPX_CODEC_OK);
}

Vp8Decompressor::~Vp8Decompressor() { vpx_codec_destroy(&codec_); }

Result<> Vp8Decompressor::predict_from(const Picture& reference, Window window) {
  if (!started_)
    if (auto blank = decode(blank_key_frame(size_)); !blank) return fail(blank.error());
  vpx_ref_frame_t frame = reference_of(reference, window, padded_);
  SIDELINK_ASSERT(vpx_codec_control(&codec_, VP8_SET_REFERENCE, &frame) == VPX_CODEC_OK);
  return {};
}

Result<> Vp8Decompressor::decompress(ByteView vp8, Picture& picture, Window window) {
  // libvpx takes a frame shorter than its tag for a dropped one, and would give the previous picture again.
  if (vp8.size() < kTagBytes) return fail("a VP8 frame of {} bytes is too short", vp8.size());
  if (const bool key = (vp8[0] & 1) == 0; key && key_frame_size(vp8) != size_)
    return fail("a VP8 key frame is not of {}x{}", size_.width, size_.height);
  return decode(vp8).map([&](const vpx_image_t* image) { copy_image(*image, picture, window); });
}

Result<const vpx_image_t*> Vp8Decompressor::decode(ByteView vp8) {
  started_ = false;
  if (vpx_codec_decode(&codec_, vp8.data(), vp8.size(), nullptr, 0) != VPX_CODEC_OK)
    return fail("cannot decode a VP8 frame: {}", vpx_codec_error(&codec_));
  vpx_codec_iter_t position = nullptr;
  const vpx_image_t* image = vpx_codec_get_frame(&codec_, &position);
  if (image == nullptr) return fail("a VP8 frame held no picture");
  started_ = true;
  return image;
}

}  // namespace sidelink::media

#include "media/codec/vp8_compressor.h"

#include <vpx/vp8cx.h>

namespace sidelink::media {
namespace {

constexpr int kMiddleBonusPercent = 40;  // off the quantiser, which about halves the step

constexpr std::array<vpx_enc_frame_flags_t, ReferencePlanner::kBuffers> kDoNotRead{
    VP8_EFLAG_NO_REF_LAST, VP8_EFLAG_NO_REF_GF, VP8_EFLAG_NO_REF_ARF};
constexpr std::array<vpx_enc_frame_flags_t, ReferencePlanner::kBuffers> kDoNotWrite{
    VP8_EFLAG_NO_UPD_LAST, VP8_EFLAG_NO_UPD_GF, VP8_EFLAG_NO_UPD_ARF};

vpx_enc_frame_flags_t flags_for(const ReferencePlan& plan) {
  // Probabilities carried from frame to frame would be a hidden reference to the previous one.
  vpx_enc_frame_flags_t flags = VP8_EFLAG_NO_UPD_ENTROPY;
  if (!plan.reference) return flags | VPX_EFLAG_FORCE_KF;
  for (size_t i = 0; i < ReferencePlanner::kBuffers; ++i) {
    if (i != plan.buffer_read) flags |= kDoNotRead[i];
    if (i != plan.buffer_written) flags |= kDoNotWrite[i];
  }
  return flags;
}

vpx_codec_enc_cfg_t configuration(PictureSize size) {
  vpx_codec_enc_cfg_t config{};
  SIDELINK_ASSERT(vpx_codec_enc_config_default(vpx_codec_vp8_cx(), &config, 0) == VPX_CODEC_OK);
  config.g_w = size.width;
  config.g_h = size.height;
  config.g_timebase = {1, 30};
  config.g_threads = 1;  // libvpx's threads spin while they wait, which stalls on a shared core
  config.g_lag_in_frames = 0;
  config.kf_mode = VPX_KF_DISABLED;
  // Started in its error-resilient or constant-rate mode, libvpx refreshes some blocks in turn, and the map
  // of those can cost more than a packet.
  config.g_error_resilient = 0;
  config.rc_end_usage = VPX_VBR;
  config.rc_target_bitrate = 100'000;  // so high that libvpx never drops detail beyond the quantiser
  config.rc_dropframe_thresh = 0;
  config.rc_resize_allowed = 0;
  return config;
}

unsigned blocks_in(unsigned pixels) { return (pixels + 15) / 16; }

// The middle third of the width, from a little above the centre to where the road is near.
Bytes map_of_middle(PictureSize size) {
  Bytes map;
  for (int y = 8; y - 8 < size.height; y += 16)
    for (int x = 8; x - 8 < size.width; x += 16)
      map.push_back(x > 0.33 * size.width && x < 0.67 * size.width && y > 0.42 * size.height &&
                    y < 0.68 * size.height);
  return map;
}

}  // namespace

Result<std::unique_ptr<Vp8Compressor>> Vp8Compressor::create(PictureSize size, int speed) {
  std::unique_ptr<Vp8Compressor> made(new Vp8Compressor);
  made->config_ = configuration(size);
  made->middle_ = map_of_middle(size);
  // A positive speed would be a limit within which libvpx adapts to the wall clock. A negative one is exact.
  if (vpx_codec_enc_init(&made->codec_, vpx_codec_vp8_cx(), &made->config_, 0) != VPX_CODEC_OK ||
      vpx_codec_control(&made->codec_, VP8E_SET_CPUUSED, -speed) != VPX_CODEC_OK)
    return fail("cannot start the VP8 encoder: {}", vpx_codec_error(&made->codec_));
  // From here on that mode only stops it from overwriting a buffer unasked.
  made->config_.g_error_resilient = VPX_ERROR_RESILIENT_DEFAULT;
  return made;
}

Vp8Compressor::~Vp8Compressor() { vpx_codec_destroy(&codec_); }

// It is set for every frame, so that each carries the map, and none depends on one that may have been lost.
vpx_codec_err_t Vp8Compressor::sharpen_middle(int quantisers) {
  vpx_roi_map_t regions{.roi_map = middle_.data(),
                        .rows = blocks_in(config_.g_h),
                        .cols = blocks_in(config_.g_w),
                        .delta_q = {0, -quantisers}};
  return vpx_codec_control(&codec_, VP8E_SET_ROI_MAP, &regions);
}

Result<Bytes> Vp8Compressor::compress(const Picture& picture, const ReferencePlan& plan, int quantiser,
                                      bool favour_middle) {
  config_.rc_min_quantizer = config_.rc_max_quantizer = quantiser;
  vpx_image_t image{};
  vpx_img_wrap(&image, VPX_IMG_FMT_I420, picture.width(), picture.height(), 1,
               const_cast<uint8_t*>(picture.row(0, 0)));
  if (vpx_codec_enc_config_set(&codec_, &config_) != VPX_CODEC_OK ||
      sharpen_middle(favour_middle ? quantiser * kMiddleBonusPercent / 100 : 0) != VPX_CODEC_OK ||
      vpx_codec_encode(&codec_, &image, count_++, 1, flags_for(plan), VPX_DL_REALTIME) != VPX_CODEC_OK)
    return fail("the VP8 encoder failed: {}", vpx_codec_error(&codec_));
  vpx_codec_iter_t position = nullptr;
  const vpx_codec_cx_pkt_t* packet = vpx_codec_get_cx_data(&codec_, &position);
  if (packet == nullptr || packet->kind != VPX_CODEC_CX_FRAME_PKT)
    return fail("the VP8 encoder gave no frame");
  const auto& frame = packet->data.frame;
  SIDELINK_ASSERT(((frame.flags & VPX_FRAME_IS_KEY) != 0) == !plan.reference);
  const auto* first = static_cast<const uint8_t*>(frame.buf);
  return Bytes(first, first + frame.sz);
}

}  // namespace sidelink::media

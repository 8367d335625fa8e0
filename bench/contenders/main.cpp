// VP8, VP9 and AV1 at frames of one packet, at full and at lower resolution. Each gets the best quantiser
// that fits, by search, after ten frames at 4 Mbps. Only one frame in AGE becomes the reference, as in a
// burst. Usage: contenders CLIP.yuv AGE BYTES, where the clip is I420 at 1280 by 720.
#include <aom/aom_decoder.h>
#include <aom/aomcx.h>
#include <aom/aomdx.h>
#include <fmt/core.h>
#include <libyuv.h>
#include <vpx/vp8cx.h>
#include <vpx/vp8dx.h>
#include <vpx/vpx_decoder.h>

#include <cmath>
#include <ctime>
#include <fstream>

#include "media/picture.h"

namespace sidelink::media {
namespace {

double cpu_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

template <typename Image>
Picture enlarged(const Image& in) {
  Picture out({1280, 720});
  libyuv::I420Scale(in.planes[0], in.stride[0], in.planes[1], in.stride[1], in.planes[2], in.stride[2],
                    in.d_w, in.d_h, out.row(0, 0), 1280, out.row(1, 0), 640, out.row(2, 0), 640, 1280, 720,
                    libyuv::kFilterBilinear);
  return out;
}

Picture shrunk(const Picture& in, PictureSize size) {
  Picture out(size);
  libyuv::I420Scale(in.row(0, 0), 1280, in.row(1, 0), 640, in.row(2, 0), 640, 1280, 720, out.row(0, 0),
                    size.width, out.row(1, 0), size.width / 2, out.row(2, 0), size.width / 2, size.width,
                    size.height, libyuv::kFilterBox);
  return out;
}

struct Contender {
  virtual ~Contender() = default;
  virtual Bytes encode(Picture& picture, unsigned quantiser, bool key, bool kept) = 0;
  virtual Picture decode(const Bytes& frame) = 0;
  int64_t count = 0;
};

struct Vpx final : Contender {
  vpx_codec_ctx_t encoder{}, decoder{};
  vpx_codec_enc_cfg_t config{};

  Vpx(bool nine, int speed) {
    auto* kind = nine ? vpx_codec_vp9_cx() : vpx_codec_vp8_cx();
    vpx_codec_enc_config_default(kind, &config, 0);
    config.g_w = 1280, config.g_h = 720, config.g_timebase = {1, 30}, config.g_lag_in_frames = 0;
    config.g_error_resilient = 1, config.kf_mode = VPX_KF_DISABLED, config.rc_end_usage = VPX_CBR;
    config.rc_dropframe_thresh = 0, config.rc_target_bitrate = 4000, config.g_threads = 1;
    // Either of those would switch on VP8's cyclic refresh, whose map costs more than a packet.
    if (!nine) config.g_error_resilient = 0, config.rc_end_usage = VPX_VBR;
    vpx_codec_enc_init(&encoder, kind, &config, 0);
    vpx_codec_control(&encoder, VP8E_SET_CPUUSED, nine ? speed : -speed);
    vpx_codec_dec_init(&decoder, nine ? vpx_codec_vp9_dx() : vpx_codec_vp8_dx(), nullptr, 0);
  }

  Bytes encode(Picture& picture, unsigned quantiser, bool key, bool kept) override {
    config.g_w = picture.width(), config.g_h = picture.height();
    config.rc_min_quantizer = config.rc_max_quantizer = quantiser;
    SIDELINK_ASSERT(vpx_codec_enc_config_set(&encoder, &config) == 0);
    vpx_image_t image{};
    vpx_img_wrap(&image, VPX_IMG_FMT_I420, picture.width(), picture.height(), 1, picture.row(0, 0));
    const long flags = key ? VPX_EFLAG_FORCE_KF
                           : VP8_EFLAG_NO_REF_GF | VP8_EFLAG_NO_REF_ARF | VP8_EFLAG_NO_UPD_GF |
                                 VP8_EFLAG_NO_UPD_ARF | (kept ? 0 : VP8_EFLAG_NO_UPD_LAST);
    SIDELINK_ASSERT(vpx_codec_encode(&encoder, &image, count++, 1, flags | VP8_EFLAG_NO_UPD_ENTROPY,
                                     VPX_DL_REALTIME) == 0);
    vpx_codec_iter_t position = nullptr;
    const auto& frame = vpx_codec_get_cx_data(&encoder, &position)->data.frame;
    return {static_cast<uint8_t*>(frame.buf), static_cast<uint8_t*>(frame.buf) + frame.sz};
  }

  Picture decode(const Bytes& frame) override {
    SIDELINK_ASSERT(vpx_codec_decode(&decoder, frame.data(), frame.size(), nullptr, 0) == 0);
    vpx_codec_iter_t position = nullptr;
    return enlarged(*vpx_codec_get_frame(&decoder, &position));
  }
};

struct Av1 final : Contender {
  aom_codec_ctx_t encoder{}, decoder{};
  aom_codec_enc_cfg_t config{};

  explicit Av1(int speed) {
    aom_codec_enc_config_default(aom_codec_av1_cx(), &config, AOM_USAGE_REALTIME);
    config.g_w = 1280, config.g_h = 720, config.g_timebase = {1, 30}, config.g_lag_in_frames = 0;
    config.kf_mode = AOM_KF_DISABLED, config.rc_end_usage = AOM_CBR;
    config.rc_dropframe_thresh = 0, config.rc_target_bitrate = 4000, config.g_threads = 1;
    aom_codec_enc_init(&encoder, aom_codec_av1_cx(), &config, 0);
    aom_codec_control(&encoder, AOME_SET_CPUUSED, speed);
    aom_codec_control(&encoder, AV1E_SET_ENABLE_ORDER_HINT, 0);
    aom_svc_params_t layers{.number_spatial_layers = 1,
                            .number_temporal_layers = 1,
                            .max_quantizers = {63},
                            .scaling_factor_num = {1},
                            .scaling_factor_den = {1},
                            .layer_target_bitrate = {4000},
                            .framerate_factor = {1}};
    aom_codec_control(&encoder, AV1E_SET_SVC_PARAMS, &layers);
    aom_codec_dec_init(&decoder, aom_codec_av1_dx(), nullptr, 0);
  }

  Bytes encode(Picture& picture, unsigned quantiser, bool key, bool kept) override {
    config.g_w = picture.width(), config.g_h = picture.height();
    config.rc_min_quantizer = config.rc_max_quantizer = quantiser;
    SIDELINK_ASSERT(aom_codec_enc_config_set(&encoder, &config) == 0);
    aom_svc_ref_frame_config_t references{.reference = {1}, .refresh = {kept ? 1 : 0}};
    aom_codec_control(&encoder, AV1E_SET_SVC_REF_FRAME_CONFIG, &references);
    aom_image_t image{};
    aom_img_wrap(&image, AOM_IMG_FMT_I420, picture.width(), picture.height(), 1, picture.row(0, 0));
    SIDELINK_ASSERT(aom_codec_encode(&encoder, &image, count++, 1,
                                     key ? AOM_EFLAG_FORCE_KF : AOM_EFLAG_SET_PRIMARY_REF_NONE) == 0);
    aom_codec_iter_t position = nullptr;
    const auto& frame = aom_codec_get_cx_data(&encoder, &position)->data.frame;
    return {static_cast<uint8_t*>(frame.buf), static_cast<uint8_t*>(frame.buf) + frame.sz};
  }

  Picture decode(const Bytes& frame) override {
    SIDELINK_ASSERT(aom_codec_decode(&decoder, frame.data(), frame.size(), nullptr) == 0);
    aom_codec_iter_t position = nullptr;
    return enlarged(*aom_codec_get_frame(&decoder, &position));
  }
};

double psnr_db(const Picture& a, const Picture& b) {
  return libyuv::SumSquareErrorToPsnr(
      libyuv::ComputeSumSquareError(a.row(0, 0), b.row(0, 0), static_cast<int>(a.bytes().size())),
      a.bytes().size());
}

// Frames 0 to 9 are of the full size, and 10 to 33 small. `scaled` is for a codec that can scale a reference.
void measure(std::string_view name, Contender&& codec, PictureSize small, bool scaled, const char* clip,
             int age, size_t bytes) {
  std::ifstream file(clip, std::ios::binary);
  Picture picture({1280, 720});
  file.seekg(static_cast<std::streamoff>(60 * picture.bytes().size()));
  std::array<double, 2> encode_ms{}, decode_ms{}, sharpness{}, size{};
  int fitted = 0;
  for (int n = 0; n < 34; ++n) {
    file.read(reinterpret_cast<char*>(picture.row(0, 0)),
              static_cast<std::streamsize>(picture.bytes().size()));
    const bool is_small = n >= 10;
    const bool key = n == 0 || (is_small && small.width != 1280 && !scaled && n < 10 + age);
    Picture input = is_small ? shrunk(picture, small) : picture;
    unsigned low = 0, high = 63;
    while (low < high) {
      const unsigned middle = (low + high) / 2;
      if (codec.encode(input, middle, key, false).size() <= (is_small ? bytes : 16'667))
        high = middle;
      else
        low = middle + 1;
    }
    const double began = cpu_ms();
    const Bytes frame = codec.encode(input, low, key, !is_small || (n - 9) % age == 0);
    const double encoded = cpu_ms();
    const Picture shown = codec.decode(frame);
    if (n == 0) continue;
    const double weight = is_small ? 1.0 / 24 : 1.0 / 9;
    decode_ms[is_small] += (cpu_ms() - encoded) * weight;
    encode_ms[is_small] += (encoded - began) * weight;
    sharpness[is_small] += psnr_db(picture, shown) * weight;
    size[is_small] += static_cast<double>(frame.size()) * weight;
    fitted += is_small && static_cast<double>(frame.size()) <= static_cast<double>(bytes) * 1.05;
  }
  fmt::print(
      "| {} | {} | {:.1f} dB, {:.1f} + {:.1f} ms | {:.1f} dB, {:.1f} + {:.1f} ms | {:.0f} B, {} of 24 fit "
      "|\n",
      name, small.width, sharpness[0], encode_ms[0], decode_ms[0], sharpness[1], encode_ms[1], decode_ms[1],
      size[1], fitted);
  std::fflush(stdout);
}

}  // namespace
}  // namespace sidelink::media

int main(int count, char** words) {
  using namespace sidelink::media;
  if (count != 4) return 2;
  const int age = std::atoi(words[2]);
  const size_t bytes = std::atoi(words[3]);
  for (const PictureSize size : {PictureSize{1280, 720}, {640, 360}, {480, 270}, {320, 180}, {240, 136}})
    measure("VP8", Vpx(false, size.width == 1280 ? 16 : 4), size, false, words[1], age, bytes);
  for (const PictureSize size : {PictureSize{1280, 720}, {640, 360}})
    measure("VP9", Vpx(true, 9), size, true, words[1], age, bytes);
  for (const PictureSize size : {PictureSize{1280, 720}, {640, 360}})
    measure("AV1", Av1(10), size, true, words[1], age, bytes);
}

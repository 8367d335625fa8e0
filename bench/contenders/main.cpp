// Ways of overlapping encoding, sending and decoding, side by side on the same pictures at 4 Mbps. They take
// turns at each picture, so a busy machine slows them alike. Usage: codec_contenders SOURCE [WIDTH HEIGHT]
#include <fmt/core.h>
#include <malloc.h>
#include <vpx/vp8cx.h>
#include <wels/codec_api.h>

#include <cmath>
#include <ctime>
#include <numeric>

#include "media/codec/tile_decoder.h"
#include "media/codec/tile_encoder.h"
#include "media/codec/tile_format.h"
#include "media/codec/vp8_decoder.h"
#include "media/codec/vp8_encoder.h"
#include "media/codec/vp8_image.h"
#include "quantile.h"

namespace sidelink::media {
namespace {

constexpr FrameNumber kFrames = 270;
constexpr FrameNumber kSettling = 30;
constexpr double kUsualBytes = 4e6 / 8 / 30;
constexpr double kAirMsPerByte = 1.06 * 8 / 24e3;

double clock_ms(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}
double thread_ms() { return clock_ms(CLOCK_THREAD_CPUTIME_ID); }

struct Piece {
  double ready_ms = 0;  // after encoding began
  Bytes bytes;
};

class Contender {
 public:
  virtual ~Contender() = default;
  virtual std::vector<Piece> encode(const Picture& picture, FrameNumber number) = 0;
  virtual const Picture* decode(ByteView piece, bool last) = 0;
  std::vector<int> seams;  // rows at which a tile or slice begins
};

ReferenceState content(FrameNumber number) {
  return {.key_wanted = false, .newest = number - 1, .decoded = ~0ULL};
}

class Whole : public Contender {
 public:
  explicit Whole(PictureSize size) : encoder_(Vp8Encoder::create({.format = {size}}).value()) {}
  std::vector<Piece> encode(const Picture& picture, FrameNumber number) override {
    const double began = thread_ms();
    Bytes bytes = encoder_->encode(picture, Instant{number * 33'333us}, content(number))->bytes;
    return {{thread_ms() - began, std::move(bytes)}};
  }
  const Picture* decode(ByteView piece, bool) override { return decoder_.decode(piece).value(); }

 private:
  std::unique_ptr<Vp8Encoder> encoder_;
  Vp8Decoder decoder_;
};

// With two cores, each tile after the first is charged to whichever is free first, and nothing for the hop.
// That is the best that a second core could do.
class Tiles : public Contender {
 public:
  Tiles(PictureSize size, size_t cores, int speed)
      : encoder_(TileEncoder::create({.format = {size}, .speed = speed}).value()), cores_(cores) {}
  std::vector<Piece> encode(const Picture& picture, FrameNumber number) override {
    std::vector<Piece> pieces;
    std::vector<double> busy_until(cores_);
    double last = thread_ms();
    seams.clear();
    (void)encoder_->encode(picture, {Instant{number * 33'333us}, content(number)}, [&](SourceFrame piece) {
      const double now = thread_ms();
      double& core = *std::ranges::min_element(busy_until);
      core += now - std::exchange(last, now);
      seams.push_back(read_pieces(piece.bytes)->front().tile.y);
      pieces.push_back({core, std::move(piece.bytes)});
      reference_ = piece.reference;
    });
    number_ = number;
    frame_.clear();
    std::ranges::sort(pieces, {}, &Piece::ready_ms);
    return pieces;
  }
  const Picture* decode(ByteView piece, bool last) override {
    ByteWriter(frame_).put_bytes(piece);
    if (last) return decoder_.decode(number_, reference_, frame_)->picture;
    (void)decoder_.decode_piece(number_, reference_, piece);
    return nullptr;
  }

 private:
  std::unique_ptr<TileEncoder> encoder_;
  size_t cores_;
  TileDecoder decoder_;
  FrameNumber number_ = 0;
  std::optional<FrameNumber> reference_;
  Bytes frame_;
};

// One VP8 bitstream on libvpx's own threads, by the wall clock.
class Threads : public Contender {
 public:
  Threads(PictureSize size, unsigned threads) {
    vpx_codec_enc_config_default(vpx_codec_vp8_cx(), &config_, 0);
    config_.g_w = size.width;
    config_.g_h = size.height;
    config_.g_timebase = {1, 30};
    config_.g_threads = threads;
    config_.g_lag_in_frames = 0;
    config_.kf_mode = VPX_KF_DISABLED;
    config_.rc_target_bitrate = 100'000;
    config_.rc_dropframe_thresh = 0;
    vpx_codec_enc_init(&codec_, vpx_codec_vp8_cx(), &config_, 0);
    vpx_codec_control(&codec_, VP8E_SET_CPUUSED, -16);
    config_.g_error_resilient = 1;
  }
  ~Threads() override { vpx_codec_destroy(&codec_); }
  std::vector<Piece> encode(const Picture& picture, FrameNumber number) override {
    const double began = clock_ms(CLOCK_MONOTONIC);
    config_.rc_min_quantizer = config_.rc_max_quantizer = std::lround(quantiser_);
    vpx_codec_enc_config_set(&codec_, &config_);
    const vpx_image_t image = image_of(picture, whole_of(picture.size()));
    vpx_codec_encode(&codec_, &image, number, 1,
                     VP8_EFLAG_NO_REF_GF | VP8_EFLAG_NO_REF_ARF | VP8_EFLAG_NO_UPD_GF | VP8_EFLAG_NO_UPD_ARF,
                     VPX_DL_REALTIME);
    vpx_codec_iter_t position = nullptr;
    const auto& frame = vpx_codec_get_cx_data(&codec_, &position)->data.frame;
    quantiser_ = std::clamp(quantiser_ + 2 * (static_cast<double>(frame.sz) / kUsualBytes - 1), 0.0, 63.0);
    const auto* first = static_cast<const uint8_t*>(frame.buf);
    return {{clock_ms(CLOCK_MONOTONIC) - began, {first, first + frame.sz}}};
  }
  const Picture* decode(ByteView piece, bool) override { return decoder_.decode(piece).value(); }

 private:
  vpx_codec_ctx_t codec_{};
  vpx_codec_enc_cfg_t config_{};
  double quantiser_ = 25;
  Vp8Decoder decoder_;
};

// One H.264 bitstream in six slices. OpenH264 hands them over together, but decodes them one by one.
class Slices : public Contender {
 public:
  Slices(PictureSize size, int threads) : threaded_(threads > 1), picture_(size) {
    constexpr int kSlices = 6;
    WelsCreateSVCEncoder(&encoder_);
    int quiet = WELS_LOG_QUIET;
    encoder_->SetOption(ENCODER_OPTION_TRACE_LEVEL, &quiet);
    SEncParamExt settings;
    encoder_->GetDefaultParams(&settings);
    SSpatialLayerConfig& layer = settings.sSpatialLayers[0];
    layer.iVideoWidth = settings.iPicWidth = size.width;
    layer.iVideoHeight = settings.iPicHeight = size.height;
    layer.fFrameRate = settings.fMaxFrameRate = 30;
    layer.iSpatialBitrate = settings.iTargetBitrate = 4'000'000;
    layer.sSliceArgument.uiSliceMode = SM_FIXEDSLCNUM_SLICE;
    layer.sSliceArgument.uiSliceNum = kSlices;
    settings.iRCMode = RC_BITRATE_MODE;
    settings.iComplexityMode = LOW_COMPLEXITY;
    settings.bEnableFrameSkip = settings.bEnableAdaptiveQuant = false;
    settings.bEnableBackgroundDetection = settings.bEnableSceneChangeDetect = false;
    settings.iMultipleThreadIdc = threads;
    settings.iMinQp = 1;
    settings.iMaxQp = 51;
    SIDELINK_ASSERT(encoder_->InitializeExt(&settings) == 0);
    WelsCreateDecoder(&decoder_);
    const SDecodingParam decoding{};
    decoder_->Initialize(&decoding);
  }
  ~Slices() override {
    WelsDestroySVCEncoder(encoder_);
    WelsDestroyDecoder(decoder_);
  }
  std::vector<Piece> encode(const Picture& picture, FrameNumber number) override {
    const clockid_t clock = threaded_ ? CLOCK_MONOTONIC : CLOCK_THREAD_CPUTIME_ID;
    const double began = clock_ms(clock);
    SSourcePicture source{.iColorFormat = videoFormatI420,
                          .iPicWidth = picture.width(),
                          .iPicHeight = picture.height(),
                          .uiTimeStamp = number * 100 / 3};
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      source.pData[plane] = const_cast<uint8_t*>(picture.row(plane, 0));
      source.iStride[plane] = picture.width(plane);
    }
    SFrameBSInfo made{};
    encoder_->EncodeFrame(&source, &made);
    const double taken = clock_ms(clock) - began;
    std::vector<Piece> pieces;
    for (const SLayerBSInfo& layer : std::span(made.sLayerInfo, made.iLayerNum)) {
      const uint8_t* at = layer.pBsBuf;
      for (const int length : std::span(layer.pNalLengthInByte, layer.iNalCount)) {
        pieces.push_back({taken, {at, at + length}});
        at += length;
      }
    }
    return pieces;
  }
  const Picture* decode(ByteView piece, bool last) override {
    vpx_image_t image{};
    SBufferInfo info{};
    decoder_->DecodeFrame2(piece.data(), static_cast<int>(piece.size()), image.planes, &info);
    if (!last) return nullptr;
    if (info.iBufferStatus != 1) decoder_->DecodeFrame2(nullptr, 0, image.planes, &info);
    SIDELINK_ASSERT(info.iBufferStatus == 1);
    for (int plane = 0; plane < Picture::kPlanes; ++plane)
      image.stride[plane] = info.UsrData.sSystemBuffer.iStride[plane > 0];
    copy_image(image, picture_, whole_of(picture_.size()));
    return &picture_;
  }

 private:
  bool threaded_;
  Picture picture_;
  ISVCEncoder* encoder_ = nullptr;
  ISVCDecoder* decoder_ = nullptr;
};

// How far the error jumps from the row above to this one.
double step_at(const Picture& source, const Picture& shown, int y) {
  double sum = 0;
  for (int x = 0; x < source.width(); ++x)
    sum +=
        std::abs(shown.row(0, y)[x] - source.row(0, y)[x] - shown.row(0, y - 1)[x] + source.row(0, y - 1)[x]);
  return sum / source.width();
}

size_t allocated() {
  const auto info = mallinfo2();
  return info.uordblks + info.hblkhd;
}

struct Entry {
  std::string name;
  std::unique_ptr<Contender> contender;
  std::vector<double> first, off_air, shown, encoding, decoding, psnr, bytes, seam{0}, beside{0};

  void run(const Picture& picture, FrameNumber number) {
    const double began = clock_ms(CLOCK_PROCESS_CPUTIME_ID);
    const std::vector<Piece> pieces = contender->encode(picture, number);
    const double encoded = clock_ms(CLOCK_PROCESS_CPUTIME_ID) - began;
    double radio = 0, decoder = 0, decoded = 0, size = 0;
    const Picture* made = nullptr;
    for (const Piece& piece : pieces) {
      size += static_cast<double>(piece.bytes.size());
      radio = std::max(radio, piece.ready_ms) + static_cast<double>(piece.bytes.size()) * kAirMsPerByte;
      const double before = thread_ms();
      made = contender->decode(piece.bytes, &piece == &pieces.back());
      const double taken = thread_ms() - before;
      decoded += taken;
      decoder = std::max(decoder, radio) + taken;
    }
    if (number < kSettling) return;
    first.push_back(pieces.front().ready_ms);
    off_air.push_back(radio);
    shown.push_back(decoder);
    encoding.push_back(encoded);
    decoding.push_back(decoded);
    psnr.push_back(psnr_db(picture, *made));
    bytes.push_back(size);
    for (const int y : contender->seams) {
      if (y < 2 * kBlockSide) continue;
      seam.push_back(step_at(picture, *made, y));
      beside.push_back((step_at(picture, *made, y - kBlockSide) + step_at(picture, *made, y + kBlockSide)) /
                       2);
    }
  }
};

double mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

void compare(PictureSource& source) {
  const PictureSize size = source.read().value()->size();
  std::vector<Entry> entries;
  entries.push_back({"VP8, whole", std::make_unique<Whole>(size)});
  entries.push_back({"VP8, tiles", std::make_unique<Tiles>(size, 1, 16)});
  entries.push_back({"VP8, tiles at speed 14", std::make_unique<Tiles>(size, 1, 14)});
  entries.push_back({"VP8, tiles on two cores", std::make_unique<Tiles>(size, 2, 16)});
  entries.push_back({"VP8, whole on two threads", std::make_unique<Threads>(size, 2)});
  entries.push_back({"H.264, slices", std::make_unique<Slices>(size, 1)});
  entries.push_back({"H.264, slices on two threads", std::make_unique<Slices>(size, 2)});
  for (FrameNumber number = 0; number < kFrames; ++number) {
    const Picture& picture = *source.read().value();
    for (Entry& entry : entries) entry.run(picture, number);
  }
  fmt::print(
      "| | first bytes | off the air | decoded, p50 / p99 | processor ms to encode, decode | Mbps | dB | "
      "step at seams, beside | MB |\n");
  for (Entry& entry : entries) {
    const size_t before = allocated();
    entry.contender.reset();
    fmt::print(
        "| {} | {:.1f} | {:.1f} | {:.1f} / {:.1f} | {:.2f}, {:.2f} | {:.2f} | {:.2f} | {:.1f}, {:.1f} | {} "
        "|\n",
        entry.name, quantile(entry.first, 0.5), quantile(entry.off_air, 0.5), quantile(entry.shown, 0.5),
        quantile(entry.shown, 0.99), mean(entry.encoding), mean(entry.decoding), mean(entry.bytes) * 240e-6,
        mean(entry.psnr), mean(entry.seam), mean(entry.beside), (before - allocated()) >> 20);
  }
}

}  // namespace
}  // namespace sidelink::media

int main(int count, char** words) {
  using namespace sidelink::media;
  const PictureSize size = count > 3 ? PictureSize{std::atoi(words[2]), std::atoi(words[3])} : PictureSize{};
  compare(*open_pictures(count > 1 ? words[1] : "road", {size}).value());
}

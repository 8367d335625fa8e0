#include "media/decoding/h264_round_trip.h"

#include <wels/codec_api.h>

#include <numeric>

#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"

namespace sidelink::media {
namespace {

constexpr int kQuantiser = 22;
constexpr PictureSize kSizeMax{1920, 1088};

}  // namespace

Result<> H264RoundTrip::decode_unit(ByteView unit) {
  if (h264::type_of(unit[0]) == h264::UnitType::kSps && (!decoder_ || !std::ranges::equal(unit, sps_))) {
    const std::optional<StreamForm> form = h264::parse_form(unit);
    if (!form || !h264::suits_openh264(*form)) return fail("this form of H.264 cannot be decoded here");
    if (Result<> fits = check_coded_size(form->width, form->height); !fits) return fits;
    decoder_ = make_openh264_decoder(form->signal, kSizeMax);
    sps_.assign(unit.begin(), unit.end());
  }
  if (!h264::is_slice(unit[0])) return decoder_ ? decoder_->add_unit(unit) : Result<>();
  if (!decoder_) return fail("no key frame has come yet");
  return decoder_->decode({unit}).map([](bool /*whole*/) {});
}

Result<const Picture*> H264RoundTrip::decode(ByteView frame) {
  for (const ByteView unit : h264::split_units(frame)) {
    if (const Result<> decoded = decode_unit(unit); !decoded) {
      decoder_.reset();
      return fail(decoded.error());
    }
  }
  const std::optional<TimedPicture> whole = decoder_ ? decoder_->take() : std::nullopt;
  if (!whole) return fail("the frame has no whole picture");
  return whole->picture;
}

Result<> H264RoundTrip::start_encoder(PictureSize size) {
  ISVCEncoder* made = nullptr;
  if (WelsCreateSVCEncoder(&made) != 0) return fail("OpenH264's encoder cannot start");
  const std::shared_ptr<ISVCEncoder> encoder(made, WelsDestroySVCEncoder);
  int log_level = WELS_LOG_QUIET;
  encoder->SetOption(ENCODER_OPTION_TRACE_LEVEL, &log_level);
  SEncParamExt settings{};
  encoder->GetDefaultParams(&settings);
  SSpatialLayerConfig& layer = settings.sSpatialLayers[0];
  settings.iPicWidth = layer.iVideoWidth = size.width;
  settings.iPicHeight = layer.iVideoHeight = size.height;
  settings.iRCMode = RC_OFF_MODE;
  layer.iDLayerQp = kQuantiser;
  settings.iComplexityMode = LOW_COMPLEXITY;
  // It must leave out no picture, and keep no part of an older one.
  settings.bEnableFrameSkip = settings.bEnableBackgroundDetection = false;
  settings.bEnableAdaptiveQuant = settings.bEnableSceneChangeDetect = false;
  settings.eSpsPpsIdStrategy = CONSTANT_ID;
  settings.iMultipleThreadIdc = 1;
  if (encoder->InitializeExt(&settings) != 0) return fail("OpenH264 cannot encode a picture of that size");
  encoder_ = encoder;
  size_ = size;
  return {};
}

Result<H264RoundTrip::Frame> H264RoundTrip::encode(const Picture& picture, bool key_wanted) {
  if (Result<> started = encoder_ && size_ == picture.size() ? Result<>() : start_encoder(picture.size());
      !started)
    return fail(started.error());
  if (key_wanted) encoder_->ForceIntraFrame(true);
  SSourcePicture source{
      .iColorFormat = videoFormatI420, .iPicWidth = size_.width, .iPicHeight = size_.height};
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    source.iStride[plane] = picture.width(plane);
    source.pData[plane] = const_cast<uint8_t*>(picture.row(plane, 0));
  }
  SFrameBSInfo made{};
  if (encoder_->EncodeFrame(&source, &made) != 0 || made.iLayerNum == 0) {
    encoder_.reset();
    return fail("OpenH264 gave no frame");
  }
  Frame frame{.key = made.eFrameType == videoFrameTypeIDR};
  for (const SLayerBSInfo& layer : std::span(made.sLayerInfo, made.iLayerNum)) {
    const size_t bytes = std::reduce(layer.pNalLengthInByte, layer.pNalLengthInByte + layer.iNalCount);
    ByteWriter(frame.bytes).put_bytes({layer.pBsBuf, bytes});
  }
  return frame;
}

}  // namespace sidelink::media

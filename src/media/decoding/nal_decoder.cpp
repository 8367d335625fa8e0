#include "media/decoding/nal_decoder.h"

#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"
#include "media/syntax/h265.h"

namespace sidelink::media {
namespace {

constexpr size_t kSetBytesMax = 4096;

}  // namespace

Result<> NalDecoder::push(ByteView unit, bool marked, const CaptureOf& capture_of) {
  const bool h265 = codec_ == CameraCodec::kH265;
  const h264::UnitType type = h264::type_of(unit[0]);
  Result<> outcome;
  if (h265 ? h265::is_slice(unit[0]) : h264::is_slice(unit[0]))
    outcome = push_slice(unit, marked, capture_of);
  else if (h265 && h265::type_of(unit[0]) >= h265::kVps && h265::type_of(unit[0]) <= h265::kPps)
    outcome = add_parameter_set(h265::type_of(unit[0]), unit);
  else if (!h265 && (type == h264::UnitType::kSps || type == h264::UnitType::kPps))
    outcome = add_parameter_set(static_cast<int>(type), unit);
  else if (!h265 && type == h264::UnitType::kSei && h264::parse_recovery_point(unit))
    recovery_point_.assign(unit.begin(), unit.end());
  return outcome;
}

void NalDecoder::note_loss() {
  decoder_.reset();
  inside_picture_ = false;
  recovery_point_.clear();
}

std::optional<TimedPicture> NalDecoder::take() {
  const std::optional<TimedPicture> newest = decoder_ ? decoder_->take() : std::nullopt;
  return newest && newest->capture >= right_from_ ? newest : std::nullopt;
}

// Only one SPS and VPS are kept: a camera uses one at a time, whatever their ids.
Result<> NalDecoder::add_parameter_set(int type, ByteView unit) {
  if (unit.size() > kSetBytesMax) return fail("a parameter set is over {} bytes", kSetBytesMax);
  const bool h265 = codec_ == CameraCodec::kH265;
  h264::BitReader in(unit.subspan(h265 ? 1 : 0));
  const bool pps = type == (h265 ? h265::kPps : static_cast<int>(h264::UnitType::kPps));
  Bytes& held = sets_[{type, pps ? in.get_golomb(255) : 0}];
  if (std::ranges::equal(held, unit)) return {};
  held.assign(unit.begin(), unit.end());
  if (type == (h265 ? h265::kSps : static_cast<int>(h264::UnitType::kSps))) {
    sps_ = held;
    sps_changed_ = true;
  }
  Result<> added = decoder_ && !sps_changed_ ? decoder_->add_unit(unit) : Result<>();
  if (!added) note_loss();
  return added;
}

Result<NalDecoder::SliceKind> NalDecoder::kind_of(ByteView slice) const {
  if (codec_ == CameraCodec::kH265) {
    const h265::SliceStart start = h265::parse_slice(slice);
    return SliceKind{start.first, h265::is_key(slice[0]), start.bidirectional, h265::is_leading(slice[0])};
  }
  const std::optional<h264::SliceStart> start = h264::parse_slice(slice);
  if (!start) return fail("a slice's header is malformed");
  if (start->bidirectional && h264::is_reference(slice[0])) return fail("{}", kNoBFrames);
  return SliceKind{start->first_macroblock == 0, h264::type_of(slice[0]) == h264::UnitType::kKeySlice,
                   start->bidirectional, start->bidirectional};
}

Result<> NalDecoder::push_slice(ByteView unit, bool marked, const CaptureOf& capture_of) {
  const auto broken = [this](const Error& error) -> Result<> {
    note_loss();
    return fail("dropping frames until the next key frame: {}", error.message);
  };
  const Result<SliceKind> kind = kind_of(unit);
  if (!kind) return broken(kind.error());
  if (kind->needless) return fail("{}", kNoBFrames);
  Result<> outcome;
  if (kind->first) {
    if (inside_picture_) outcome = broken({"the camera left out part of a frame"});
    const std::optional<Instant> capture = capture_of(kind->bidirectional);
    capture_ = capture.value_or(kLongAgo);
    if (!capture) outcome = fail("{}", kNoBFrames);
    if (Result<> begun = begin_picture(*kind); !begun) return outcome ? begun : outcome;
  } else if (!inside_picture_) {
    return decoder_ ? broken({"a frame's first slice is missing, or its end was marked too soon"}) : outcome;
  }
  const Result<bool> whole = decoder_->decode({unit, kind->first, marked, capture_});
  if (!whole) return broken(whole.error());
  inside_picture_ = !*whole;
  return outcome;
}

Result<> NalDecoder::begin_picture(const SliceKind& kind) {
  const Bytes recovery_point = std::exchange(recovery_point_, {});
  if (std::exchange(sps_changed_, false) || (kind.key && !began_at_key_)) decoder_.reset();
  if (!decoder_) {
    if (!kind.key && recovery_point.empty()) return fail("waiting for a key frame");
    if (Result<> started = start_decoder(kind.key, recovery_point); !started) return started;
    recovering_ = kind.key ? 0 : *h264::parse_recovery_point(recovery_point);
    right_from_ = kNever;
  }
  if (recovering_ > 0)
    --recovering_;
  else if (right_from_ == kNever && capture_ != kLongAgo)
    right_from_ = capture_;
  return {};
}

Result<> NalDecoder::start_decoder(bool key, ByteView recovery_point) {
  if (sps_.empty() || sets_.size() < 2)
    return fail("its parameter sets have not come: have the encoder repeat them, or give its SDP");
  const bool h265 = codec_ == CameraCodec::kH265;
  const std::optional<VideoSignal> plain =
      h265 ? h265::parse_plain_signal(sps_) : h264::parse_plain_signal(sps_);
  Result<std::unique_ptr<SliceDecoder>> decoder = !plain || !key ? make_ffmpeg_decoder(codec_, most_)
                                                  : h265         ? make_libde265_decoder(*plain, most_)
                                                                 : make_openh264_decoder(*plain, most_);
  if (!decoder) return fail("cannot decode this form of {}: {}", name_of(codec_), decoder.error().message);
  for (const auto& [name, unit] : sets_)
    if (Result<> added = (*decoder)->add_unit(unit); !added) return added;
  if (!key) (*decoder)->add_unit(recovery_point);
  decoder_ = std::move(*decoder);
  began_at_key_ = key;
  return {};
}

}  // namespace sidelink::media

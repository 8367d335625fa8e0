#include "media/decoding/nal_decoder.h"

#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"
#include "media/syntax/h265.h"

namespace sidelink::media {
namespace {

constexpr size_t kSetBytesMax = 4096;
// Decoders keep what they are given until a picture ends. This is a byte for each pixel of the largest.
constexpr size_t kUnfinishedBytesMax = kCodedPixelsMax;

}  // namespace

Result<> NalDecoder::push(ByteView unit, bool marked, const CaptureOf& capture_of) {
  const bool h265 = codec_ == CameraCodec::kH265;
  const h264::UnitType type = h264::type_of(unit[0]);
  if (unfinished_bytes_ += decoder_ ? unit.size() : 0; unfinished_bytes_ > kUnfinishedBytesMax) {
    note_loss();
    return fail("dropping frames until the next key frame: a frame is over {} bytes", kUnfinishedBytesMax);
  }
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
  unfinished_bytes_ = 0;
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
  bool opens = false;
  uint32_t skipped = 0;
  if (kind->first) {
    if (inside_picture_) outcome = broken({"the camera left out part of a frame"});
    const std::optional<FrameTime> time = capture_of(kind->bidirectional);
    capture_ = time ? time->capture : kLongAgo;
    skipped = time ? time->skipped : 0;
    if (!time) outcome = fail("{}", kNoBFrames);
    if (std::exchange(sps_changed_, false) || (kind->key && !began_at_key_)) decoder_.reset();
    opens = kind->key || !decoder_;
    if (Result<> begun = begin_picture(*kind); !begun) return outcome ? begun : outcome;
  } else if (!inside_picture_) {
    return decoder_ ? broken({"a frame's first slice is missing, or its end was marked too soon"}) : outcome;
  }
  if (const Result<> chained = check_chain(unit, *kind, opens, skipped); !chained)
    return broken(chained.error());
  const Result<bool> whole = decoder_->decode({unit, kind->first, marked, capture_});
  if (!whole) return broken(whole.error());
  inside_picture_ = !*whole;
  if (*whole) unfinished_bytes_ = 0;
  return outcome;
}

Result<> NalDecoder::begin_picture(const SliceKind& kind) {
  const Bytes recovery_point = std::exchange(recovery_point_, {});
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

Result<> NalDecoder::check_chain(ByteView slice, const SliceKind& kind, bool opens, uint32_t skipped) {
  if (codec_ == CameraCodec::kH265) {
    // Its decoder notices a break in the count itself. Some encoders count in twos.
    if (!kind.first || opens) return {};
    const auto pps = sets_.find({h265::kPps, h265::parse_slice(slice).pps});
    if (pps == sets_.end()) return fail("a slice's PPS has not come");
    const uint32_t count = h265::parse_order_count(slice, pps->second, form_);
    return check_skipped((count + 1) / 2, form_.count_modulus / 2, skipped);
  }
  const std::optional<h264::FrameCount> count = h264::parse_frame_count(slice, sps_);
  if (!count) return fail("a slice's header is malformed");
  if (count->field)
    return fail(
        "H.264 whose fields are coded apart cannot be checked for damage: set the camera to progressive");
  return kind.first ? chain_.begin_frame(slice[0], *count, opens, skipped) : chain_.continue_frame(*count);
}

Result<> NalDecoder::start_decoder(bool key, ByteView recovery_point) {
  if (sps_.empty() || sets_.size() < 2)
    return fail("its parameter sets have not come: have the encoder repeat them, or give its SDP");
  const bool h265 = codec_ == CameraCodec::kH265;
  const std::optional<StreamForm> form = h265 ? h265::parse_form(sps_) : h264::parse_form(sps_);
  if (!form) return fail("its SPS is malformed");
  form_ = *form;
  const auto make = [&]() -> Result<std::unique_ptr<SliceDecoder>> {
    if (h265) return make_h265_decoder(form->signal, most_);
    if (key && h264::suits_openh264(*form)) return make_openh264_decoder(form->signal, most_);
    return make_ffmpeg_decoder(codec_, form->signal.matrix, most_);
  };
  Result<std::unique_ptr<SliceDecoder>> decoder = check_coded_size(form->width, form->height).and_then(make);
  if (!decoder) return fail("cannot decode this form of {}: {}", name_of(codec_), decoder.error().message);
  for (const auto& [name, unit] : sets_)
    if (Result<> added = (*decoder)->add_unit(unit); !added) return added;
  if (!key) (*decoder)->add_unit(recovery_point);
  decoder_ = std::move(*decoder);
  began_at_key_ = key;
  return {};
}

}  // namespace sidelink::media

#include "media/decoding/nal_decoder.h"

#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"
#include "media/syntax/h265.h"

namespace sidelink::media {
namespace {

// Decoders keep what they are given until a picture ends. This is a byte for each pixel of the largest.
constexpr size_t kUnfinishedBytesMax = kCodedPixelsMax;
// libde265's SAO filter looks a block's slice up by its colour's coordinates, which are half the true ones.
constexpr std::string_view kSlicesWithSao =
    "H.265 with several slices and SAO would be decoded with wrong colours: set the camera to one slice a "
    "picture, turn SAO off, or use H.264";

}  // namespace

Result<> NalDecoder::push(ByteView unit, bool marked, const CaptureOf& capture_of) {
  const bool h265 = codec_ == CameraCodec::kH265;
  if (unfinished_bytes_ += decoder_ ? unit.size() : 0; unfinished_bytes_ > kUnfinishedBytesMax)
    return give_up(fmt::format("a frame is over {} bytes", kUnfinishedBytesMax));
  if (h265 ? h265::is_slice(unit[0]) : h264::is_slice(unit[0])) return push_slice(unit, marked, capture_of);
  if (sets_.is_set(unit[0])) return add_parameter_set(unit);
  if (!h265 && h264::type_of(unit[0]) == h264::UnitType::kSei && h264::parse_recovery_point(unit))
    recovery_point_.assign(unit.begin(), unit.end());
  // A frame's last unit may be filler or a delimiter.
  return marked && inside_picture_ ? end_picture() : Result<>();
}

void NalDecoder::note_loss() {
  sets_.note_loss();
  give_up("");
}

Result<> NalDecoder::give_up(std::string_view cause) {
  decoder_.reset();
  inside_picture_ = false;
  unfinished_bytes_ = 0;
  recovery_point_.clear();
  return fail("dropping frames until the next key frame: {}", cause);
}

Result<> NalDecoder::end_picture() {
  const Result<bool> whole = decoder_->end_picture(capture_);
  if (!whole) return give_up(whole.error().message);
  inside_picture_ = !*whole;
  if (*whole) unfinished_bytes_ = 0;
  return {};
}

std::optional<TimedPicture> NalDecoder::take() {
  const std::optional<TimedPicture> newest = decoder_ ? decoder_->take() : std::nullopt;
  return newest && newest->capture >= right_from_ ? newest : std::nullopt;
}

Result<> NalDecoder::add_parameter_set(ByteView unit) {
  const ParameterSets::Change change = sets_.add(unit);
  if (change == ParameterSets::Change::kChanged) sets_told_.clear();
  if (change != ParameterSets::Change::kInvalid) return {};
  sets_.note_loss();
  return give_up("a parameter set is malformed");
}

// Only those that a slice names: a decoder would stumble over a garbled set that nothing uses.
Result<> NalDecoder::tell_sets(uint32_t pps) {
  if (sets_told_.contains(pps)) return {};
  if (!sets_.cover(pps) || !std::ranges::equal(sets_.named_by(pps).sps, sps_))
    return fail("a slice's parameter sets have not come");
  sets_told_.insert(pps);
  return decoder_->add_unit(sets_.named_by(pps).pps);
}

Result<NalDecoder::SliceKind> NalDecoder::kind_of(ByteView slice) const {
  if (codec_ == CameraCodec::kH265) {
    const h265::SliceStart start = h265::parse_slice(slice);
    return SliceKind{start.first, h265::is_key(slice[0]), start.bidirectional, h265::is_leading(slice[0]),
                     start.pps};
  }
  const std::optional<h264::SliceStart> start = h264::parse_slice(slice);
  if (!start) return fail("a slice's header is malformed");
  if (start->bidirectional && h264::is_reference(slice[0])) return fail("{}", kNoBFrames);
  return SliceKind{start->first_macroblock == 0, h264::type_of(slice[0]) == h264::UnitType::kKeySlice,
                   start->bidirectional, start->bidirectional, start->pps};
}

Result<> NalDecoder::push_slice(ByteView unit, bool marked, const CaptureOf& capture_of) {
  const auto broken = [this](const Error& error) { return give_up(error.message); };
  const Result<SliceKind> kind = kind_of(unit);
  if (!kind) return broken(kind.error());
  if (kind->needless) return fail("{}", kNoBFrames);
  if (!kind->first && form_.sao) {
    refused_ = true;
    return give_up(kSlicesWithSao);
  }
  Result<> outcome;
  bool opens = false;
  uint32_t skipped = 0;
  if (kind->first) {
    if (inside_picture_) outcome = broken({"the camera left out part of a frame"});
    const std::optional<FrameTime> time = capture_of(kind->bidirectional);
    capture_ = time ? time->capture : kLongAgo;
    skipped = time ? time->skipped : 0;
    if (!time) outcome = fail("{}", kNoBFrames);
    const bool new_sps = sets_.cover(kind->pps) && !std::ranges::equal(sets_.named_by(kind->pps).sps, sps_);
    if (new_sps || (kind->key && !began_at_key_)) decoder_.reset();
    opens = kind->key || !decoder_;
    if (Result<> begun = begin_picture(*kind); !begun) return outcome ? begun : outcome;
  } else if (!inside_picture_) {
    return decoder_ ? broken({"a frame's first slice is missing, or its end was marked too soon"}) : outcome;
  }
  if (const Result<> told = tell_sets(kind->pps); !told) return broken(told.error());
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
  const bool opening = kind.key || !recovery_point.empty();
  const bool admitted = opening && sets_.admit_key_frame(kind.pps);
  if (!decoder_) {
    if (!admitted && refused_) return fail("{}", kSlicesWithSao);
    if (!admitted) return fail("{}", opening ? kSetsLost : "waiting for a key frame");
    if (Result<> started = start_decoder(kind, recovery_point); !started) return started;
    right_from_ = kNever;
    sweeps_ = 0;
  }
  if (opening && right_from_ == kNever && ++sweeps_ <= 2)
    recovering_ = kind.key ? 0 : *h264::parse_recovery_point(recovery_point);
  // ffmpeg's pictures can still be wrong after the sweep with which it began.
  if (recovering_ > 0 && sweeps_ == 1) return {};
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
    const uint32_t count = h265::parse_order_count(slice, sets_.named_by(kind.pps).pps, form_);
    return check_skipped((count + 1) / 2, form_.count_modulus / 2, skipped);
  }
  const std::optional<h264::FrameCount> count = h264::parse_frame_count(slice, sps_);
  if (!count) return fail("a slice's header is malformed");
  if (count->field)
    return fail(
        "H.264 whose fields are coded apart cannot be checked for damage: set the camera to progressive");
  return kind.first ? chain_.begin_frame(slice[0], *count, opens, skipped) : chain_.continue_frame(*count);
}

Result<> NalDecoder::start_decoder(const SliceKind& kind, ByteView recovery_point) {
  const bool key = kind.key;
  if (!sets_.cover(kind.pps))
    return fail("its parameter sets have not come: have the encoder repeat them, or give its SDP");
  const ParameterSets::Named named = sets_.named_by(kind.pps);
  sps_.assign(named.sps.begin(), named.sps.end());
  const bool h265 = codec_ == CameraCodec::kH265;
  const std::optional<StreamForm> form = h265 ? h265::parse_form(sps_) : h264::parse_form(sps_);
  if (!form) return fail("its SPS is malformed");
  form_ = *form;
  refused_ = false;
  const auto make = [&]() -> Result<std::unique_ptr<SliceDecoder>> {
    if (h265) return make_h265_decoder(form->signal, most_);
    if (key && h264::suits_openh264(*form)) return make_openh264_decoder(form->signal, most_);
    if (h264::parse_entropy_coding(named.pps).cabac) return make_cabac_decoder(form->signal.matrix, most_);
    return make_ffmpeg_decoder(codec_, form->signal.matrix, most_);
  };
  Result<std::unique_ptr<SliceDecoder>> decoder = check_coded_size(form->width, form->height).and_then(make);
  if (!decoder) return fail("cannot decode this form of {}: {}", name_of(codec_), decoder.error().message);
  for (const ByteView unit : {named.vps, named.sps, named.pps})
    if (Result<> added = unit.empty() ? Result<>() : (*decoder)->add_unit(unit); !added) return added;
  sets_told_ = {kind.pps};
  if (!key) (*decoder)->add_unit(recovery_point);
  decoder_ = std::move(*decoder);
  began_at_key_ = key;
  return {};
}

}  // namespace sidelink::media

#include "media/rtp/rtp_input.h"

#include "media/sources/frame_source.h"

namespace sidelink::media {
namespace {

using h264::UnitType;

constexpr Duration kProblemGap = 1s;

}  // namespace

RtpInput::RtpInput(RtpInputSettings settings) : settings_(std::move(settings)), clock_(settings_.timing) {
  for (const Bytes& unit : settings_.parameter_sets) sets_.add(unit);
}

SourceInfo RtpInput::info() const {
  return {.codec = Codec::kH264, .floor_bytes_per_s = settings_.floor_bytes_per_s, .chained = true};
}

void RtpInput::on_datagram(ByteView datagram, Instant arrived) {
  now_ = arrived;
  sequence_.on_datagram(datagram, arrived);
}

void RtpInput::on_packet(const RtpPacket& packet, Instant arrived) {
  if (packet.timestamp != timestamp_ || timestamp_arrived_ == kLongAgo) timestamp_arrived_ = arrived;
  if (std::exchange(timestamp_, packet.timestamp) != timestamp_ && depacketiser_.inside_unit())
    on_loss("a NAL unit's last fragment is missing");
  if (!depacketiser_.inside_unit()) end_finder_.note_unit_begins();
  const Result<std::vector<ByteView>> units = depacketiser_.push(packet.payload);
  if (!units) return damage(units.error().message);
  for (const ByteView unit : *units) {
    if (units->size() > 1) end_finder_.note_unit_begins();
    on_unit(unit);
  }
  if (depacketiser_.inside_unit()) end_finder_.read_ahead(depacketiser_.unit_so_far(), sets_);
}

std::optional<Bytes> RtpInput::take_key_request(bool receivers_want_key, Instant now) {
  const bool key_under_way = frame_.key && !frame_.damaged && !frame_.passed;
  if (!sequence_.ssrc() || (reference_ && !receivers_want_key) || key_under_way || now < key_request_at_)
    return std::nullopt;
  key_request_at_ = now + kKeyRequestGap;
  return write_key_request(settings_.ssrc, *sequence_.ssrc());
}

void RtpInput::on_new_source(Instant now) {
  key_request_at_ = now + kKeyRequestGap / 2;  // a camera that has just started is sending one
  clock_ = CaptureClock(settings_.timing);
  depacketiser_.reset();
  reference_.reset();
  prelude_ = {};
  frame_ = {};
  timestamp_arrived_ = kLongAgo;
}

void RtpInput::on_loss(std::string_view cause) {
  depacketiser_.reset();
  damage(cause);
}

void RtpInput::on_unit(ByteView unit) {
  const UnitType type = h264::type_of(unit[0]);
  if (h264::is_reserved(type)) return;
  if (h264::is_slice(unit[0])) return on_slice(unit);
  if (type < UnitType::kKeySlice) return damage("slices in partitions are not supported");
  // Delimiters say nothing that a frame does not, and streams are never padded.
  if (type >= UnitType::kDelimiter && type <= UnitType::kFiller) return;

  if (type == UnitType::kSps || type == UnitType::kPps) {
    const h264::ParameterSets::Change change = sets_.add(unit);
    if (change == h264::ParameterSets::Change::kInvalid) return damage("an SPS or PPS is malformed");
    if (change == h264::ParameterSets::Change::kChanged) end_finder_.note_sets_changed();
    prelude_.sps |= type == UnitType::kSps;
    prelude_.pps |= type == UnitType::kPps;
  }
  if (fits(prelude_.bytes.size() + unit.size())) h264::append_unit(prelude_.bytes, unit);
}

void RtpInput::on_slice(ByteView unit) {
  const std::optional<h264::SliceStart> slice = h264::parse_slice(unit);
  if (!slice) return damage("a slice's header is malformed");
  const bool key = h264::type_of(unit[0]) == UnitType::kKeySlice;
  // Timestamps do not part frames, since some cameras give each slice its own.
  if (slice->first_macroblock == 0) {
    end_frame();
    frame_ = {.timestamp = timestamp_, .arrived = timestamp_arrived_};
    // What was lost came before this picture, and matters only if it was the picture's own parameter sets.
    const bool own_sets = prelude_.sps && prelude_.pps;
    frame_.damaged = prelude_.lossy && keys_bring_sets_ && !own_sets;
    if (key) keys_bring_sets_ = own_sets;
  } else if (frame_.slices.empty() || (frame_.passed && timestamp_ != frame_.timestamp)) {
    damage("a frame's first slice is missing");
  } else if (frame_.passed) {
    damage("a frame has more slices than its picture holds");
  }
  if (!frame_.damaged || frame_.slices.empty()) frame_.slices.push_back(slice->first_macroblock);
  frame_.key = key;
  frame_.counted = h264::is_reference(unit[0]);
  frame_.reference |= h264::is_reference(unit[0]) || prelude_.pps;  // later frames may need that set
  if (slice->bidirectional) damage(kNoBFrames);
  if (!sets_.cover(slice->pps))
    damage("its SPS or PPS has not come: have the encoder repeat them, or give its SDP");
  if (!frame_.damaged && fits(frame_.bytes.size() + prelude_.bytes.size() + unit.size())) {
    ByteWriter(frame_.bytes).put_bytes(prelude_.bytes);
    h264::append_unit(frame_.bytes, unit);
  }
  prelude_ = {};
  if (frame_.damaged) return;
  if (const auto count = h264::parse_frame_count(unit, sets_.pair_for(slice->pps).sps)) check_count(*count);
  if (frame_.count && !frame_.damaged && end_finder_.completes_picture(unit, *slice, sets_)) pass_frame();
}

// A camera that drops its own frames or slices leaves no gap in RTP's numbers.
void RtpInput::check_count(const h264::FrameCount& count) {
  const bool follows = count.value == (reference_count_ + 1) % count.modulus || count.gaps_allowed;
  if (frame_.count ? count.value != frame_.count->value : reference_ && !frame_.key && !follows)
    damage(frame_.count ? "the camera left out part of a frame" : "the camera left out a frame");
  frame_.count = count;
}

// The next frame has begun. Of video whose slices we cannot read, all we know is where each began.
void RtpInput::end_frame() {
  if (frame_.slices.empty() || frame_.passed || frame_.damaged || !(frame_.key || reference_)) return;
  const std::vector<uint32_t> before = std::exchange(slices_before_, frame_.slices);
  if (frame_.count || (before != frame_.slices && std::ranges::includes(before, frame_.slices))) {
    const bool lossy = prelude_.lossy;
    damage("the camera left out part of a frame");
    prelude_.lossy = lossy;
    return;
  }
  report(
      "each frame waits for the next, as its slices cannot be read: use progressive 8-bit 4:2:0, or set "
      "reencode = true");
  pass_frame();
}

bool RtpInput::fits(size_t frame_bytes) {
  if (frame_bytes > kFrameBytesMax) damage(fmt::format("a frame is over {} bytes", kFrameBytesMax));
  return frame_bytes <= kFrameBytesMax;
}

void RtpInput::pass_frame() {
  if (frame_.damaged) return;
  frame_.passed = true;
  if (timestamp_ == frame_.timestamp) timestamp_arrived_ = kLongAgo;  // the next frame may share it
  SourceFrame frame{.number = number_, .capture = clock_.capture(frame_.timestamp, frame_.arrived)};
  if (clock_.in_first_backlog()) {
    reference_.reset();
    return report(std::string(kFirstBacklog));
  }
  if (frame_.key) {
    sets_.append_to(frame.bytes);
    for (const ByteView unit : h264::split_units(frame_.bytes))
      if (const UnitType type = h264::type_of(unit[0]); type != UnitType::kSps && type != UnitType::kPps)
        h264::append_unit(frame.bytes, unit);
    key_request_at_ = std::max(key_request_at_, now_ + kKeyRequestGap / 2);  // receivers have yet to answer
  } else if (reference_) {
    frame.reference = reference_;
    frame.bytes = std::move(frame_.bytes);
  } else {
    return report(
        "waiting for a key frame (IDR); if the camera sends none, as with intra refresh, set reencode = "
        "true");
  }
  if (!fits(frame.bytes.size())) return;
  if (const Duration age = frame_.arrived - frame.capture; age > kFrameDeadline) report(say_too_old(age));
  if (frame_.reference) reference_ = number_;
  if (frame_.count && frame_.counted) reference_count_ = frame_.count->value;
  ++number_;
  frames_.push_back(std::move(frame));
}

void RtpInput::damage(std::string_view cause) {
  report(fmt::format("dropping frames until the next key frame: {}", cause));
  frame_.damaged = prelude_.lossy = true;
  clock_.note_break();
  reference_.reset();
}

void RtpInput::report(std::string problem) {
  if (now_ < problem_at_) return;
  problem_at_ = now_ + kProblemGap;
  problems_.push_back(std::move(problem));
}

}  // namespace sidelink::media

#include "media/decoding/rtp_input.h"

#include "media/sources/key_requests.h"

namespace sidelink::media {
namespace {

using h264::UnitType;

constexpr Duration kProblemGap = 1s;
// A stream's first frames wait this long. If the next comes on their heels, they were a backlog.
constexpr Duration kBacklogWait = 2ms;
constexpr size_t kPieceBytesMin = 1500;  // so that each but the last fills a packet on the radio
constexpr size_t kPiecesMax = 64;
constexpr std::string_view kKeyAwaited =
    "waiting for a key frame (IDR); if the camera sends none, as with intra refresh, set reencode = true";

}  // namespace

RtpInput::RtpInput(const RtpInputSettings& settings)
    : settings_(settings),
      clock_(settings.timing, settings.video.clock),
      sequence_(*this, CameraCodec::kH264, settings.video.payload_type) {
  for (const Bytes& unit : settings.video.parameter_sets) sets_.add(unit, true);
}

SourceInfo RtpInput::info() const {
  return {.codec = Codec::kH264,
          .floor_bytes_per_s = settings_.floor_bytes_per_s,
          .chained = true,
          .fixed_bytes_per_s = settings_.nominal_bytes_per_s};
}

void RtpInput::resume(const CaptureClock& clock) {
  resumed_ = clock.rtp() == clock_.rtp();
  if (resumed_) clock_ = clock;
}

void RtpInput::on_datagram(ByteView datagram, Instant arrived) {
  now_ = arrived;
  sequence_.on_datagram(datagram, arrived);
}

void RtpInput::tick(Instant now) {
  sequence_.tick(now_ = now);
  if (now >= prove_at_) prove();
}

std::vector<SourceFrame> RtpInput::take_frames() {
  // A receiver that joins at the very first frame would miss the pieces that had already left.
  const bool may_leave =
      frame_.state == State::kArriving && clock_.settled() && frame_.pieces_out + 1 < kPiecesMax;
  if (may_leave && frame_.bytes.size() >= frame_.bytes_out + kPieceBytesMin) put_piece();
  return std::exchange(frames_, {});
}

std::optional<Bytes> RtpInput::take_key_request(bool receivers_want_key, Instant now) {
  const bool key_under_way = frame_.key && frame_.state == State::kArriving;
  if (!sequence_.ssrc() || (reference_ && !receivers_want_key) || key_under_way || now < key_request_at_)
    return std::nullopt;
  key_request_at_ = now + kKeyRequestGap;
  return write_key_request(settings_.ssrc, *sequence_.ssrc());
}

void RtpInput::on_new_source(bool after_video, Instant now) {
  key_request_at_ = now + kKeyRequestGap / 2;  // a camera that has just started is sending one
  std::exchange(resumed_, false) || after_video ? clock_.note_break() : clock_.forget();
  withhold();
  depacketiser_.reset();
  sets_.note_loss();
  prelude_ = {};
  frame_ = {};
  timestamp_arrived_ = kLongAgo;
}

void RtpInput::on_packet(const RtpPacket& packet, Instant arrived) {
  if (packet.timestamp != timestamp_ || timestamp_arrived_ == kLongAgo) timestamp_arrived_ = arrived;
  if (std::exchange(timestamp_, packet.timestamp) != timestamp_ && depacketiser_.inside_unit())
    on_loss("a NAL unit's last fragment is missing");
  if (!depacketiser_.inside_unit()) slice_begun_ = false;
  const Result<std::vector<ByteView>> units = depacketiser_.push(packet.payload);
  if (!units) return on_loss(sequence_.explain_unreadable(units.error().message));
  for (const ByteView unit : *units) on_unit(unit);
  if (depacketiser_.inside_unit()) on_part_of_unit(depacketiser_.unit_so_far());
}

void RtpInput::on_loss(std::string_view cause) {
  prove();
  depacketiser_.reset();
  sets_.note_loss();
  damage(cause);
}

void RtpInput::on_unit(ByteView unit) {
  const UnitType type = h264::type_of(unit[0]);
  if (h264::is_slice(unit[0])) {
    if (!std::exchange(slice_begun_, false)) begin_slice(unit);
    extend_slice(unit);
    if (frame_.state == State::kArriving) prove_at_ = now_ + (clock_.settled() ? 0us : kBacklogWait);
    return;
  }
  clock_.on_unit(unit, timestamp_, now_);
  // Delimiters say nothing that a frame does not, and streams are never padded.
  if (h264::is_reserved(type) || (type >= UnitType::kDelimiter && type <= UnitType::kFiller)) return;
  if (type < UnitType::kKeySlice) return on_loss("slices in partitions are not supported");

  if (type == UnitType::kSps || type == UnitType::kPps) {
    // The waiting slice is checked first, while the parameter sets are still those that it was made with.
    prove();
    const ParameterSets::Change change = sets_.add(unit);
    if (change == ParameterSets::Change::kInvalid) return on_loss("an SPS or PPS is malformed");
    if (change == ParameterSets::Change::kChanged) sets_told_.clear();
    prelude_.pps |= type == UnitType::kPps;
    // Some cameras repeat them before every slice, and ffmpeg's players would end the frame there.
    if (change == ParameterSets::Change::kNone && frame_.state == State::kArriving) return;
  }
  if (fits(prelude_.bytes.size() + unit.size())) h264::append_unit(prelude_.bytes, unit);
}

void RtpInput::on_part_of_unit(ByteView so_far) {
  if (!h264::is_slice(so_far[0]) || so_far.size() < h264::kCountedWithinBytes) return;
  if (!std::exchange(slice_begun_, true)) begin_slice(so_far);
  if (frame_.state != State::kArriving) return;
  // Some cameras send several units as one, so the slice ends at a start code or at zeros that may begin one.
  const size_t held = frame_.bytes.size() - frame_.slice_at;
  extend_slice(so_far.first(held + h264::unit_length(so_far.subspan(held))));
}

// `start` has at least the slice's header.
void RtpInput::begin_slice(ByteView start) {
  const std::optional<h264::SliceStart> slice = h264::parse_slice(start);
  if (slice && slice->first_macroblock == 0 && !clock_.settled() && now_ < prove_at_ && prove_at_ != kNever) {
    withhold();
    report(std::string(kBacklog));
  }
  prove();
  if (!slice) return damage("a slice's header is malformed");
  Result<> sound;
  // Timestamps do not part frames, since some cameras give each slice its own.
  if (slice->first_macroblock == 0)
    sound = begin_frame(start, *slice);
  else if (frame_.state == State::kNone || (frame_.state == State::kPassed && timestamp_ != frame_.timestamp))
    sound = fail("a frame's first slice is missing");
  else if (frame_.state == State::kPassed)
    sound = fail("a frame has more slices than its picture holds");
  else if (frame_.state == State::kArriving)
    sound = continue_frame(start, *slice);
  if (!sound) damage(sound.error().message);

  const Prelude prelude = std::exchange(prelude_, {});
  if (frame_.state != State::kArriving) return;
  frame_.reference |= h264::is_reference(start[0]) || prelude.pps;  // later frames may need that set
  const bool sets_lead = frame_.key && frame_.bytes.empty();
  if (sets_lead) sets_.append_to(frame_.bytes);
  for (const ByteView unit : h264::split_units(prelude.bytes))
    if (const UnitType type = h264::type_of(unit[0]);
        !sets_lead || (type != UnitType::kSps && type != UnitType::kPps))
      h264::append_unit(frame_.bytes, unit);
  h264::append_unit(frame_.bytes, {});
  frame_.slice_at = frame_.bytes.size();
  frame_.slice = *slice;
}

// An error is damage. A frame that is only withheld is not one.
Result<> RtpInput::begin_frame(ByteView start, const h264::SliceStart& slice) {
  if (frame_.state == State::kArriving) damage("the camera left out part of a frame");
  const Instant arrived = std::exchange(timestamp_arrived_, kLongAgo);  // the next frame may share it
  const FrameTime time = clock_.time_of(timestamp_, arrived == kLongAgo ? now_ : arrived);
  frame_ = {.state = State::kArriving,
            .timestamp = timestamp_,
            .capture = time.capture,
            .key = h264::type_of(start[0]) == UnitType::kKeySlice};
  const bool sets_lost = frame_.key && !sets_.admit_key_frame(slice.pps);
  // Parameter sets that come with each key frame are rightly missing before the first.
  if (!frame_.key && !reference_ && !sets_.cover(slice.pps)) {
    report(std::string(kKeyAwaited));
    withhold();
    return {};
  }
  const Result<h264::FrameCount> count = count_of(start, slice);
  if (!count) return fail(count.error());
  if (Result<> chained = chain_.begin_frame(start[0], *count, frame_.key || !reference_, time.skipped);
      !chained)
    return chained;
  const std::string_view doubt = clock_.doubt();
  if (!doubt.empty())
    report(std::string(doubt));
  else if (sets_lost)
    report(std::string(kSetsLost));
  else if (!frame_.key && !reference_)
    report(std::string(kKeyAwaited));
  else if (const Duration age = now_ - time.capture; age > kFrameDeadline)
    report(clock_.explain(age));
  // A stream's captures cannot go back, as they do when a report shows that frames are older than they
  // seemed.
  const bool overtaken = time.capture <= capture_newest_;
  capture_newest_ = std::max(capture_newest_, time.capture);
  if (sets_lost || overtaken || !doubt.empty() || (!frame_.key && !reference_)) withhold();
  return {};
}

Result<> RtpInput::continue_frame(ByteView start, const h264::SliceStart& slice) {
  const Duration step = clock_.rtp().between(std::exchange(frame_.timestamp, timestamp_), timestamp_);
  return count_of(start, slice)
      .and_then([this](auto count) { return chain_.continue_frame(count); })
      .and_then([&] { return slice_timestamps_.check(step); });
}

// Refuses a slice of any kind that cannot be passed through.
Result<h264::FrameCount> RtpInput::count_of(ByteView start, const h264::SliceStart& slice) const {
  if (slice.bidirectional) return fail("{}", kNoBFrames);
  if (!sets_.cover(slice.pps))
    return fail("its SPS or PPS has not come: have the encoder repeat them, or give its SDP");
  const ByteView sps = sets_.named_by(slice.pps).sps;
  const std::optional<StreamForm> form = h264::parse_form(sps);
  const std::optional<h264::FrameCount> count = h264::parse_frame_count(start, sps);
  if (!form || !count) return fail("an SPS or a slice's header is malformed");
  if (!h264::suits_openh264(*form))
    return fail(
        "only progressive 8-bit 4:2:0 H.264 of up to 9 megapixels can be proved whole and passed through: "
        "have "
        "the encoder make that, or set reencode = true");
  return *count;
}

void RtpInput::extend_slice(ByteView so_far) {
  if (frame_.state != State::kArriving || !fits(frame_.slice_at + so_far.size())) return;
  ByteWriter(frame_.bytes).put_bytes(so_far.subspan(frame_.bytes.size() - frame_.slice_at));
}

// Whether its picture is now whole. The decoder would stumble over a garbled set that nothing names.
Result<bool> RtpInput::decode_slice() {
  if (!sets_.cover(frame_.slice.pps)) return fail("{}", kSetsLost);
  const auto [sps, pps, vps] = sets_.named_by(frame_.slice.pps);
  if (!decoder_ || !std::ranges::equal(sps, sps_)) {
    decoder_ = make_openh264_decoder({}, {});
    sps_.assign(sps.begin(), sps.end());
    sets_told_.clear();
    decoder_->add_unit(sps);
  }
  if (sets_told_.insert(frame_.slice.pps).second) decoder_->add_unit(pps);
  return decoder_->decode(
      {.unit = ByteView(frame_.bytes).subspan(frame_.slice_at), .capture = frame_.capture});
}

void RtpInput::prove() {
  if (std::exchange(prove_at_, kNever) == kNever) return;
  const Result<bool> whole = decode_slice();
  if (!whole) return damage(whole.error().message);
  if (!*whole) return;
  if (settings_.on_picture) settings_.on_picture(*decoder_->take(), frame_.bytes.size());
  frame_.state = State::kPassed;
  put_piece();
  if (frame_.reference) reference_ = number_;
  ++number_;
  sequence_.confirm();
  // Receivers have yet to answer a key frame.
  if (frame_.key) key_request_at_ = std::max(key_request_at_, now_ + kKeyRequestGap / 2);
}

void RtpInput::put_piece() {
  const bool more = frame_.state == State::kArriving;
  const ByteView piece = ByteView(frame_.bytes).subspan(std::exchange(frame_.bytes_out, frame_.bytes.size()));
  ++frame_.pieces_out;
  frames_.push_back({.number = number_,
                     .reference = frame_.key ? std::nullopt : reference_,
                     .capture = frame_.capture,
                     .bytes = {piece.begin(), piece.end()},
                     .more = more});
}

bool RtpInput::fits(size_t frame_bytes) {
  if (frame_bytes > kFrameBytesMax) damage(fmt::format("a frame is over {} bytes", kFrameBytesMax));
  return frame_bytes <= kFrameBytesMax;
}

void RtpInput::damage(std::string_view cause) {
  report(fmt::format("dropping frames until the next key frame: {}", cause));
  clock_.note_break();
  withhold();
}

// A frame of which some pieces have left has used up its number.
void RtpInput::withhold() {
  if (frame_.state == State::kArriving && frame_.pieces_out > 0) ++number_;
  frame_.state = State::kWithheld;
  prove_at_ = kNever;
  reference_.reset();
  decoder_.reset();
}

void RtpInput::report(std::string problem) {
  if (now_ < problem_at_) return;
  problem_at_ = now_ + kProblemGap;
  problems_.push_back(std::move(problem));
}

}  // namespace sidelink::media

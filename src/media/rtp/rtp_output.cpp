#include "media/rtp/rtp_output.h"

#include "media/rtp/lost_view.h"
#include "media/rtp/rtp.h"
#include "media/syntax/h264.h"
#include "media/syntax/h264_reordering.h"

namespace sidelink::media {
namespace {

// Repeated, because a player may hold a few frames in its decoder.
constexpr Duration kLostViewEvery = 50ms;
constexpr uint8_t kVp8First = 0x10;
constexpr uint8_t kVp8ShowFrame = 0x10;  // in a frame's first byte (RFC 6386, 9.1)

// A question and its answer are each one RTCP APP packet of 28 bytes (RFC 3550, 6.7), of subtype 0 and 1.
// After the output's SSRC and the name come 8 bytes of the player's choice, the run, and the RTP clock.
constexpr uint32_t kQuestion = 0x80cc0006;
constexpr uint32_t kAnswer = 0x81cc0006;
constexpr uint32_t kTimeName = 0x54494d45;  // "TIME"
constexpr size_t kWishAt = 23;  // a question's run is 1 if it wishes unverified frames to be disguised

int64_t ticks_of(Instant at) { return std::chrono::floor<RtpTicks>(at.time_since_epoch()).count(); }

std::string_view name_of(Codec codec) {
  return codec == Codec::kH264 ? "H264" : codec == Codec::kVp8 ? "VP8" : "generated";
}

bool others_may_need(ByteView h264_frame) {
  return std::ranges::any_of(h264::split_units(h264_frame),
                             [](ByteView unit) { return h264::is_reference(unit[0]); });
}

}  // namespace

std::string write_sdp(Codec codec, const std::string& host, uint16_t port) {
  // The parameter sets come with each key frame, so one file serves whichever car is watched.
  return fmt::format(
      "v=0\r\no=- 0 0 IN {0} {1}\r\ns=sidelink\r\nc=IN {0} {1}\r\nt=0 0\r\n"
      "m=video {2} RTP/AVP {3}\r\na=rtpmap:{3} {4}/90000\r\n{5}",
      host.find(':') == std::string::npos ? "IP4" : "IP6", host, port, RtpOutput::kPayloadType,
      name_of(codec),
      codec == Codec::kH264 ? fmt::format("a=fmtp:{} packetization-mode=1\r\n", RtpOutput::kPayloadType)
                            : "");
}

std::string write_sdp_source(uint32_t ssrc) { return fmt::format("a=ssrc:{} cname:sidelink\r\n", ssrc); }

Result<bool> RtpOutput::on_frame(const ReceivedFrame& frame, Instant now) {
  if (frame.codec != codec_)
    return fail("car {} sends {} frames, but this output's SDP says {}", raw(frame.sender),
                name_of(frame.codec), name_of(codec_));
  const bool unlabelled = would_lack_label(frame, now);
  if (unlabelled) unlabelled_at_ = now;
  if (!chain_.admit(frame)) return false;
  lost_view_if_unsent_ = next_wakeup();
  const Content content = frame.coverage.still ? Content::kUnverifiedRoad : Content::kRoad;
  if (unlabelled || next_stamp(frame.deadline, content) > ticks_of(frame.deadline) ||
      display_.offer(frame, now) != Showing::kShown) {
    pass_late(frame, now);
    return false;
  }
  send(frame.bytes, frame.deadline, content);
  turns_.note_road(now);
  lost_view_at_ = kNever;
  return true;
}

std::optional<Bytes> RtpOutput::tell_time(ByteView question, uint32_t run, Instant now) const {
  ByteReader in(question);
  for (const uint32_t word : {kQuestion, ssrc_, kTimeName})
    if (in.get<uint32_t>() != word) return std::nullopt;
  if (in.remaining() != 16) return std::nullopt;
  Bytes answer;
  ByteWriter out(answer);
  for (const uint32_t word : {kAnswer, ssrc_, kTimeName}) out.put(word);
  out.put(in.get<uint64_t>());
  out.put(run);
  out.put(static_cast<uint32_t>(ticks_of(now) + 1));
  return answer;
}

void RtpOutput::note_labelling_player(Instant now, ByteView question) {
  labels_until_ = now + kQuestionLife;
  labels_frames_ = kQuestionLifeFrames;
  disguises_ = question.size() > kWishAt && question[kWishAt] == 1;
}

void RtpOutput::note_unsent() {
  chain_.note_broken();
  lost_view_at_ = std::min(lost_view_at_, lost_view_if_unsent_);
}

// VP8 can tell a decoder not to show a frame. H.264 has no such means that players honour.
void RtpOutput::pass_late(const ReceivedFrame& frame, Instant now) {
  if (codec_ == Codec::kH264) {
    if (others_may_need(frame.bytes)) chain_.note_broken();
  } else if (!frame.bytes.empty()) {
    Bytes hidden = frame.bytes;
    hidden[0] &= ~kVp8ShowFrame;
    send(hidden, frame.deadline, Content::kRoad);
    // The lost view stays on the screen, and repeating it now would undo this frame.
    if (lost_view_at_ != kNever) lost_view_at_ = now + kLostViewEvery;
  }
}

void RtpOutput::tick(Instant now) {
  if (!display_.tick(now) && now < lost_view_at_) return;
  const bool unlabelled = lost_reason_.empty() && now < unlabelled_at_ + kViewLostAfter;
  const std::string reason = unlabelled ? std::string(kUnverifiedText) : lost_reason_;
  const std::optional<uint8_t> pale =
      turns_.note_notice(now, pale_level_.has_value()) ? pale_level_ : std::nullopt;
  send(lost_view_frame(codec_, lost_view_odd_ = !lost_view_odd_, reason, pale), now, Content::kLostView);
  lost_view_if_unsent_ = lost_view_at_ = now + kLostViewEvery;
  chain_.note_broken();
}

// Timestamps must rise.
int64_t RtpOutput::next_stamp(Instant at, Content content) const {
  const int64_t least = std::max(ticks_of(at) - 3, stamp_ + 1);
  return least + (static_cast<int>(content) + 4 - least % 4) % 4;
}

void RtpOutput::send(ByteView frame, Instant at, Content content) {
  stamp_ = next_stamp(at, content);
  labels_frames_ = std::max(labels_frames_ - 1, 0);
  if (codec_ == Codec::kH264)
    send_h264(frame);
  else
    send_pieces(frame, true, {0}, kVp8First, 0);
}

void RtpOutput::send_h264(ByteView frame) {
  const std::vector<ByteView> units = h264::split_units(frame);
  for (const ByteView& given : units) {
    const bool last = &given == &units.back();
    const Bytes sps =
        h264::type_of(given[0]) == h264::UnitType::kSps ? h264::without_reordering(given) : Bytes{};
    const ByteView unit = sps.empty() ? given : sps;
    if (unit.size() <= kPayloadBytesMax) {
      send_packet(unit, last);
      continue;
    }
    const auto indicator =
        static_cast<uint8_t>((unit[0] & ~h264::kTypeMask) | static_cast<uint8_t>(h264::UnitType::kFragment));
    send_pieces(unit.subspan(1), last, {indicator, static_cast<uint8_t>(unit[0] & h264::kTypeMask)},
                h264::kFragmentFirst, h264::kFragmentLast);
  }
}

// Each piece goes behind the header, whose last byte flags the first piece and the last.
void RtpOutput::send_pieces(ByteView bytes, bool ends_frame, const Bytes& header, uint8_t flag_first,
                            uint8_t flag_last) {
  Bytes payload;
  for (ByteReader in(bytes); in.remaining() > 0; flag_first = 0) {
    const ByteView piece = in.get_bytes(std::min(in.remaining(), kPayloadBytesMax - header.size()));
    payload = header;
    payload.back() |= flag_first | (in.finished() ? flag_last : 0);
    ByteWriter(payload).put_bytes(piece);
    send_packet(payload, ends_frame && in.finished());
  }
}

void RtpOutput::send_packet(ByteView payload, bool marker) {
  datagrams_.push_back(write_rtp({.marker = marker,
                                  .payload_type = kPayloadType,
                                  .sequence = sequence_++,
                                  .timestamp = static_cast<uint32_t>(stamp_),
                                  .ssrc = ssrc_,
                                  .payload = payload}));
  // No RTP has the version 0.
  if (disguises_ && static_cast<Content>(stamp_ % 4) == Content::kUnverifiedRoad) datagrams_.back()[0] = 0;
}

}  // namespace sidelink::media

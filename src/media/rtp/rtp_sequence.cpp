#include "media/rtp/rtp_sequence.h"

#include "base/frame.h"
#include "base/result.h"
#include "media/rtp/recognition.h"

namespace sidelink::media {
namespace {

// A packet whose number is behind is an old one if either the number or the timestamp is behind by no more
// than this. Otherwise, or after a silence, it means that the camera has restarted.
constexpr int kRepeatWindow = 100;
constexpr uint32_t kRepeatTicks = RtpTicks(10s).count();
constexpr int kOvertakingMax = 64;
constexpr Duration kOvertakenFor = 5ms;
constexpr size_t kStrangersMax = 16;

}  // namespace

void RtpSequence::on_datagram(ByteView datagram, Instant arrived) {
  if (is_rtcp(datagram)) return on_rtcp(datagram, arrived);
  const std::optional<RtpPacket> packet = parse_rtp(datagram);
  if (!packet)
    return reader_.on_ignored(fmt::format("ignored a datagram of {} bytes that is not RTP", datagram.size()));
  tick(arrived);
  if (is_other_codec(*packet, arrived))
    return reader_.on_ignored(
        fmt::format("the video is {}: set the camera to H.264, H.265 or MJPEG", other_->name));
  if (packet->ssrc != ssrc_ || packet->payload_type != payload_type_) {
    if (is_renamed(*packet))
      ssrc_ = packet->ssrc;
    else if (takes_over(*packet, arrived))
      adopt(*packet, arrived);
    else
      return ignore(*packet);
  }
  if (!confirmed_ && begins_key_frame(codec_, packet->payload)) key_began_ = arrived;
  order(*packet, datagram, arrived);
}

void RtpSequence::on_rtcp(ByteView datagram, Instant arrived) {
  const std::optional<SenderReport> report = parse_sender_report(datagram, arrived);
  if (!report) return;
  (report->ssrc == ssrc_ ? report_ : strangers_report_) = report;
  if (report->ssrc == ssrc_) reader_.on_report(*report);
}

// Only key frames show it, so it is remembered. Video that is being read is never put to the test.
bool RtpSequence::is_other_codec(const RtpPacket& packet, Instant arrived) {
  if ((confirmed_ && arrived - heard_ <= kCaptureGapMax) || codec_ == CameraCodec::kMpeg4) return false;
  if (const std::string_view name = name_other_codec(packet); !name.empty())
    other_ = {packet.ssrc, packet.payload_type, name};
  else if (begins_key_frame(codec_, packet.payload))
    other_.reset();
  return other_ && other_->ssrc == packet.ssrc && other_->payload_type == packet.payload_type;
}

// A new SSRC that carries on the numbering is the same stream, unless it was heard beside the old one.
bool RtpSequence::is_renamed(const RtpPacket& packet) const {
  return confirmed_ && packet.payload_type == payload_type_ &&
         packet.sequence == static_cast<uint16_t>(next_) && std::ranges::count(strangers_, packet.ssrc) == 0;
}

bool RtpSequence::takes_over(const RtpPacket& packet, Instant arrived) const {
  if (packet.payload_type < kFreePayloadTypeMin && packet.payload_type != kJpegPayloadType) return false;
  if (!ssrc_) return true;
  const bool silent = arrived - heard_ > kCaptureGapMax;
  if (packet.payload_type == payload_type_ && silent) return true;
  if (packet.payload_type == type_described_ && payload_type_ != type_described_ && (silent || !confirmed_))
    return true;
  // Anything else must show itself to be video.
  const bool doubtful = !confirmed_ && arrived - key_began_ > kCaptureGapMax;
  return (silent || doubtful || packet.ssrc == ssrc_) && begins_key_frame(codec_, packet.payload);
}

void RtpSequence::adopt(const RtpPacket& packet, Instant arrived) {
  ssrc_ = packet.ssrc;
  payload_type_ = packet.payload_type;
  next_ = packet.sequence;
  lost_ = 0;
  key_began_ = kLongAgo;
  borrowed_.clear();
  open_frame_.reset();
  held_.clear();
  give_up_at_ = kNever;
  reader_.on_new_source(std::exchange(confirmed_, false), arrived);
  if (strangers_report_ && strangers_report_->ssrc == ssrc_)
    report_ = std::exchange(strangers_report_, std::nullopt);
  if (report_ && report_->ssrc != ssrc_) report_.reset();
  if (report_) reader_.on_report(*report_);
}

void RtpSequence::ignore(const RtpPacket& packet) {
  if (packet.ssrc == ssrc_) {
    // Its number is either one that the video leaves out, or one that the video will use too.
    const auto ahead = static_cast<int16_t>(packet.sequence - next_);
    if (ahead >= 0 && ahead <= kOvertakingMax) borrowed_.insert(next_ + ahead);
    return release(false);
  }
  if (std::ranges::count(strangers_, packet.ssrc) == 0) strangers_.push_back(packet.ssrc);
  if (strangers_.size() > kStrangersMax) strangers_.pop_front();
  if (!ssrc_)
    reader_.on_ignored(fmt::format("ignored RTP of payload type {}, which is not H.264, H.265 or JPEG",
                                   packet.payload_type));
  else if (packet.payload_type == payload_type_)
    reader_.on_ignored(fmt::format("ignored a second RTP source, SSRC {:#x}", packet.ssrc));
}

void RtpSequence::order(const RtpPacket& packet, ByteView datagram, Instant arrived) {
  const bool in_turn = is_next(packet.sequence);
  const auto ahead = static_cast<int16_t>(packet.sequence - next_);
  const bool old = ahead < 0 && (ahead >= -kRepeatWindow || timestamp_ - packet.timestamp <= kRepeatTicks);
  if (old && arrived - heard_ <= kCaptureGapMax) return;
  heard_ = arrived;
  timestamp_ = packet.timestamp;
  // Waiting is free only while the missing packet may be of this one's frame, which is no use without it.
  const bool same_frame = !held_.empty() || open_frame_.value_or(packet.timestamp) == packet.timestamp;
  if (ahead > 0 && ahead <= kOvertakingMax && same_frame) {
    held_[next_ + ahead] = {{datagram.begin(), datagram.end()}, arrived};
    give_up_at_ = std::min(give_up_at_, arrived + kOvertakenFor);
    return;
  }
  if (!in_turn) release(true);
  pass(packet, arrived);
  release(false);
}

void RtpSequence::tick(Instant now) {
  if (now >= give_up_at_) release(true);
}

std::string RtpSequence::explain_unreadable(const std::string& cause) const {
  if (confirmed_ || key_began_ != kLongAgo) return cause;
  return fmt::format("payload type {} has brought none yet, and may not be {} at all ({})", payload_type_,
                     name_of(codec_), cause);
}

std::optional<Reception> RtpSequence::reception() const {
  if (!ssrc_) return std::nullopt;
  return Reception{*ssrc_, lost_, static_cast<uint32_t>(next_ - 1), report_};
}

// Steps over the numbers before it that were not the video's.
bool RtpSequence::is_next(uint16_t sequence) {
  while (static_cast<int16_t>(sequence - next_) > 0 && borrowed_.contains(next_)) ++next_;
  return sequence == static_cast<uint16_t>(next_);
}

void RtpSequence::release(bool across_gaps) {
  while (!held_.empty() && (is_next(static_cast<uint16_t>(held_.begin()->first)) || across_gaps)) {
    const auto first = held_.extract(held_.begin());
    pass(*parse_rtp(first.mapped().datagram), first.mapped().arrived);
  }
  if (held_.empty()) give_up_at_ = kNever;
}

void RtpSequence::pass(const RtpPacket& packet, Instant arrived) {
  const auto ahead = static_cast<int16_t>(packet.sequence - next_);
  if (ahead != 0) reader_.on_loss(fmt::format("RTP packet {} is missing", static_cast<uint16_t>(next_)));
  lost_ += std::max<int16_t>(ahead, 0);
  next_ += ahead + 1;
  std::erase_if(borrowed_,
                [this](int64_t number) { return number < next_ || number > next_ + kOvertakingMax; });
  open_frame_ = packet.marker ? std::nullopt : std::optional(packet.timestamp);
  reader_.on_packet(packet, arrived);
}

}  // namespace sidelink::media

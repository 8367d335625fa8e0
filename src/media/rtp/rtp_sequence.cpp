#include "media/rtp/rtp_sequence.h"

#include "base/frame.h"
#include "base/result.h"

namespace sidelink::media {
namespace {

constexpr int kRepeatWindow = 100;  // a packet further behind than this means that the camera has restarted
constexpr int kOvertakingMax = 64;
constexpr Duration kOvertakenFor = 5ms;

}  // namespace

void RtpSequence::on_datagram(ByteView datagram, Instant arrived) {
  if (is_rtcp(datagram)) return;
  const std::optional<RtpPacket> packet = parse_rtp(datagram);
  if (!packet)
    return reader_.on_ignored(fmt::format("ignored a datagram of {} bytes that is not RTP", datagram.size()));
  if (packet->payload_type < kFreePayloadTypeMin && packet->payload_type != kJpegPayloadType)
    return reader_.on_ignored(fmt::format("ignored RTP of payload type {}, which is not H.264, H.265 or JPEG",
                                          packet->payload_type));
  tick(arrived);
  const bool silent = arrived - heard_ > kCaptureGapMax;
  if (packet->ssrc != ssrc_) {
    if (!silent)
      return reader_.on_ignored(fmt::format("ignored a second RTP source, SSRC {:#x}", packet->ssrc));
    ssrc_ = packet->ssrc;
    next_ = packet->sequence;
    reader_.on_new_source(arrived);
  }
  const auto ahead = static_cast<int16_t>(packet->sequence - next_);
  if (ahead < 0 && ahead >= -kRepeatWindow && !silent) return;
  heard_ = arrived;
  // Waiting is free only while the missing packet may be of this one's frame, which is no use without it.
  const bool same_frame = !held_.empty() || open_frame_.value_or(packet->timestamp) == packet->timestamp;
  if (ahead > 0 && ahead <= kOvertakingMax && same_frame) {
    held_[next_ + ahead] = {{datagram.begin(), datagram.end()}, arrived};
    give_up_at_ = std::min(give_up_at_, arrived + kOvertakenFor);
    return;
  }
  if (ahead != 0) release(true);
  pass(*packet, arrived);
  release(false);
}

void RtpSequence::tick(Instant now) {
  if (now >= give_up_at_) release(true);
}

void RtpSequence::release(bool across_gaps) {
  while (!held_.empty() && (across_gaps || held_.begin()->first == next_)) {
    const auto first = held_.extract(held_.begin());
    pass(*parse_rtp(first.mapped().datagram), first.mapped().arrived);
  }
  if (held_.empty()) give_up_at_ = kNever;
}

void RtpSequence::pass(const RtpPacket& packet, Instant arrived) {
  const auto ahead = static_cast<int16_t>(packet.sequence - next_);
  if (ahead != 0) reader_.on_loss(fmt::format("RTP packet {} is missing", static_cast<uint16_t>(next_)));
  next_ += ahead + 1;
  // Error correction may share the video's numbering, under a payload type of its own.
  if (arrived - payload_type_heard_ > kCaptureGapMax) payload_type_ = packet.payload_type;
  if (packet.payload_type != payload_type_) return;
  payload_type_heard_ = arrived;
  open_frame_ = packet.marker ? std::nullopt : std::optional(packet.timestamp);
  reader_.on_packet(packet, arrived);
}

}  // namespace sidelink::media

// The RTCP that passes between a camera and us (RFC 3550 and 4585).
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::media {

// RTCP may share RTP's port (RFC 5761).
bool is_rtcp(ByteView datagram);

// Pairs the camera's wall clock with the clock of its timestamps, at the moment of sending.
struct SenderReport {
  uint32_t ssrc = 0;
  uint64_t wall = 0;  // as NTP has it: seconds in the upper half, and their fraction in the lower
  uint32_t timestamp = 0;
  Instant arrived;
};
// The first in a compound packet.
std::optional<SenderReport> parse_sender_report(ByteView datagram, Instant arrived);

// What has come from one source.
struct Reception {
  uint32_t ssrc = 0;
  uint32_t lost = 0;              // packets
  uint32_t sequence_highest = 0;  // with its wraps in the upper half
  std::optional<SenderReport> report_last;
};
// A compound packet. Some cameras end a session from which they hear none.
Bytes write_receiver_report(uint32_t ssrc_own, const std::optional<Reception>& reception, Instant now);

// A compound packet whose Picture Loss Indication asks that source for a key frame.
Bytes write_key_request(uint32_t ssrc_own, uint32_t ssrc_source);

}  // namespace sidelink::media

// The parts of RTP that a gateway for one stream needs (RFC 3550).
#pragma once

#include <optional>
#include <ratio>

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::media {

using RtpTicks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;

// The clock of a camera's timestamps.
struct RtpClock {
  uint32_t ticks_per_s = RtpTicks::period::den;

  // The shorter way round, so it is negative if `to` is the earlier.
  Duration between(uint32_t from, uint32_t to) const {
    return from_seconds(static_cast<double>(static_cast<int32_t>(to - from)) / ticks_per_s);
  }
  bool operator==(const RtpClock&) const = default;
};

enum class CameraCodec : uint8_t { kH264, kH265, kJpeg, kMpeg4 };
std::string_view name_of(CameraCodec codec);

inline constexpr Duration kFrameIntervalMin = 8ms;  // of the quickest camera

inline constexpr uint8_t kJpegPayloadType = 26;
inline constexpr uint8_t kFreePayloadTypeMin = 35;  // RFC 3551 gives those below to fixed formats

inline constexpr std::string_view kNoBFrames =
    "B-frames cannot be shown in time: turn them off in the encoder";

struct RtpPacket {
  bool marker = false;
  uint8_t payload_type = 0;
  uint16_t sequence = 0;
  uint32_t timestamp = 0;
  uint32_t ssrc = 0;
  ByteView payload;  // without extensions or padding
};

std::optional<RtpPacket> parse_rtp(ByteView datagram);
Bytes write_rtp(const RtpPacket& packet);

}  // namespace sidelink::media

// The parts of RTP and RTCP that a gateway for one stream needs (RFC 3550 and 4585).
#pragma once

#include <optional>
#include <ratio>

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::media {

using RtpTicks = std::chrono::duration<int64_t, std::ratio<1, 90'000>>;

enum class CameraCodec : uint8_t { kH264, kH265, kJpeg, kMpeg4 };
std::string_view name_of(CameraCodec codec);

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

// RTCP may share RTP's port (RFC 5761).
bool is_rtcp(ByteView datagram);
std::optional<RtpPacket> parse_rtp(ByteView datagram);
Bytes write_rtp(const RtpPacket& packet);

// The codec, if this datagram is of a kind that only one of them sends. Every key frame has some.
std::optional<CameraCodec> recognise_codec(ByteView datagram);

// A compound RTCP packet whose Picture Loss Indication asks that source for a key frame.
Bytes write_key_request(uint32_t ssrc_own, uint32_t ssrc_source);

}  // namespace sidelink::media

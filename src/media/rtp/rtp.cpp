#include "media/rtp/rtp.h"

namespace sidelink::media {
namespace {

constexpr uint8_t kVersion = 0x80;
constexpr uint8_t kVersionMask = 0xc0;
constexpr uint8_t kHasPadding = 0x20;
constexpr uint8_t kHasExtension = 0x10;
constexpr uint8_t kContributorsMask = 0x0f;
constexpr uint8_t kMarker = 0x80;
constexpr size_t kHeaderBytes = 12;

}  // namespace

std::optional<RtpPacket> parse_rtp(ByteView datagram) {
  ByteReader in(datagram);
  const auto flags = in.get<uint8_t>();
  const auto type = in.get<uint8_t>();
  RtpPacket packet{.marker = (type & kMarker) != 0,
                   .payload_type = static_cast<uint8_t>(type & ~kMarker),
                   .sequence = in.get<uint16_t>(),
                   .timestamp = in.get<uint32_t>(),
                   .ssrc = in.get<uint32_t>()};
  in.get_bytes(4 * (flags & kContributorsMask));
  if ((flags & kHasExtension) != 0) in.get_bytes(4 * (in.get<uint32_t>() & 0xffff));
  const size_t padding = in.ok() && (flags & kHasPadding) != 0 ? datagram.back() : 0;
  if (!in.ok() || (flags & kVersionMask) != kVersion || padding > in.remaining()) return std::nullopt;
  packet.payload = in.get_bytes(in.remaining() - padding);
  return packet;
}

Bytes write_rtp(const RtpPacket& packet) {
  Bytes bytes;
  bytes.reserve(kHeaderBytes + packet.payload.size());
  ByteWriter out(bytes);
  out.put(kVersion);
  out.put<uint8_t>(packet.payload_type | (packet.marker ? kMarker : 0));
  out.put(packet.sequence);
  out.put(packet.timestamp);
  out.put(packet.ssrc);
  out.put_bytes(packet.payload);
  return bytes;
}

std::string_view name_of(CameraCodec codec) {
  constexpr std::array kNames{"H.264", "H.265", "JPEG", "MPEG-4"};
  return kNames.at(static_cast<size_t>(codec));
}

}  // namespace sidelink::media

#include "media/rtp/rtp.h"

#include "media/syntax/h264.h"
#include "media/syntax/h265.h"

namespace sidelink::media {
namespace {

constexpr uint8_t kVersion = 0x80;
constexpr uint8_t kVersionMask = 0xc0;
constexpr uint8_t kHasPadding = 0x20;
constexpr uint8_t kHasExtension = 0x10;
constexpr uint8_t kContributorsMask = 0x0f;
constexpr uint8_t kMarker = 0x80;
constexpr size_t kHeaderBytes = 12;

enum class Rtcp : uint8_t {
  kFirst = 192,
  kReceiverReport = 201,
  kDescription = 202,
  kFeedback = 206,
  kLast = 223
};

}  // namespace

bool is_rtcp(ByteView datagram) {
  return datagram.size() >= 2 && Rtcp{datagram[1]} >= Rtcp::kFirst && Rtcp{datagram[1]} <= Rtcp::kLast;
}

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

std::optional<CameraCodec> recognise_codec(ByteView datagram) {
  const std::optional<RtpPacket> packet = is_rtcp(datagram) ? std::nullopt : parse_rtp(datagram);
  if (!packet || packet->payload.size() < 3) return std::nullopt;
  if (packet->payload_type == kJpegPayloadType) return CameraCodec::kJpeg;
  if (packet->payload_type < kFreePayloadTypeMin || packet->payload[0] >= 0x80) return std::nullopt;
  // Read as H.264, these would be slices in partitions or reserved types, which no camera sends.
  const uint8_t header = packet->payload[0];
  const int type = h265::type_of(header);
  if (header % 2 == 0 && packet->payload[1] == 1 &&
      (type == h265::kVps || type == h265::kAggregate || type == h265::kFragment))
    return CameraCodec::kH265;
  using enum h264::UnitType;
  const h264::UnitType unit = h264::type_of(header);
  if (h264::is_reference(header) &&
      (unit == kSps || unit == kKeySlice || unit == kAggregate || unit == kFragment))
    return CameraCodec::kH264;
  return std::nullopt;
}

Bytes write_key_request(uint32_t ssrc_own, uint32_t ssrc_source) {
  constexpr uint8_t kPictureLoss = 1;
  // A CNAME item, the end of the list, and padding to a whole word.
  constexpr std::array<uint8_t, 12> kName{1, 8, 's', 'i', 'd', 'e', 'l', 'i', 'n', 'k', 0, 0};
  Bytes bytes;
  ByteWriter out(bytes);
  const auto begin = [&](Rtcp type, uint8_t count, size_t body_bytes) {
    out.put<uint8_t>(kVersion | count);
    out.put(type);
    out.put(static_cast<uint16_t>(1 + body_bytes / 4));
    out.put(ssrc_own);
  };
  begin(Rtcp::kReceiverReport, 0, 0);
  begin(Rtcp::kDescription, 1, kName.size());
  out.put_bytes(kName);
  begin(Rtcp::kFeedback, kPictureLoss, sizeof ssrc_source);
  out.put(ssrc_source);
  return bytes;
}

}  // namespace sidelink::media

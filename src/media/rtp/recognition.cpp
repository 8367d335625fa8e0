#include "media/rtp/recognition.h"

#include "media/rtp/rtcp.h"
#include "media/syntax/h264.h"
#include "media/syntax/h264_format.h"
#include "media/syntax/h265.h"

namespace sidelink::media {
namespace {

// Calls `test` for the start of each NAL unit that begins in this payload, until one passes.
template <typename Test>
bool any_unit(ByteView payload, bool aggregate, size_t header_bytes, Test test) {
  if (!aggregate) return std::ranges::any_of(h264::split_units(payload, true), test);
  bool found = false;
  ByteReader in(payload.subspan(header_bytes));
  while (in.remaining() > 0) {
    const ByteView unit = in.get_bytes(in.get<uint16_t>());
    found = found || (!unit.empty() && test(unit));
  }
  return found && in.ok();
}

bool begins_h264_key(ByteView payload) {
  using enum h264::UnitType;
  constexpr uint8_t kIntraFromTheTop = 0x88;  // macroblock 0, and a slice type of 7
  constexpr uint8_t kIntraShort = 0xb;        // the same with a slice type of 2, in four bits
  const auto is_key = [](ByteView unit) {
    if (unit.size() < 2 || unit[0] >= 0x80 || !h264::is_reference(unit[0])) return false;
    if (h264::type_of(unit[0]) == kSps) return h264::parse_form(unit).has_value();
    return h264::type_of(unit[0]) == kKeySlice &&
           (unit[1] == kIntraFromTheTop || unit[1] >> 4 == kIntraShort);
  };
  if (h264::type_of(payload[0]) != kFragment)
    return any_unit(payload, h264::type_of(payload[0]) == kAggregate, 1, is_key);
  if ((payload[1] & ~h264::kTypeMask) != h264::kFragmentFirst) return false;
  Bytes unit(payload.begin() + 1, payload.end());
  unit[0] = (payload[0] & ~h264::kTypeMask) | (payload[1] & h264::kTypeMask);
  return any_unit(unit, false, 1, is_key);
}

bool begins_h265_key(ByteView payload) {
  const auto is_key_type = [](uint8_t header) {
    return header % 2 == 0 && header < 0x80 && (h265::type_of(header) == h265::kVps || h265::is_key(header));
  };
  if (payload[1] != 1) return false;  // the first layer
  if (h265::type_of(payload[0]) == h265::kFragment)
    return payload[2] >> 6 == 2 && is_key_type((payload[2] & 0x3f) << 1);
  return any_unit(payload, h265::type_of(payload[0]) == h265::kAggregate, 2,
                  [&](ByteView unit) { return is_key_type(unit[0]); });
}

}  // namespace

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

std::string_view name_other_codec(const RtpPacket& packet) {
  constexpr uint8_t kFirstFixed = 31;  // RFC 3551
  constexpr std::array kFixed{"H.261", "MPEG-1 or MPEG-2", "MPEG-TS", "H.263"};
  if (const size_t fixed = packet.payload_type - kFirstFixed; fixed < kFixed.size()) return kFixed[fixed];
  const ByteView bytes = packet.payload;
  if (packet.payload_type < kFreePayloadTypeMin || bytes.size() < 10) return "";
  // Payload headers vary in length, so the codec's own mark is sought just behind them.
  const auto has = [&](std::array<uint8_t, 3> mark, size_t within) {
    return !std::ranges::search(bytes.first(std::min(within, bytes.size())), mark).empty();
  };
  if ((bytes[0] & 0x17) == 0x10 && has({0x9d, 0x01, 0x2a}, 12)) return "VP8";
  if ((bytes[0] & 0x48) == 0x08 && has({0x49, 0x83, 0x42}, 32)) return "VP9";
  const uint8_t first_unit = bytes[bytes[0] >> 4 == 1 || bytes[0] >> 4 == 5 ? 1 : 2];
  if ((bytes[0] & 0x8f) == 0x08 && bytes[1] != 0 && bytes[1] < 0x40 && (first_unit & 0xfd) == 0x08)
    return "AV1";
  if (bytes[0] == 0x04 && bytes[1] == 0 && bytes[2] >> 2 == 0x20) return "H.263";
  if (bytes[0] == 0x47 && bytes.size() % 188 == 0) return "MPEG-TS";
  return has({0, 0, 1}, 3) && bytes[3] >> 4 == 0xb ? "MPEG-4 without its SDP" : "";
}

bool begins_key_frame(CameraCodec codec, ByteView payload) {
  if (payload.size() < 5) return false;
  if (codec == CameraCodec::kH264) return begins_h264_key(payload);
  if (codec == CameraCodec::kH265) return begins_h265_key(payload);
  const auto head = ByteReader(payload).get<uint32_t>();
  if (codec == CameraCodec::kJpeg) return head == 0 && payload[4] % 64 <= 1;  // at offset 0, of a known type
  return head >> 8 == 1 && (head != 0x1b6 || payload[4] >> 6 == 0);           // headers, or an intra picture
}

}  // namespace sidelink::media

#include "wire/packet.h"

namespace sidelink::wire {
namespace {

// One word holds, from its top, the index, the count, `more` and the start of a piece.
constexpr int kIndexShift = 22;
constexpr int kCountShift = 12;
constexpr uint32_t kCountMask = 0x3ff;
constexpr uint32_t kMoreBit = 0x800;
static_assert(kPacketsMax <= kCountMask && kPayloadBytesMax <= PacketHeader::kNoPiece);

}  // namespace

std::optional<PacketHeader> parse_packet(ByteView packet) {
  if (packet.size() <= kPacketHeaderBytes + kTagBytes) return {};
  ByteReader in(packet);
  const auto frame = in.get<FrameNumber>();
  const auto place = in.get<uint32_t>();
  const PacketHeader header{.frame = frame,
                            .index = static_cast<uint16_t>(place >> kIndexShift),
                            .count = static_cast<uint16_t>(place >> kCountShift & kCountMask),
                            .capture = in.get<Timestamp>(),
                            .reference_distance = in.get<uint16_t>(),
                            .more = (place & kMoreBit) != 0,
                            .piece_start = static_cast<uint16_t>(place & PacketHeader::kNoPiece)};
  const size_t payload_bytes = in.remaining() - kTagBytes;
  if (header.index >= header.count || header.count_least() > int{kPacketsMax}) return {};
  if (header.is_last() ? payload_bytes > kPayloadBytesMax : payload_bytes != kPayloadBytesMax) return {};
  if (header.piece_start != PacketHeader::kNoPiece && header.piece_start >= payload_bytes) return {};
  return header;
}

void put_packet_header(ByteWriter& out, const PacketHeader& header) {
  out.put(header.frame);
  out.put(uint32_t{header.index} << kIndexShift | uint32_t{header.count} << kCountShift |
          (header.more ? kMoreBit : 0) | header.piece_start);
  out.put(header.capture);
  out.put(header.reference_distance);
}

}  // namespace sidelink::wire

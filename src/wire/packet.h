// A packet is a header in clear, encrypted bytes of one frame, and a tag. It is the same on either link.
// A frame's packets are all full but the last, and carry its pieces end to end (wire/piece.h).
#pragma once

#include <optional>

#include "wire/format.h"
#include "wire/piece.h"

namespace sidelink::wire {

inline constexpr size_t kPacketHeaderBytes = 14;
inline constexpr size_t kCaptureAt = 8;           // in the header
inline constexpr size_t kPayloadBytesMax = 1156;  // leaves room to wrap a packet in an upload
static_assert(kPacketVideoBytes + kPieceWrapBytesMax <= kPayloadBytesMax);

inline constexpr size_t kPacketsMax =
    (kFrameBytesMax + kPiecesMax * kPieceWrapBytesMax + 1 + kAnnexBytesMax) / kPayloadBytesMax + 1;

struct PacketHeader {
  static constexpr uint16_t kNoPiece = 0x7ff;

  FrameNumber frame = 0;
  uint16_t index = 0;
  uint16_t count = 0;   // with `more`, only of the packets that were ready with this one or before it
  Timestamp capture{};  // on the sender's clock
  uint16_t reference_distance = 0;  // frames back; 0 if the frame stands alone
  // The frame is still being encoded. At least one more packet follows those counted, perhaps after a pause.
  bool more = false;
  // Where in the payload the first piece begins that does so in this packet. Pieces that follow a lost packet
  // are found by it.
  uint16_t piece_start = kNoPiece;

  constexpr bool is_last() const { return !more && index + 1 == count; }
  constexpr int count_least() const { return count + (more ? 1 : 0); }  // of the whole frame
};

std::optional<PacketHeader> parse_packet(ByteView packet);
void put_packet_header(ByteWriter& out, const PacketHeader& header);

constexpr uint64_t nonce_of(const PacketHeader& header) {
  return uint64_t{header.frame} << 16 | header.index;
}

}  // namespace sidelink::wire

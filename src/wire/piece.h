// How a piece of a frame lies in the frame's packets: a byte of flags, its index, the length of its video,
// what the frame covers (in a narrowed frame's last piece), the video, and one tag for each receiver.
//
// Each piece has tags of its own because it may be decoded before its frame is whole. A forged one would
// otherwise reach a decoder's references, and through them a later picture.
#pragma once

#include <optional>

#include "wire/frame_tags.h"

namespace sidelink::wire {

// The most that a piece takes besides its video.
inline constexpr size_t kPieceWrapBytesMax = 5 + 13 + kReceiversMax * sizeof(FrameTag);

struct Piece {
  uint8_t index = 0;
  bool last = false;
  Coverage coverage;
  ByteView video;
  ByteView tagged;  // all of it that comes before the tags
  ByteView tags;
  ByteView annex;  // only in a last piece

  size_t size() const { return tagged.size() + tags.size(); }
};

// Appends all but the tags, which the caller makes of those bytes and appends next.
void put_piece(ByteWriter& out, const Piece& piece, size_t tag_count);

// The piece at the start of those bytes. Nothing if it is cut short or malformed.
std::optional<Piece> parse_piece(ByteView bytes);

}  // namespace sidelink::wire

// The bytes of a frame of the built-in encoder: its pieces, one after another, each of which holds one tile.
//
//   varint   the picture's width in pixels, plus 8192 times the tile's halvings
//   varint   the picture's height
//   u8       the tile's left edge, and then its top edge, in macroblocks
//   varint   the tile's width, and then its height, in pixels
//   varint   the number of bytes that follow
//   bytes    a VP8 frame of the tile's coded size (see halving.h)
//
// That VP8 frame is a key frame, or else it is predicted from the same rectangle of the reference's picture
// (see reference_store.h), shrunk as the tile is, as VP8's last frame. Beyond that rectangle its edge pixels
// repeat, even where they end inside a macroblock. A halved tile is spread into its own reference picture,
// and enlarged for the screen. The tile leaves no state for the next one, and takes none from the one before.
// A frame's tiles do not overlap, and together make the whole picture.
#pragma once

#include <vector>

#include "media/picture/halving.h"

namespace sidelink::media {

inline constexpr size_t kTilesMax = 32;

struct TilePiece {
  PictureSize picture;
  Tile tile;
  ByteView coded;
};

Bytes write_piece(const TilePiece& piece);

// Refuses anything but whole pieces of one picture whose tiles make a rectangle. They point into `bytes`.
Result<std::vector<TilePiece>> read_pieces(ByteView bytes);

// The smallest window that holds both.
Window joined(Window a, Window b);
bool overlap(Window a, Window b);

}  // namespace sidelink::media

// The bytes of a frame of the built-in encoder: its pieces, one after another, each of which holds one tile.
//
//   varint   the picture's width in pixels, plus 8192 times the tile's halvings
//   varint   the picture's height
//   u8       the tile's left edge, and then its top edge, in macroblocks
//   varint   the tile's width, and then its height, in pixels
//   varint   the number of bytes that follow
//   bytes    the tile at its coded size (see halving.h), as blocks/syntax.h has it
//
// A tile stands alone, or else it is predicted from its frame's reference (see reference_store.h): from the
// whole picture, or, if it is halved, from the same tile, or else the same rectangle shrunk. A halved tile is
// spread into its own reference picture, and enlarged for the screen. A tile takes nothing from the others of
// its frame. A frame's tiles do not overlap, and together make the whole picture.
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

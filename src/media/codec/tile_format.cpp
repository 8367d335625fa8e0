#include "media/codec/tile_format.h"

#include <algorithm>

#include "media/codec/layout.h"

namespace sidelink::media {
namespace {

constexpr int kHalvingUnit = 8192;

Result<TilePiece> read_piece(ByteReader& in) {
  const auto side = [&] { return static_cast<uint16_t>(std::min<uint64_t>(in.get_varint(), UINT16_MAX)); };
  const auto edge = [&] { return static_cast<uint16_t>(in.get<uint8_t>() * kBlockSide); };
  const int first = side();
  const TilePiece piece{{first % kHalvingUnit, side()},
                        {{edge(), edge(), side(), side()}, first / kHalvingUnit},
                        in.get_bytes(in.get_varint())};
  if (!in.ok()) return fail("a tile is cut short");
  if (Result<> usable = check_size(piece.picture); !usable) return fail(usable.error());
  const auto [x, y, width, height] = piece.tile.window;
  if (!check_size({width, height}) || piece.tile.halvings > kHalvingsMax ||
      !check_size(piece.tile.coded_size()) || x + width > piece.picture.width ||
      y + height > piece.picture.height)
    return fail("a tile of {}x{} at {},{} does not fit its picture", width, height, x, y);
  return piece;
}

}  // namespace

Bytes write_piece(const TilePiece& piece) {
  constexpr size_t kHeaderBytesMax = 16;
  Bytes bytes;
  bytes.reserve(kHeaderBytesMax + piece.coded.size());
  ByteWriter out(bytes);
  out.put_varint(piece.picture.width + kHalvingUnit * piece.tile.halvings);
  out.put_varint(piece.picture.height);
  out.put(static_cast<uint8_t>(piece.tile.window.x / kBlockSide));
  out.put(static_cast<uint8_t>(piece.tile.window.y / kBlockSide));
  out.put_varint(piece.tile.window.width);
  out.put_varint(piece.tile.window.height);
  out.put_varint(piece.coded.size());
  out.put_bytes(piece.coded);
  return bytes;
}

Result<std::vector<TilePiece>> read_pieces(ByteView bytes) {
  std::vector<TilePiece> pieces;
  Window window;
  int area = 0;
  ByteReader in(bytes);
  do {
    const Result<TilePiece> piece = read_piece(in);
    if (!piece) return fail(piece.error());
    if (pieces.size() == kTilesMax) return fail("a frame has over {} tiles", kTilesMax);
    for (const TilePiece& other : pieces)
      if (other.picture != piece->picture || overlap(other.tile.window, piece->tile.window))
        return fail("a frame's tiles overlap, or are of pictures of different sizes");
    window = pieces.empty() ? piece->tile.window : joined(window, piece->tile.window);
    area += area_of(piece->tile.window);
    pieces.push_back(*piece);
  } while (in.remaining() > 0);
  if (area != area_of(window)) return fail("a frame's tiles leave a hole");
  return pieces;
}

bool overlap(Window a, Window b) {
  const Window both = joined(a, b);
  return both.width < a.width + b.width && both.height < a.height + b.height;
}

Window joined(Window a, Window b) {
  const uint16_t x = std::min(a.x, b.x);
  const uint16_t y = std::min(a.y, b.y);
  return {x, y, static_cast<uint16_t>(std::max(a.x + a.width, b.x + b.width) - x),
          static_cast<uint16_t>(std::max(a.y + a.height, b.y + b.height) - y)};
}

}  // namespace sidelink::media

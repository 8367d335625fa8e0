// Which part of a picture a frame covers, and how that part is cut into tiles. It knows nothing of pixels.
//
// The windows form a ladder around the horizon. They grow sideways until one is a band across the whole
// picture, and then upward and downward.
#pragma once

#include <vector>

#include "base/coverage.h"
#include "media/picture/picture.h"

namespace sidelink::media {

inline constexpr int kBlockSide = 16;  // pixels on each side of a macroblock

constexpr int blocks_in(int pixels) { return (pixels + kBlockSide - 1) / kBlockSide; }
constexpr int area_of(Window window) { return window.width * window.height; }
constexpr PictureSize size_of(Window window) { return {window.width, window.height}; }
constexpr Window whole_of(PictureSize size) {
  return {0, 0, static_cast<uint16_t>(size.width), static_cast<uint16_t>(size.height)};
}

// The point at which the road vanishes, as shares of the picture's width and height from its top left corner.
struct Horizon {
  double x = 0.5;
  double y = 0.5;
};

// The windows from the narrowest to the whole picture. Their edges are those of macroblocks or of the
// picture.
std::vector<Window> window_ladder(PictureSize size, Horizon horizon);

// The tiles of one of those windows, in the order of sending: the band, and then outward from it, upward and
// downward in turn, since the tiles nearest to it have the most bytes. The first few always make a rectangle.
// A window no larger than the band is one tile.
std::vector<Window> cut_into_tiles(Window window, PictureSize size, Horizon horizon);

Coverage coverage_of(Window window, PictureSize size, Narrowing cause);

// The window that so many bytes can show of a hard picture. It is for sources that cannot judge their
// pictures: generated frames, and a car's own encoder. `usual_bytes` is the size of a frame at the full rate.
Window typical_window(PictureSize size, Horizon horizon, double bytes, double usual_bytes);

struct PieceShare {
  double area = 0;   // of the whole picture, and so of the time to encode or decode one
  double bytes = 0;  // of this frame's
};

struct TypicalCut {
  Coverage coverage;
  std::vector<PieceShare> pieces;  // in the order of sending
};

// How our encoder cuts a frame of that size from a hard picture of 1280 by 720.
TypicalCut typical_cut(double bytes, double usual_bytes, Narrowing cause);

}  // namespace sidelink::media

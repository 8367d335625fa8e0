// How a picture is cut into tiles, and which of them give up detail. Every layout covers the whole view.
//
// Whatever is far away stands near the horizon, so a band of the full width around it always keeps its
// resolution. What stands below the band is near, and so large. What lies above it is overhead.
#pragma once

#include <span>
#include <vector>

#include "media/picture/halving.h"

namespace sidelink::media {

inline constexpr int kBlockSide = 16;  // pixels on each side of a macroblock

constexpr int blocks_in(int pixels) { return (pixels + kBlockSide - 1) / kBlockSide; }
constexpr int area_of(Window window) { return window.width * window.height; }
constexpr int bottom_of(Window window) { return window.y + window.height; }
constexpr PictureSize size_of(Window window) { return {window.width, window.height}; }
constexpr Window whole_of(PictureSize size) {
  return {0, 0, static_cast<uint16_t>(size.width), static_cast<uint16_t>(size.height)};
}

// The point at which the road vanishes, as shares of the picture's width and height from its top left corner.
// Only its row matters.
struct Horizon {
  double x = 0.5;
  double y = 0.5;
};

// The rows between which the horizon is taken to lie, as shares of the picture's height.
struct HorizonRows {
  double top = 0.5;
  double bottom = 0.5;

  bool operator==(const HorizonRows&) const = default;
};

// How much detail a frame has outside its band, from the most to the least.
enum Grade : uint8_t { kFull, kSoft, kSoftest };

// It holds whatever is far away, also when the horizon is a twelfth of the picture beyond those rows.
Window band_of(PictureSize size, HorizonRows horizon);

// What a frame's tiles are cut for.
struct Sending {
  double bytes = 16'667;
  bool by_rows = false;  // the picture's rows come from the top while it is being encoded
};

// In the order of sending. Their edges are those of macroblocks or of the picture.
std::vector<Tile> cut_into_tiles(PictureSize size, Window band, Grade grade, Sending sending = {});

// The same for the softest grade of what is left of a frame, once its other tiles have gone.
std::vector<Tile> cut_softest(PictureSize size, Window band, std::span<const Tile> left);

Coverage coverage_of(Window sharp, PictureSize size, Narrowing cause);

// Takes from the rows above and below that window the detail that the softest grade gives up.
void soften(Picture& picture, Window sharp);

// What so many bytes can show of a hard picture. It is for sources that cannot judge their pictures:
// generated frames, and a car's own encoder. `usual_bytes` is the size of a frame at the full rate.
Grade typical_grade(double bytes, double usual_bytes);

// The share of the time to encode or decode a whole picture that a tile takes.
double work_of(Tile tile, PictureSize size);

struct PieceShare {
  double area = 0;   // as work_of()
  double bytes = 0;  // of this frame's
  double rows = 1;   // of the picture's, from the top, that it waits for
};

struct TypicalCut {
  Coverage coverage;
  std::vector<PieceShare> pieces;  // in the order of sending
};

// How our encoder cuts a frame of that size from a hard picture of 1280 by 720.
TypicalCut typical_cut(Sending sending, double usual_bytes, Narrowing cause);

}  // namespace sidelink::media

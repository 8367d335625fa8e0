// Parts of a picture at a half, a quarter or an eighth of its resolution. The arithmetic is exact, so that
// every computer gets the same pixels.
#pragma once

#include "media/picture/picture.h"

namespace sidelink::media {

inline constexpr int kHalvingsMax = 3;

// A window of a picture, and how often its resolution is halved each way.
struct Tile {
  Window window;
  int halvings = 0;

  // Rounded up, and even.
  constexpr PictureSize coded_size() const {
    const auto side = [&](int pixels) { return 2 * (((pixels / 2 - 1) >> halvings) + 1); };
    return {side(window.width), side(window.height)};
  }
  bool operator==(const Tile&) const = default;
};

// Fills the window from the top left corner of `part`.
void paste(const Picture& part, Window window, Picture& picture);

// These need at least one halving. `small` has, or is given, the tile's coded size.

// Each pixel of `small` is the mean of those that it stands for.
void shrink(const Picture& picture, Tile tile, Picture& small);
// Fills the tile's window with flat squares, from which shrink() gives `small` back.
void spread(const Picture& small, Tile tile, Picture& picture);
// Fills the tile's window smoothly.
void enlarge(const Picture& small, Tile tile, Picture& picture);

}  // namespace sidelink::media

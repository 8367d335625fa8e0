// Inter prediction: a macroblock's pixels from another place in the reference, and the vectors that its
// neighbours suggest.
#pragma once

#include <algorithm>

#include "media/vp8/macroblock.h"

namespace sidelink::media::vp8 {

// Any vector is safe, however far outside the image it points.
void predict_brightness(const Image& reference, Place place, Motion motion, Pixels& pixels);
void predict_colour(const Image& reference, Place place, Motion motion, Pixels& pixels);

// The absolute error of that prediction's brightness.
int motion_error(const Image& reference, Place place, Motion motion, const Pixels& source);

inline void fetch(const Image& image, Place place, Pixels& pixels) {
  predict_brightness(image, place, {}, pixels);
  predict_colour(image, place, {}, pixels);
}

// A macroblock's 32 rows lie too far apart for the processor to foresee them. A call for each macroblock of a
// row brings that row into the cache. Unless it is inlined early, GCC takes it for dead code.
[[gnu::always_inline]] inline void prefetch(const Image& image, Place place) {
  if (kSide * (place.row + 1) > image.size.height) return;
  const ptrdiff_t stride = image.stride;
  const uint8_t* brightness =
      image.planes[0] + (kSide * place.row + place.column % 4 * 4) * stride + place.column / 4 * 64;
  for (int y = 0; y < 4; ++y) __builtin_prefetch(brightness + y * stride);
  for (const int plane : {1, 2})
    __builtin_prefetch(image.planes[plane] + (kSide / 2 * place.row + place.column % 8) * (stride / 2) +
                       place.column / 8 * 64);
}

// The nearest vector that leaves the macroblock touching the frame.
inline Motion clamped(Motion motion, const Grid& grid, Place place) {
  constexpr int kQuarters = 4 * kSide;
  return motion_of(
      std::clamp<int>(motion.x, -kQuarters * (place.column + 1), kQuarters * (grid.columns() - place.column)),
      std::clamp<int>(motion.y, -kQuarters * (place.row + 1), kQuarters * (grid.rows() - place.row)));
}

// What the three macroblocks above and to the left say of this one's vector (RFC 6386, section 16.3).
struct NearMotion {
  NearMotion(const Grid& grid, Place place);

  Motion best;  // a new vector is sent as its difference from this
  Motion nearest;
  Motion near;
  std::array<uint8_t, 4> probabilities;  // see kMotionModes
};

}  // namespace sidelink::media::vp8

#include "media/codec/seams.h"

#include <algorithm>
#include <cstdlib>

namespace sidelink::media {
namespace {

constexpr int kRowsEachSide = 4;
constexpr int kStepMax = 12;  // grey levels

}  // namespace

void smooth_top_edge(Picture& picture, Window tile) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    const ptrdiff_t stride = picture.width(plane);
    uint8_t* const first = picture.row(plane, tile.y >> shift) + (tile.x >> shift);
    for (uint8_t* below = first; below != first + (tile.width >> shift); ++below) {
      uint8_t* const above = below - stride;
      // What the slopes on both sides do not explain.
      const int step = *below - *above - (below[stride] - *below + *above - above[-stride]) / 2;
      if (std::abs(step) < 2 || std::abs(step) > kStepMax) continue;
      for (int row = 0; row < kRowsEachSide; ++row) {
        const int change = step * (kRowsEachSide - row) / (2 * kRowsEachSide);
        above[-row * stride] = static_cast<uint8_t>(std::clamp(above[-row * stride] + change, 0, 255));
        below[row * stride] = static_cast<uint8_t>(std::clamp(below[row * stride] - change, 0, 255));
      }
    }
  }
}

}  // namespace sidelink::media

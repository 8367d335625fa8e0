#include "media/codec/seams.h"

#include <algorithm>
#include <cstdlib>

namespace sidelink::media {
namespace {

constexpr int kDepth = 4;     // pixels on each side
constexpr int kStepMax = 12;  // grey levels

// `first` is the first pixel beyond the edge. Pixels follow at `along`, and lie `across` apart through the
// edge.
void smooth_edge(uint8_t* first, int length, ptrdiff_t along, ptrdiff_t across) {
  for (int i = 0; i < length; ++i) {
    uint8_t* const after = first + i * along;
    uint8_t* const before = after - across;
    // What the slopes on both sides do not explain.
    const int step = *after - *before - (after[across] - *after + *before - before[-across]) / 2;
    if (std::abs(step) < 2 || std::abs(step) > kStepMax) continue;
    for (int depth = 0; depth < kDepth; ++depth) {
      const int change = step * (kDepth - depth) / (2 * kDepth);
      before[-depth * across] = static_cast<uint8_t>(std::clamp(before[-depth * across] + change, 0, 255));
      after[depth * across] = static_cast<uint8_t>(std::clamp(after[depth * across] - change, 0, 255));
    }
  }
}

}  // namespace

void smooth_seam(Picture& picture, Window a, Window b) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    const int x = std::max(a.x, b.x) >> shift;
    const int y = std::max(a.y, b.y) >> shift;
    const int width = (std::min(a.x + a.width, b.x + b.width) >> shift) - x;
    const int height = (std::min(a.y + a.height, b.y + b.height) >> shift) - y;
    if (height == 0 && width > 0) smooth_edge(picture.row(plane, y) + x, width, 1, picture.width(plane));
    if (width == 0 && height > 2 * kDepth)
      smooth_edge(picture.row(plane, y + kDepth) + x, height - 2 * kDepth, picture.width(plane), 1);
  }
}

}  // namespace sidelink::media

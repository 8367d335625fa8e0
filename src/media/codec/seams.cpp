#include "media/codec/seams.h"

#include <algorithm>
#include <cstdlib>

#include "media/vp8/simd.h"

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

// The same for an edge between two rows, eight pixels at a time.
void smooth_level_edge(uint8_t* first, int length, ptrdiff_t stride) {
  using namespace vp8;
  for (; length >= 8; length -= 8, first += 8) {
    const auto row = [&](int y) { return widen_low(U8x16(U64x2{load<uint64_t>(first + y * stride), 0})); };
    const auto add = [&](int y, I16x8 change) {
      store<uint64_t>(first + y * stride, U64x2(narrow_saturating(row(y) + change, I16x8{}))[0]);
    };
    I16x8 step = row(0) - row(-1) - (row(1) - row(0) + row(-1) - row(-2)) / 2;
    const I16x8 size = step < 0 ? -step : step;
    step &= (size >= 2) & (size <= kStepMax);
    for (int depth = 0; depth < kDepth; ++depth) {
      const I16x8 change = step * static_cast<int16_t>(kDepth - depth) / (2 * kDepth);
      add(-1 - depth, change);
      add(depth, -change);
    }
  }
  smooth_edge(first, length, 1, stride);
}

}  // namespace

void smooth_seam(Picture& picture, Window a, Window b) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    const int x = std::max(a.x, b.x) >> shift;
    const int y = std::max(a.y, b.y) >> shift;
    const int width = (std::min(a.x + a.width, b.x + b.width) >> shift) - x;
    const int height = (std::min(a.y + a.height, b.y + b.height) >> shift) - y;
    if (height == 0 && width > 0) smooth_level_edge(picture.row(plane, y) + x, width, picture.width(plane));
    if (width == 0 && height > 2 * kDepth)
      smooth_edge(picture.row(plane, y + kDepth) + x, height - 2 * kDepth, picture.width(plane), 1);
  }
}

}  // namespace sidelink::media

#include "media/vp8/motion.h"

#include <algorithm>

#include "media/vp8/tables.h"

namespace sidelink::media::vp8 {
namespace {

constexpr int kHalf = kSide / 2;

// A square of one plane, with one more column and row if its prediction lies between pixels.
template <int kLength>
class Patch {
 public:
  Patch(const Image& image, int plane, int x, int y, bool wider, bool higher) {
    constexpr int kShift = kLength == kSide ? 0 : 1;
    const int width = image.size.width >> kShift;
    const int height = image.size.height >> kShift;
    stride_ = image.stride >> kShift;
    if (x >= 0 && y >= 0 && x + kLength + wider <= width && y + kLength + higher <= height) [[likely]] {
      first_ = image.planes[plane] + y * stride_ + x;
    } else {
      first_ = repeat_edges(image.planes[plane], stride_, {width, height}, x, y, room_.data());
      stride_ = kRoomStride;
    }
  }

  const uint8_t* first() const { return first_; }
  ptrdiff_t stride() const { return stride_; }

 private:
  static constexpr int kRoomStride = 4 * kSide;

  // Each row is the nearest stretch that the image has, with that stretch's end pixels repeated on both
  // sides.
  [[gnu::noinline]] static const uint8_t* repeat_edges(const uint8_t* pixels, ptrdiff_t stride,
                                                       PictureSize size, int x, int y, uint8_t* room) {
    const int left = std::clamp(x, 0, size.width - kLength);
    const int after = std::min(left + kLength, size.width - 1);
    for (int i = 0; i <= kLength; ++i) {
      const uint8_t* from = pixels + std::clamp(y + i, 0, size.height - 1) * stride;
      uint8_t* to = room + i * kRoomStride + kSide;
      if (x < 0) store(to - kSide, U8x16{} + from[0]);
      std::memcpy(to, from + left, kLength);
      to[kLength] = from[after];
      if (x > left) store(to + kLength + 1, U8x16{} + from[after]);
    }
    return room + kSide + std::clamp(x - left, -kLength, kLength);
  }

  const uint8_t* first_;
  ptrdiff_t stride_;
  std::array<uint8_t, size_t{kLength + 1} * kRoomStride> room_;
};

// Each pixel, moved by one to three quarters toward the one that lies `next` after it. Two averages of whole
// bytes round just as VP8's bilinear filter does.
template <int kRows, typename Sink>
void blend(const uint8_t* first, ptrdiff_t stride, ptrdiff_t next, int quarters, Sink sink) {
  const uint8_t* outer = first + (quarters == 3 ? next : 0);
  const uint8_t* inner = first + (quarters == 2 ? next : 0);
#pragma GCC unroll 17
  for (int y = 0; y < kRows; ++y) {
    const ptrdiff_t at = y * stride;
    sink(y, average_up(load<U8x16>(outer + at),
                       average_down(load<U8x16>(inner + at), load<U8x16>(first + next + at))));
  }
}

template <typename Sink>
void predict_rows(const Image& reference, Place place, Motion motion, Sink sink) {
  const int right = motion.x & 3;
  const int down = motion.y & 3;
  const Patch<kSide> patch(reference, 0, kSide * place.column + (motion.x >> 2),
                           kSide * place.row + (motion.y >> 2), right != 0, down != 0);
  const uint8_t* first = patch.first();
  ptrdiff_t stride = patch.stride();
  if (down == 0 && right == 0) {
#pragma GCC unroll 16
    for (int y = 0; y < kSide; ++y) sink(y, load<U8x16>(first + y * stride));
    return;
  }
  if (down == 0) return blend<kSide>(first, stride, 1, right, sink);
  std::array<U8x16, kSide + 1> moved;
  if (right != 0) {
    blend<kSide + 1>(first, stride, 1, right, [&](int y, U8x16 row) { moved[y] = row; });
    first = reinterpret_cast<const uint8_t*>(moved.data());
    stride = kSide;
  }
  blend<kSide>(first, stride, stride, down, sink);
}

}  // namespace

[[gnu::flatten]] void predict_brightness(const Image& reference, Place place, Motion motion, Pixels& pixels) {
  predict_rows(reference, place, motion, [&](int y, U8x16 row) { pixels[y] = row; });
}

[[gnu::flatten]] int motion_error(const Image& reference, Place place, Motion motion, const Pixels& source) {
  I32x4 sums{};
  predict_rows(reference, place, motion, [&](int y, U8x16 row) { sums += absolute_errors(row, source[y]); });
  return total(sums);
}

// The colours have half the resolution, so the same vector counts eighths of their pixels.
void predict_colour(const Image& reference, Place place, Motion motion, Pixels& pixels) {
  const auto right = static_cast<int16_t>(motion.x & 7);
  const auto down = static_cast<int16_t>(motion.y & 7);
  const int left = kHalf * place.column + (motion.x >> 3);
  const int top = kHalf * place.row + (motion.y >> 3);
  const Patch<kHalf> blue(reference, 1, left, top, right != 0, down != 0);
  const Patch<kHalf> red(reference, 2, left, top, right != 0, down != 0);
  const auto both = [&](int x, int y) {
    return load_halves(blue.first() + y * blue.stride() + x, red.first() + y * red.stride() + x);
  };
  if (right == 0 && down == 0) {
    for (int y = 0; y < kHalf; ++y) pixels[kSide + y] = both(0, y);
    return;
  }
  const auto between = [](I16x8 a, I16x8 b, int16_t eighths) { return a + (((b - a) * eighths + 4) >> 3); };
  const auto moved = [&](int y) {
    const U8x16 here = both(0, y);
    const U8x16 next = both(right != 0, y);
    return std::array{between(widen_low(here), widen_low(next), right),
                      between(widen_high(here), widen_high(next), right)};
  };
  auto upper = moved(0);
  for (int y = 0; y < kHalf; ++y) {
    const auto lower = moved(y + 1 < kHalf || down != 0 ? y + 1 : y);
    pixels[kSide + y] =
        narrow_saturating(between(upper[0], lower[0], down), between(upper[1], lower[1], down));
    upper = lower;
  }
}

NearMotion::NearMotion(const Grid& grid, Place place) {
  std::array<Motion, 4> found{};  // the first stays zero
  std::array<int, 4> weights{};
  int last = 0;
  const auto count = [&](const Macroblock& neighbour, int weight) {
    const bool inter = neighbour.mode == Mode::kInter;
    const bool moves = inter && neighbour.motion != Motion{};
    last += moves && neighbour.motion != found[last];
    found[moves ? last : 0] = moves ? neighbour.motion : Motion{};
    weights[moves ? last : 0] += inter ? weight : 0;
  };
  count(grid.at(place.column, place.row - 1), 2);
  count(grid.at(place.column - 1, place.row), 2);
  count(grid.at(place.column - 1, place.row - 1), 1);
  weights[1] += last == 3 && found[3] == found[1];
  const int first = weights[2] > weights[1] ? 2 : 1;
  nearest = clamped(found[first], grid, place);
  near = clamped(found[3 - first], grid, place);
  best = weights[first] >= weights[0] ? nearest : Motion{};
  probabilities = {kMotionModes[weights[0]][0], kMotionModes[weights[first]][1],
                   kMotionModes[weights[3 - first]][2], kMotionModes[0][3]};
}

}  // namespace sidelink::media::vp8

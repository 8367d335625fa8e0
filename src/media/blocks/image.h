// A macroblock's pixels from a source or a reference, wherever its motion points.
#pragma once

#include <cstring>

#include "media/blocks/macroblock.h"

namespace sidelink::media::blocks {

// Room for a square of one plane, with all that a prediction may read around it.
template <int kLength>
class Patch {
 public:
  static constexpr int kReach = kReachBefore + kLength + kReachAfter;

  static bool is_inside(PictureSize plane, int x, int y) {
    return (x >= kReachBefore) & (y >= kReachBefore) & (x + kLength + kReachAfter < plane.width) &
           (y + kLength + 2 <= plane.height);
  }

  // Copies a square that may lie partly or wholly outside its plane, and gives its first pixel.
  [[gnu::noinline]] const uint8_t* fill(const uint8_t* pixels, PictureSize plane, int x, int y) {
    x -= kReachBefore;
    y -= kReachBefore;
    // Each row is the nearest stretch that the plane has, between runs of that stretch's end pixels.
    const int length = std::min(kReach, plane.width);
    const int left = std::clamp(x, 0, plane.width - length);
    for (int i = 0; i < kRows; ++i) {
      const uint8_t* const from =
          pixels + std::clamp(y + i, 0, plane.height - 1) * ptrdiff_t{plane.width} + left;
      uint8_t* const to = &room_[i * kStride + kRun];
      if (x < 0) std::memset(to - kRun, from[0], kRun);
      length == kReach ? std::memcpy(to, from, kReach) : std::memcpy(to, from, length);
      if (x + kReach > plane.width) std::memset(to + length, from[length - 1], kRun);
    }
    return &room_[kReachBefore * (kStride + 1) + kRun + std::clamp(x - left, -kReach, length)];
  }

  static constexpr int kRun = 32;
  static constexpr int kStride = 2 * kRun + kReach;

 private:
  static constexpr int kRows = kReachBefore + kLength + 2;

  std::array<uint8_t, size_t{kRows} * kStride> room_;
};

// A picture, and the corner in it of a tile. Beyond its edges, its outermost pixels repeat.
class Image {
 public:
  Image() = default;  // of nothing
  explicit Image(const Picture& picture, int left = 0, int top = 0)
      : first_{picture.row(0, 0), picture.row(1, 0), picture.row(2, 0), picture.width()},
        size_(picture.size()),
        left_(left),
        top_(top) {}

  bool exists() const { return first_.brightness != nullptr; }
  PictureSize size() const { return size_; }
  int x_of(Place place) const { return left_ + kSide * place.column; }
  int y_of(Place place) const { return top_ + kSide * place.row; }
  const uint8_t* brightness_at(int x, int y) const { return first_.brightness + y * first_.stride + x; }

  void fetch(const Kernels& kernels, Place place, Pixels& pixels) const;
  // Any motion is safe, however far outside the picture it points.
  void move_brightness(const Kernels& kernels, Place place, Motion motion, bool smooth, Pixels& pixels) const;
  void move_colour(const Kernels& kernels, Place place, Motion motion, Pixels& pixels) const;

  // A macroblock's 32 rows lie too far apart for the processor to foresee them. A call for each macroblock of
  // a row brings that row into the cache. Unless it is inlined early, GCC takes it for dead code.
  [[gnu::always_inline]] void prefetch(Place place) const {
    const int top = y_of(place);
    if (top + kSide > size_.height) return;
    const auto column = static_cast<unsigned>(place.column);
    const uint8_t* const brightness = brightness_at(left_ + column / 4 * 64, top + column % 4 * 4);
    for (int y = 0; y < 4; ++y) __builtin_prefetch(brightness + y * first_.stride);
    const ptrdiff_t colour = (top / 2 + column % 8) * (first_.stride >> 1) + left_ / 2 + column / 8 * 64;
    __builtin_prefetch(first_.blue + colour);
    __builtin_prefetch(first_.red + colour);
  }

 private:
  Corner<const uint8_t> first_{};
  PictureSize size_{0, 0};
  int left_ = 0;
  int top_ = 0;
};

inline void Image::fetch(const Kernels& kernels, Place place, Pixels& pixels) const {
  const int x = x_of(place);
  const int y = y_of(place);
  if (x + kSide > size_.width || y + kSide > size_.height) [[unlikely]] {
    move_brightness(kernels, place, {}, false, pixels);
    return move_colour(kernels, place, {}, pixels);
  }
  const ptrdiff_t colour = (y >> 1) * (first_.stride >> 1) + (x >> 1);
  kernels.fetch({brightness_at(x, y), first_.blue + colour, first_.red + colour, first_.stride},
                pixels.data());
}

inline void Image::move_brightness(const Kernels& kernels, Place place, Motion motion, bool smooth,
                                   Pixels& pixels) const {
  const int x = x_of(place) + (motion.x >> 2);
  const int y = y_of(place) + (motion.y >> 2);
  const auto move = [&](const uint8_t* first, ptrdiff_t stride) {
    kernels.move_brightness(first, stride, motion.x & 3, motion.y & 3, smooth, pixels.data());
  };
  if (Patch<kSide>::is_inside(size_, x, y)) [[likely]]
    return move(brightness_at(x, y), first_.stride);
  Patch<kSide> patch;
  move(patch.fill(first_.brightness, size_, x, y), Patch<kSide>::kStride);
}

// The colours have half the resolution, so the same motion counts eighths of their pixels.
inline void Image::move_colour(const Kernels& kernels, Place place, Motion motion, Pixels& pixels) const {
  const int x = (x_of(place) >> 1) + (motion.x >> 3);
  const int y = (y_of(place) >> 1) + (motion.y >> 3);
  const PictureSize plane{size_.width >> 1, size_.height >> 1};
  const auto move = [&](const uint8_t* blue, const uint8_t* red, ptrdiff_t stride) {
    kernels.move_colour(blue, red, stride, motion.x & 7, motion.y & 7, &pixels[kColourFirst]);
  };
  if (Patch<kHalf>::is_inside(plane, x, y)) [[likely]] {
    const ptrdiff_t at = ptrdiff_t{y} * plane.width + x;
    return move(first_.blue + at, first_.red + at, plane.width);
  }
  Patch<kHalf> blue;
  Patch<kHalf> red;
  move(blue.fill(first_.blue, plane, x, y), red.fill(first_.red, plane, x, y), Patch<kHalf>::kStride);
}

}  // namespace sidelink::media::blocks

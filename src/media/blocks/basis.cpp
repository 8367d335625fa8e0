#include "media/blocks/basis.h"

namespace sidelink::media::blocks {
namespace {

constexpr int kAgeMax = 64;

constexpr int cells_in(int pixels) { return (pixels + kSide - 1) / kSide; }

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

}  // namespace

void Image::fetch(const Kernels& kernels, Place place, Pixels& pixels) const {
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

void Image::move_brightness(const Kernels& kernels, Place place, Motion motion, bool smooth,
                            Pixels& pixels) const {
  const int x = x_of(place) + (motion.x >> 2);
  const int y = y_of(place) + (motion.y >> 2);
  Patch<kSide> patch;
  const bool inside = Patch<kSide>::is_inside(size_, x, y);
  kernels.move_brightness(inside ? brightness_at(x, y) : patch.fill(first_.brightness, size_, x, y),
                          inside ? first_.stride : Patch<kSide>::kStride, motion.x & 3, motion.y & 3, smooth,
                          pixels.data());
}

// The colours have half the resolution, so the same motion counts eighths of their pixels.
void Image::move_colour(const Kernels& kernels, Place place, Motion motion, Pixels& pixels) const {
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

void Legacy::resize(PictureSize size) {
  columns_ = cells_in(size.width);
  rows_ = cells_in(size.height);
  cells_.assign(static_cast<size_t>(columns_) * rows_, {});
  models_.clear();
  models_.resize(cells_.size());
}

void Legacy::note(Tile tile, int age, const Grid& grid, const Model& model) {
  const Window window = tile.window;
  const int corner = window.y / kSide * columns_ + window.x / kSide;
  const int times = 1 << tile.halvings;
  std::unique_ptr<Model> kept = std::move(models_[corner]);
  for (int row = 0; row < cells_in(window.height); ++row) {
    for (int column = 0; column < cells_in(window.width); ++column) {
      const Motion own = grid.at({column >> tile.halvings, row >> tile.halvings}).motion;
      const int index = corner + row * columns_ + column;
      cells_[index] = {motion_of(own.x * times, own.y * times), corner, std::clamp(age, 1, kAgeMax)};
      models_[index].reset();
    }
  }
  if (!kept) kept = std::make_unique<Model>();
  *kept = model;
  models_[corner] = std::move(kept);
}

void Legacy::hand_on(Tile tile, int age, Basis& basis) const {
  const auto cell_at = [&](int x, int y) -> const Cell& {
    return cells_[std::min((tile.window.y + y) / kSide, rows_ - 1) * columns_ +
                  std::min((tile.window.x + x) / kSide, columns_ - 1)];
  };
  const Model* const model = models_[cell_at(tile.window.width / 2, tile.window.height / 2).corner].get();
  basis.model = model != nullptr ? *model : learnt_model();
  const PictureSize size = tile.coded_size();
  basis.motions.clear();
  for (int y = 0; y < size.height; y += kSide) {
    for (int x = 0; x < size.width; x += kSide) {
      const Cell& cell = cell_at((x + kHalf) << tile.halvings, (y + kHalf) << tile.halvings);
      Motion motion = cell.motion;
      if (cell.age != age || tile.halvings > 0) {
        const int sixty_fourths = 64 * std::clamp(age, 1, kAgeMax) / cell.age;
        const auto scaled = [&](int value) {
          return (value * sixty_fourths + (32 << tile.halvings)) >> (6 + tile.halvings);
        };
        motion = motion_of(scaled(motion.x), scaled(motion.y));
      }
      basis.motions.push_back(motion);
    }
  }
}

}  // namespace sidelink::media::blocks

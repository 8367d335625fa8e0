#include "media/blocks/basis.h"

namespace sidelink::media::blocks {
namespace {

constexpr int kAgeMax = 64;

constexpr int cells_in(int pixels) { return (pixels + kSide - 1) / kSide; }

int median(int a, int b, int c) { return std::max(std::min(a, b), std::min(std::max(a, b), c)); }

// Copies a rectangle that may lie partly or wholly outside its plane.
void copy_repeating(const Picture& picture, int plane, int left, int top, PictureSize size, uint8_t* to, int stride) {
  const int width = picture.width(plane);
  const int before = std::clamp(-left, 0, size.width);
  const int after = std::clamp(left + size.width - width, 0, size.width);
  for (int y = 0; y < size.height; ++y, to += stride) {
    const uint8_t* const row = picture.row(plane, std::clamp(top + y, 0, picture.height(plane) - 1));
    if (before > 0) std::memset(to, row[0], before);
    std::memcpy(to + before, row + std::clamp(left, 0, width), size.width - before - after);
    if (after > 0) std::memset(to + size.width - after, row[width - 1], after);
  }
}

// A square of one plane, with all that a prediction may read around it.
template <int kLength>
class Patch {
 public:
  Patch(const Picture& picture, int plane, int x, int y) {
    x -= kReachBefore;
    y -= kReachBefore;
    if (x >= 0 && y >= 0 && x + kReach <= picture.width(plane) && y + kReach <= picture.height(plane)) [[likely]] {
      first_ = picture.row(plane, y) + x;
      stride_ = picture.width(plane);
    } else {
      copy_repeating(picture, plane, x, y, {kReach, kReach}, room_.data(), kReach);
      first_ = room_.data();
      stride_ = kReach;
    }
  }

  const uint8_t* first() const { return first_ + kReachBefore * (stride_ + 1); }
  ptrdiff_t stride() const { return stride_; }

 private:
  static constexpr int kReach = kReachBefore + kLength + kReachAfter;

  const uint8_t* first_;
  ptrdiff_t stride_;
  std::array<uint8_t, size_t{kReach} * kReach> room_;
};

}  // namespace

Candidates::Candidates(const Basis& basis, const Grid& grid, Place place) {
  const Motion* const own = &basis.motions[place.row * grid.columns() + place.column];
  const Motion earlier = *own;
  Motion left = grid.left_of(place).motion;
  Motion above = grid.above(place).motion;
  if (K(EXTRA, 1)) {
  left.x += left.zoom_x;
  above.y += above.zoom_y;
  }
  if (place.column == 0) left = place.row == 0 ? earlier : above;
  if (place.row == 0) above = left;
  const auto middle = [](Motion a, Motion b, Motion c) { return motion_of(median(a.x, b.x, c.x), median(a.y, b.y, c.y),
                                  median(a.zoom_x, b.zoom_x, c.zoom_x), median(a.zoom_y, b.zoom_y, c.zoom_y)); };
  count = 0;
  const auto add = [&](Motion motion) {
    if (count < K(CANDS, 3) && std::find(motions.begin(), motions.begin() + count, motion) == motions.begin() + count) motions[count++] = motion;
  };
  const int how = K(CAND, 0);
  if (how == 0) add(left), add(above), add(earlier);
  if (how == 1) add(middle(left, above, earlier)), add(left), add(above), add(earlier);
  if (how == 2) add(middle(left, above, earlier)), add(earlier), add(left), add(above);
  if (how == 3) add(earlier), add(left), add(above);
  if (how == 4) add(left), add(above);
  if (how == 5) add(middle(left, above, earlier)), add(above), add(left), add(earlier);
  if (how == 6) add(middle(left, above, place.row > 0 && place.column + 1 < grid.columns() ? grid.at({place.column + 1, place.row - 1}).motion : earlier)), add(earlier), add(left), add(above);
  if (K(ZERO, 0)) add({});
  scattered = std::abs(left.x - above.x) + std::abs(left.y - above.y) > 4;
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
      cells_[index] = {motion_of(own.x * times, own.y * times, own.zoom_x, own.zoom_y), corner, std::clamp(age, 1, kAgeMax)};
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
  basis.model = model != nullptr && K(CARRY, 1) ? *model : learnt_model();
  const PictureSize size = tile.coded_size();
  basis.motions.clear();
  for (int y = 0; y < size.height; y += kSide) {
    for (int x = 0; x < size.width; x += kSide) {
      const Cell& cell = cell_at((x + kHalf) << tile.halvings, (y + kHalf) << tile.halvings);
      Motion motion = cell.motion;
      if (cell.age != age || tile.halvings > 0) {
        const int sixty_fourths = 64 * std::clamp(age, 1, kAgeMax) / cell.age;
        const auto scaled = [&](int value, int halvings) { return (value * sixty_fourths + (32 << halvings)) >> (6 + halvings); };
        motion = motion_of(scaled(motion.x, tile.halvings), scaled(motion.y, tile.halvings), scaled(motion.zoom_x, 0),
                           scaled(motion.zoom_y, 0));
      }
      basis.motions.push_back(motion);
    }
  }
}

void predict_brightness(const Kernels& kernels, const Image& image, Place place, Motion motion, Blur blur, Pixels& pixels) {
  if (K(IMPLIED, 0) && image.picture->width() == 1280) {
    const float x = image.left + kSide * place.column + 8 - 640, y = image.top + kSide * place.row + 8 - 390;
    const float z = 16 * K(IMPLIED, 0) * (motion.x * x + motion.y * y) / (x * x + y * y + 4000);
    motion.zoom_x = motion.zoom_y = std::clamp<int>(z + (z < 0 ? -0.5F : 0.5F), -16, 16);
  }
  const Patch<kSide> patch(*image.picture, 0, image.left + kSide * place.column + (motion.x >> 2),
                           image.top + kSide * place.row + (motion.y >> 2));
  kernels.predict_brightness[blur](patch.first(), patch.stride(),
                                   {2 * (motion.x & 3), 2 * (motion.y & 3), motion.zoom_x, motion.zoom_y}, pixels.data());
}

// The colours have half the resolution, so the same motion counts eighths of their pixels.
void predict_colour(const Kernels& kernels, const Image& image, Place place, Motion motion, Pixels& pixels) {
  const int x = image.left / 2 + kHalf * place.column + (motion.x >> 3);
  const int y = image.top / 2 + kHalf * place.row + (motion.y >> 3);
  const Patch<kHalf> blue(*image.picture, 1, x, y);
  const Patch<kHalf> red(*image.picture, 2, x, y);
  kernels.predict_colour(blue.first(), red.first(), blue.stride(), {motion.x & 7, motion.y & 7, motion.zoom_x, motion.zoom_y},
                         &pixels[kColourFirst]);
}

void fetch(const Image& image, Place place, Pixels& pixels) {
  const Picture& picture = *image.picture;
  const int x = image.left + kSide * place.column;
  const int y = image.top + kSide * place.row;
  if (x + kSide > picture.width() || y + kSide > picture.height()) [[unlikely]] {
    copy_repeating(picture, 0, x, y, {kSide, kSide}, pixels.data(), kSide);
    for (const int plane : {1, 2})
      copy_repeating(picture, plane, x / 2, y / 2, {kHalf, kHalf}, &pixels[first_sample_of(kBlue + plane - 1)], kSide);
    return;
  }
  const ptrdiff_t stride = picture.width();
  const uint8_t* const brightness = picture.row(0, y) + x;
  const uint8_t* const blue = picture.row(1, y / 2) + x / 2;
  const uint8_t* const red = picture.row(2, y / 2) + x / 2;
  for (int row = 0; row < kSide; ++row) std::memcpy(&pixels[kSide * row], brightness + row * stride, kSide);
  for (int row = 0; row < kHalf; ++row) {
    std::memcpy(&pixels[kColourFirst + kSide * row], blue + row * (stride / 2), kHalf);
    std::memcpy(&pixels[kColourFirst + kSide * row + kHalf], red + row * (stride / 2), kHalf);
  }
}

}  // namespace sidelink::media::blocks

#include "media/blocks/basis.h"

namespace sidelink::media::blocks {
namespace {

constexpr int kAgeMax = 64;

constexpr int cells_in(int pixels) { return (pixels + kSide - 1) / kSide; }

}  // namespace

void Legacy::resize(PictureSize size) {
  columns_ = cells_in(size.width);
  rows_ = cells_in(size.height);
  cells_.assign(static_cast<size_t>(columns_) * rows_, {});
  tiles_.clear();
  tiles_.resize(cells_.size());
}

Picture& Legacy::note(Tile tile, int age, const Grid& grid, const Model& model) {
  const Window window = tile.window;
  const int corner = corner_of(tile);
  const int times = 1 << tile.halvings;
  std::unique_ptr<Kept> kept = std::move(tiles_[corner]);
  for (int row = 0; row < cells_in(window.height); ++row) {
    for (int column = 0; column < cells_in(window.width); ++column) {
      const Motion own = grid.at({column >> tile.halvings, row >> tile.halvings}).motion;
      const int index = corner + row * columns_ + column;
      cells_[index] = {motion_of(own.x * times, own.y * times), corner, std::clamp(age, 1, kAgeMax)};
      tiles_[index].reset();
    }
  }
  if (!kept) kept = std::make_unique<Kept>();
  kept->tile = tile;
  kept->model = model;
  return (tiles_[corner] = std::move(kept))->small;
}

const Picture* Legacy::small_of(Tile tile) const {
  const Kept* const kept = tiles_[corner_of(tile)].get();
  return kept != nullptr && kept->tile == tile ? &kept->small : nullptr;
}

void Legacy::hand_on(Tile tile, int age, Basis& basis) const {
  const auto cell_at = [&](int x, int y) -> const Cell& {
    return cells_[std::min((tile.window.y + y) / kSide, rows_ - 1) * columns_ +
                  std::min((tile.window.x + x) / kSide, columns_ - 1)];
  };
  const Kept* const kept = tiles_[cell_at(tile.window.width / 2, tile.window.height / 2).corner].get();
  basis.model = kept != nullptr ? kept->model : learnt_model();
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

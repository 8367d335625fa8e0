// What a tile is predicted from: its reference's pixels, and what that frame's own coding has left behind.
#pragma once

#include <memory>

#include "media/blocks/model.h"
#include "media/picture/halving.h"

namespace sidelink::media::blocks {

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

struct Basis {
  Image image;  // of nothing for a key frame
  Model model = learnt_model();
  std::vector<Motion> motions;  // what the reference's own suggest for each macroblock, in reading order
};

// The motions that a macroblock may inherit, which all differ: what the reference had there, and those to the
// left and above.
struct Candidates {
  Candidates() = default;
  Candidates(const Basis& basis, const Grid& grid, Place place) {
    const Motion earlier = basis.motions[place.row * grid.columns() + place.column];
    const Motion left = place.column > 0 ? grid.left_of(place).motion : earlier;
    const Motion above = place.row > 0 ? grid.above(place).motion : earlier;
    motions[0] = earlier;
    motions[count] = left;
    count += left != earlier;
    motions[count] = above;
    count += int{above != earlier} & int{above != left};
    scattered = std::abs(left.x - above.x) + std::abs(left.y - above.y) > 4;
  }

  std::array<Motion, kCandidatesMax> motions{};
  int count = 1;
  bool scattered = false;  // the neighbours disagree by over a pixel
};

// A frame's motions and its tiles' last chances. Both ends keep it with the frame's picture. A frame's tiles
// may be noted in any order, and on several threads.
class Legacy {
 public:
  void resize(PictureSize size);

  // `age` is that of the frame's reference, in frames.
  void note(Tile tile, int age, const Grid& grid, const Model& model);

  // Sets all but the image, for a tile of a frame that comes `age` frames after this one.
  void hand_on(Tile tile, int age, Basis& basis) const;

 private:
  // One for each macroblock of the whole picture.
  struct Cell {
    Motion motion;   // in the picture's own pixels
    int corner = 0;  // the first cell of its tile
    int age = 1;
  };

  int columns_ = 0;
  int rows_ = 0;
  std::vector<Cell> cells_;
  std::vector<std::unique_ptr<Model>> models_;  // at the corners
};

}  // namespace sidelink::media::blocks

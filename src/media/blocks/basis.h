// What a tile is predicted from: its reference's pixels, and what that frame's own coding has left behind.
#pragma once

#include <memory>

#include "media/blocks/image.h"
#include "media/blocks/model.h"
#include "media/picture/halving.h"

namespace sidelink::media::blocks {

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

// A frame's motions, its tiles' last chances, and the pixels of those that were halved. Both ends keep it
// with the frame's picture. A frame's tiles may be noted in any order, and on several threads.
class Legacy {
 public:
  void resize(PictureSize size);

  // `age` is that of the frame's reference, in frames. It gives the place for a halved tile's pixels.
  Picture& note(Tile tile, int age, const Grid& grid, const Model& model);

  // Those pixels, if the frame had just that tile.
  const Picture* small_of(Tile tile) const;

  // Sets all but the image, for a tile of a frame that comes `age` frames after this one.
  void hand_on(Tile tile, int age, Basis& basis) const;

 private:
  // One for each macroblock of the whole picture.
  struct Cell {
    Motion motion;   // in the picture's own pixels
    int corner = 0;  // the first cell of its tile
    int age = 1;
  };

  struct Kept {
    Tile tile;
    Model model{};
    Picture small;
  };

  int corner_of(Tile tile) const { return tile.window.y / kSide * columns_ + tile.window.x / kSide; }

  int columns_ = 0;
  int rows_ = 0;
  std::vector<Cell> cells_;
  std::vector<std::unique_ptr<Kept>> tiles_;  // at their corners
};

}  // namespace sidelink::media::blocks

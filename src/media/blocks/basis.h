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

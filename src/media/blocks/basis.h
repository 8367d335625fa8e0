// What a tile is predicted from: its reference's pixels, and what that frame's own coding has left behind.
#pragma once

#include <memory>

#include "media/blocks/model.h"
#include "media/picture/halving.h"

namespace sidelink::media::blocks {

// A picture, and the corner in it of the tile's first macroblock. Beyond its edges, its outermost pixels
// repeat.
struct Image {
  const Picture* picture = nullptr;
  int left = 0;
  int top = 0;
};

struct Basis {
  Image image;  // with no picture for a key frame
  Model model = learnt_model();
  std::vector<Motion> motions;  // what the reference's own suggest for each macroblock, in reading order
};

// The motions that a macroblock may inherit. They all differ.
struct Candidates {
  Candidates() = default;
  Candidates(const Basis& basis, const Grid& grid, Place place);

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
    Motion motion;       // in the picture's own pixels
    int corner = 0;      // the first cell of its tile
    int age = 1;
  };

  int columns_ = 0;
  int rows_ = 0;
  std::vector<Cell> cells_;
  std::vector<std::unique_ptr<Model>> models_;  // at the corners
};

// Any motion is safe, however far outside the picture it points.
void predict_brightness(const Kernels& kernels, const Image& image, Place place, Motion motion, Blur blur, Pixels& pixels);
void predict_colour(const Kernels& kernels, const Image& image, Place place, Motion motion, Pixels& pixels);
void fetch(const Image& image, Place place, Pixels& pixels);

// A macroblock's 32 rows lie too far apart for the processor to foresee them. A call for each macroblock of a
// row brings that row into the cache. Unless it is inlined early, GCC takes it for dead code.
[[gnu::always_inline]] inline void prefetch(const Image& image, Place place) {
  const Picture& picture = *image.picture;
  const int top = image.top + kSide * place.row;
  if (top < 0 || top + kSide > picture.height()) return;
  const uint8_t* const brightness = picture.row(0, top + place.column % 4 * 4) + image.left + place.column / 4 * 64;
  for (int y = 0; y < 4; ++y) __builtin_prefetch(brightness + ptrdiff_t{y} * picture.width());
  for (const int plane : {1, 2})
    __builtin_prefetch(picture.row(plane, top / 2 + place.column % 8) + image.left / 2 + place.column / 8 * 64);
}

}  // namespace sidelink::media::blocks

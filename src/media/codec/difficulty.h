// How hard each macroblock of a picture is to encode, judged from a few of its rows before any encoding, and
// the bytes that this predicts. A frame's first tile is sent before the others are encoded, so their sizes
// must be known beforehand, after a change of scene or with an old reference too.
#pragma once

#include <array>
#include <vector>

#include "base/coverage.h"
#include "media/codec/quantiser.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// The macroblocks of one tile, counted by difficulty.
class TileDifficulty {
 public:
  // What a tile like it takes on average. A clip's own tiles are steadily up to a third away from that.
  double typical_bytes(int quantiser, bool key) const;

  static constexpr size_t kGrades = 56;  // four to each doubling of the differences between pixels

 private:
  friend class DifficultyMap;
  std::array<float, kGrades> alone_{};
  std::array<float, kGrades> predicted_{};
};

class DifficultyMap {
 public:
  // Those rows, from the top of a macroblock. `reference` is null if there is none.
  void measure(const Picture& picture, const Picture* reference, int first_row, int end_row);

  TileDifficulty of(Window tile) const;

 private:
  struct Block {
    uint8_t alone = 0;      // its grade in a key frame
    uint8_t predicted = 0;  // and in any other
  };

  int columns_ = 0;
  std::vector<Block> blocks_;
};

}  // namespace sidelink::media

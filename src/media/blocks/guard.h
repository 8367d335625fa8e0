// Gives a macroblock its levels, and keeps small things in sight. Choices by squared error would drop a far
// motorcycle for its bits. So no patch of that size may end much lighter or darker than the source has it,
// also where it lies across macroblocks, and likewise for each colour.
//
// A patch that fails is given a level at a time (see mender.h). If that is not enough, the whole macroblock
// takes a finer step. See journal/small-things.md.
#pragma once

#include <optional>

#include "media/blocks/quantiser.h"

namespace sidelink::media::blocks {

class Guard {
 public:
  Guard(Canvas& canvas, const Effort& effort);

  void follow_step();                                             // for when a row begins with another
  const Quantiser& quantiser() const { return *quantisers_[0]; }  // of the row's own step

  // Macroblocks come in reading order. The trial's pixels become those that a decoder will get.
  void add_levels(const Pixels& source, Place place, const Surroundings& around, bool guarded, Trial& trial,
                  Residual& residual);

 private:
  // The errors of this row of macroblocks, after the last lines of the one above.
  class Lines {
   public:
    Lines() = default;
    Lines(int columns, int side)
        : side_(side), stride_(side * (columns + 1)), errors_(stride_ * (kPatchHeight + side)) {}

    ptrdiff_t stride() const { return stride_; }
    int16_t* turn_to(Place place);

   private:
    int side_ = 0;
    ptrdiff_t stride_ = 0;
    std::vector<int16_t> errors_;
  };

  Canvas& canvas_;
  const Effort& effort_;
  std::array<std::optional<Quantiser>, kFinerMax + 1> quantisers_;
  bool guards_ = false;  // at a fine step nothing can be lost
  std::array<Lines, Picture::kPlanes> planes_;
};

}  // namespace sidelink::media::blocks

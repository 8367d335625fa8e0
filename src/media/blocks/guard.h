// Gives a macroblock its levels, and keeps small things in sight. Choices by squared error would drop a far
// motorcycle for its bits. So no patch of that size may end much lighter or darker than the source has it,
// also where it lies across macroblocks, and no square of 4 colour samples much paler.
//
// A patch that fails is made to look more important to the quantiser, which costs a level or two. If that is
// not enough, the whole macroblock takes a finer step.
#pragma once

#include <optional>

#include "media/blocks/quantiser.h"

namespace sidelink::media::blocks {

class Guard {
 public:
  Guard(Canvas& canvas, const Effort& effort);

  const Quantiser& quantiser() const { return *quantisers_[0]; }  // of the tile's own step

  // Macroblocks come in reading order. The trial's pixels become those that a decoder will get.
  void add_levels(const Pixels& source, Place place, const Surroundings& around, Trial& trial, Residual& residual);

 private:
  int16_t* errors_at(Place place);

  Canvas& canvas_;
  const Effort& effort_;
  std::array<std::optional<Quantiser>, kFinerMax + 1> quantisers_;
  ptrdiff_t stride_;
  // Of this row of macroblocks, after the last lines of the one above. It is empty if the step is so fine that
  // nothing can be lost.
  std::vector<int16_t> errors_;
};

}  // namespace sidelink::media::blocks

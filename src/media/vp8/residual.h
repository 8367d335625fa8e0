// Transforms and quantises the error that prediction leaves, and reverses both (RFC 6386, section 14). A
// level is a quantised coefficient.
#pragma once

#include "media/vp8/macroblock.h"

namespace sidelink::media::vp8 {

class Quantiser {
 public:
  Quantiser(int index, bool key);

  // Transforms and quantises the difference between `source` and `prediction` into `levels`, and zeroes the
  // coefficients that would cost more bits than they are worth. The result has a bit set for each block that
  // still has a coefficient, as Macroblock::coded does.
  uint32_t quantise(const Pixels& source, const Pixels& prediction, Levels& levels) const;

  // Adds the decoded levels to the prediction in `pixels`. A block whose bit in `coded` is clear must hold
  // zeros.
  void add_residual(const Levels& levels, uint32_t coded, Pixels& pixels) const;

 private:
  // For one kind of block.
  struct Steps {
    Steps(int dc_step, int ac_step, int rounding);

    bool quantise(I16x8 upper, I16x8 lower, int block, Levels& levels) const;

    // The first is for the block's upper two rows, and the second for its lower two.
    std::array<I16x8, 2> steps;
    std::array<I16x8, 2> reciprocals;
    std::array<I16x8, 2> roundings;
    // No block whose coefficients are all this small is sent. The first is for two blocks' first columns.
    std::array<I16x8, 2> faint;
  };

  Steps brightness_;
  Steps colour_;
  Steps y2_;
};

}  // namespace sidelink::media::vp8

// What prediction leaves over, transformed and quantised (RFC 6386, section 14), and the way back.
#pragma once

#include "media/vp8/macroblock.h"

namespace sidelink::media::vp8 {

class Quantiser {
 public:
  explicit Quantiser(int index);

  // Gives Macroblock::coded. It drops the levels that would cost more bits than they are worth.
  uint32_t quantise(const Pixels& source, const Pixels& prediction, Levels& levels) const;

  // Turns a prediction into the pixels that every decoder gets. Blocks that are not coded must be zero.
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

// Finds the one level that does most for a patch whose mean is off, against what it costs in bits and in
// error elsewhere. See journal/one-level-at-a-time.md.
#pragma once

#include "media/blocks/quantiser.h"

namespace sidelink::media::blocks {

struct Fault {
  int last = 0;    // the sample at which the patch ends. It may begin in an earlier macroblock
  int sum = 0;     // of its errors
  int excess = 0;  // by which that is too large
};

// The trial has levels of that step, or none. Its pixels are those that they give, and are left as they are.
void add_mending_level(const Canvas& canvas, const Pixels& source, Fault fault, int finer, Trial& trial,
                       Residual& residual);

}  // namespace sidelink::media::blocks

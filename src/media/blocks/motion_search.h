// Two quick ways to guess a macroblock's motion. Their guesses are then judged like any other prediction.
#pragma once

#include <span>

#include "media/blocks/basis.h"

namespace sidelink::media::blocks {

struct FarSearch {
  const Image& source;
  const Image& reference;
  Place place;
  int moves = 0;      // at most, of each length
  int scanned = 0;    // pixels each way, of which all are tried first
  int move_cost = 0;  // of not staying at the start
};

// Goes by whole pixels from the best of those motions. It gives `start` if nothing is better.
Motion search_far(const FarSearch& search, Motion start, std::span<const Motion> hints);

// One step of Gauss and Newton's method, which takes the error to be the slopes times a change of motion. It
// gives `start` if that would take less than `gain_min` off the squared error.
Motion step_along(const Slopes& slopes, Motion start, float bit_price, float gain_min);

}  // namespace sidelink::media::blocks

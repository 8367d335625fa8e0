// How hard an encoder looks for a better way to code each macroblock. The format is the same at any effort.
#pragma once

namespace sidelink::media::blocks {

struct Effort {
  float thrift;       // scales the costs under which a search is not worth its time
  float trust;        // scales the share of its neighbours' cost at which a macroblock is taken to be fine
  int far_moves;      // of each length
  int scanned;        // every whole pixel within this reach is tried too
  int slope_steps;    // see step_along()
  int polish_rounds;  // of quarter pixels each way
  int smooth_apart;   // where the neighbours agree on smoothing, it is questioned in one of 1, 2 or 4
                      // macroblocks
  float doubt;        // predictions whose rough costs are within this factor are compared by a transform
  float intra_hope;   // the other intra modes are tried if the first is within this factor of the reference's
};

// From 4, which tries the most, to 16. See journal/own-format.md for what each gains.
constexpr Effort effort_at(int speed) {
  if (speed > 14) return {1.5F, 1.6F, 3, 0, 1, 0, 4, 0, 1};
  if (speed > 8) return {1, 1.2F, 10, 0, 2, 0, 2, 0, 1.25F};
  if (speed > 6) return {0.28F, 0.7F, 12, 0, 2, 0, 1, 0, 1.45F};
  return {0.17F, 0, 12, 7 * (6 - speed), 3, 2, 1, 1.4F, 2};
}

}  // namespace sidelink::media::blocks

// Chooses a macroblock's transforms and levels by what they cost: their squared error, plus a price for each
// bit.
#pragma once

#include "media/blocks/canvas.h"

namespace sidelink::media::blocks {

// One way to predict a macroblock.
struct Trial {
  Macroblock block;
  int error = 0;        // of the brightness, squared
  float mode_cost = 0;  // of the bits that say how it is predicted
  float rough_cost = 0;
  float saving = -1;  // what a whole transform is likely to take off the error, or below zero if it is not made
  Pixels pixels;
  alignas(32) std::array<int16_t, kPairSamples> whole;  // that transform's coefficients
};

struct Residual {
  Ends ends{};
  Levels levels;
};

class Quantiser {
 public:
  // For one step of the canvas's tile.
  Quantiser(Canvas& canvas, int finer);

  float bit_price() const { return bit_price_; }

  // The trial's likely cost with levels for its brightness.
  float estimate(const Pixels& source, Trial& trial) const {
    if (trial.saving < 0)
      trial.saving = static_cast<float>(canvas_.kernels().transform_whole(source.data(), trial.pixels.data(),
                                                                          estimators_[kWhole], trial.whole.data())) / 16;
    return trial.mode_cost + static_cast<float>(trial.error) - trial.saving;
  }

  // Sets the pattern of the trial's macroblock. If it is thorough, it quantises both sizes of transform.
  void quantise(const Pixels& source, Trial& trial, const Surroundings& around, bool thorough, Residual& residual) const;

 private:
  float choose_levels(const int16_t* coefficients, LevelChances& chances, Kind kind, int busy, int& end, int16_t* levels) const;
  float quantise_blocks(const int16_t* coefficients, Kind kind, int first, const Surroundings& around, Macroblock& block, Residual& residual) const;

  Canvas& canvas_;
  uint8_t finer_;
  float bit_price_;
  std::array<int, kKinds> steps_{};
  std::array<float, kKinds> reciprocals_{};
  std::array<float, kKinds> weights_{};  // in bits, of the square of a step
  std::array<Estimator, kKinds> estimators_;
};

}  // namespace sidelink::media::blocks

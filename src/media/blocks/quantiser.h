// Chooses a macroblock's transforms and levels by what they cost: their squared error, plus a price for each
// bit.
#pragma once

#include "media/blocks/canvas.h"

namespace sidelink::media::blocks {

struct Residual {
  Ends ends{};
  Levels levels;
};

class Quantiser {
 public:
  // For one step of the canvas's tile.
  Quantiser(Canvas& canvas, int finer);

  float bit_price() const { return bit_price_; }

  // A quick guess at the cost of the brightness, by a whole transform, which it leaves in `coefficients`.
  float estimate(const Pixels& source, const Pixels& prediction, Levels& coefficients) const {
    return static_cast<float>(canvas_.kernels().transform_whole(source.data(), prediction.data(), estimators_[kWhole],
                                                                coefficients.data())) / 16;
  }

  // Sets the block's pattern, and gives the cost against that of no levels. `coefficients` and `whole_cost` are
  // those of estimate(). With `thorough`, both sizes of transform are really quantised.
  float quantise(const Pixels& source, const Pixels& prediction, Levels& coefficients, float whole_cost,
                 const Surroundings& around, bool thorough, Macroblock& block, Residual& residual) const;

 private:
  float choose_levels(const int16_t* coefficients, LevelChances& chances, Kind kind, int busy, int& end, int16_t* levels) const;
  float quantise_pair(const Levels& coefficients, int first, const Surroundings& around, Macroblock& block, Residual& residual) const;

  Canvas& canvas_;
  uint8_t finer_;
  float bit_price_;
  std::array<int, kKinds> steps_{};
  std::array<Estimator, kKinds> estimators_;
};

}  // namespace sidelink::media::blocks

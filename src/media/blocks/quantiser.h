// Chooses a macroblock's transforms and levels by what they cost: their squared error, plus a price for each
// bit.
#pragma once

#include <optional>

#include "media/blocks/canvas.h"
#include "media/blocks/effort.h"

namespace sidelink::media::blocks {

inline constexpr float kHopeless = 1e30F;  // a cost
inline constexpr float kBitPrice = 0.11F;  // in squared steps

// One way to predict a macroblock.
struct Trial {
  Macroblock block;
  int error = 0;                // of the brightness, squared
  float mode_cost = 0;          // of the bits that say how it is predicted
  float rough_cost = 0;         // the two together, once the error's mean is mended
  std::optional<float> saving;  // what a whole transform is likely to take off the error, once it is made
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
  Quantiser(Canvas& canvas, const Effort& effort, int finer);

  float bit_price() const { return bit_price_; }

  // The trial's likely cost with levels for its brightness.
  float estimate(const Pixels& source, Trial& trial) const {
    if (!trial.saving)
      trial.saving = static_cast<float>(canvas_.kernels().transform_whole(
                         source.data(), trial.pixels.data(), scales_[kWhole].estimator, trial.whole.data())) /
                     16;
    return trial.mode_cost + static_cast<float>(trial.error) - *trial.saving;
  }

  // Sets the pattern of the trial's macroblock. The residual holds only for the pairs that have levels.
  void quantise(const Pixels& source, Trial& trial, const Surroundings& around, Residual& residual) const;

 private:
  // For one kind of transform.
  struct Scale {
    Estimator estimator;
    Rounding rounding;
    float surplus_bits = 0;  // what each unit of a surplus is worth
  };

  float quantise_blocks(const int16_t* coefficients, Kind kind, int first, Macroblock& block,
                        Residual& residual) const;

  Canvas& canvas_;
  uint8_t finer_;
  float bit_price_;
  float detail_min_;  // the error under which four small transforms are not tried
  float tint_min_;    // and the colours'
  std::array<Scale, kKinds> scales_;
};

}  // namespace sidelink::media::blocks

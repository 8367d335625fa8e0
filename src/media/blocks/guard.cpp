#include "media/blocks/guard.h"

namespace sidelink::media::blocks {
namespace {

constexpr int kUnguardedStepMax = 24;

// A road user of 40 grey levels must keep 20. Its surroundings and the loop filter take some of the rest.
constexpr int kPatchErrorMax = 11 * kPatchWidth * kPatchHeight;
// This much more is let go in each round, since part of a patch may be in macroblocks that are already sent.
constexpr int kPatchEasing = 8;
constexpr int kSquareErrorMax = 16 * 4 * 4;

constexpr int kStress = 12;  // grey levels
constexpr int kStressesMax = 6;

constexpr int kLinesAbove = kPatchHeight - 1;

// Moves the patch with that sum of errors further from its prediction.
void stress(const Levels& sums, int worst, Pixels& aim) {
  const auto* const found = std::find_if(sums.begin(), sums.begin() + kColourFirst, [&](int sum) { return std::abs(sum) == worst; });
  const int last = static_cast<int>(found - sums.begin());
  for (int y = std::max(0, last / kSide - kLinesAbove); y <= last / kSide; ++y)
    for (int x = std::max(0, last % kSide - kPatchWidth + 1); x <= last % kSide; ++x)
      aim[kSide * y + x] += *found > 0 ? kStress : -kStress;
}

}  // namespace

Guard::Guard(Canvas& canvas, const Effort& effort)
    : canvas_(canvas), effort_(effort), stride_(kSide * (canvas.grid().columns() + 1)) {
  quantisers_[0].emplace(canvas, effort, 0);
  if (canvas.header().step > kUnguardedStepMax) errors_.resize(stride_ * (kLinesAbove + kSide));
}

int16_t* Guard::errors_at(Place place) {
  if (place.column == 0) std::copy_n(&errors_[kSide * stride_], kLinesAbove * stride_, errors_.begin());
  return &errors_[kLinesAbove * stride_ + kSide * (place.column + 1)];
}

void Guard::add_levels(const Pixels& source, Place place, const Surroundings& around, Trial& trial, Residual& residual) {
  int finer = 0;
  const auto quantise = [&](const Pixels& aim) {
    quantisers_[finer]->quantise(aim, trial, around, residual);
    if (trial.block.coded != 0) canvas_.add_residual(trial.block, residual.levels, trial.pixels);
  };
  if (errors_.empty()) return quantise(source);

  const Kernels& kernels = canvas_.kernels();
  int16_t* const errors = errors_at(place);
  const Pixels prediction = trial.pixels;
  Pixels aim;
  Levels sums;
  quantise(source);
  for (int round = 0;; ++round) {
    const int worst = kernels.sum_patches(source.data(), trial.pixels.data(), errors, stride_, sums.data());
    const bool faint = worst > kPatchErrorMax + kPatchEasing * round;
    if (finer == kFinerMax ||
        (!faint && kernels.worst_square(&source[kColourFirst], &trial.pixels[kColourFirst]) <= kSquareErrorMax))
      return;
    if (round == 0) aim = source;
    if (faint && round < kStressesMax) {
      stress(sums, worst, aim);
      trial.error = kernels.brightness_error(aim.data(), prediction.data()).squares;
    } else if (!quantisers_[++finer]) {
      quantisers_[finer].emplace(canvas_, effort_, finer);
    }
    trial.pixels = prediction;
    trial.saving.reset();
    quantise(aim);
  }
}

}  // namespace sidelink::media::blocks

#include "media/blocks/mender.h"

#include <cmath>

#include "media/blocks/kernels/cosine.h"

namespace sidelink::media::blocks {
namespace {

using Frequencies = std::array<float, kHalf>;

// For each frequency of an orthonormal DCT, the sum of its samples before each place.
template <int kLength>
constexpr auto kWaveSums = [] {
  constexpr float kScale = (kLength == kSide ? 0.35355F : 0.5F) / 32768;
  std::array<Frequencies, kSide + 1> sums{};
  for (int n = 0; n < kLength; ++n)
    for (int k = 0; k < kHalf; ++k)
      sums[n + 1][k] =
          sums[n][k] + kScale * static_cast<float>(cosine(k == 0 ? 8 : (2 * n + 1) * k * kSide / kLength));
  return sums;
}();

// Of the samples that end with `last`, as far as they lie in the transform.
Frequencies wave_sums(int length, int last, int count) {
  const auto& sums = length == kSide ? kWaveSums<kSide> : kWaveSums<kHalf>;
  const Frequencies& end = sums[std::clamp(last + 1, 0, length)];
  const Frequencies& first = sums[std::clamp(last + 1 - count, 0, length)];
  Frequencies between;
  for (int k = 0; k < kHalf; ++k) between[k] = end[k] - first[k];
  return between;
}

struct Choice {
  float cost = kHopeless;  // in bits
  int index = 0;           // of the block
  bool whole = false;
  int place = 0;
  int change = 0;
};

}  // namespace

void add_mending_level(const Canvas& canvas, const Pixels& source, const Pixels& pixels, Fault fault, int finer,
                       Macroblock& block, Residual& residual) {
  const bool colour = fault.last >= kColourFirst;
  const auto step = static_cast<float>(canvas.step_of(finer, colour));
  const auto excess = static_cast<float>(fault.excess);
  alignas(32) std::array<int16_t, kPairSamples> errors;
  static constexpr Estimator kNoEstimator{};
  static constexpr Levels kNoLevels{};
  Choice best;
  const auto weigh = [&](int index, bool whole, float opening_bits) {
    const int first = first_sample_of(index);
    const int length = whole ? kSide : kHalf;
    const Frequencies across = wave_sums(length, fault.last % kSide - first % kSide, kPatchWidth);
    const Frequencies down =
        wave_sums(length, fault.last / kSide - first / kSide, colour ? kColourPatchHeight : kPatchHeight);
    const bool coded = (block.coded >> index & 1) != 0;
    const auto end = static_cast<float>(coded ? residual.ends[index] : 0);
    const int16_t* const levels = coded ? &residual.levels[first] : kNoLevels.data();
    const float gain = (fault.sum > 0 ? step : -step) / 4 / excess;
    const float worth = K(GV,14), spare = K(GS,1), care = K(GD,1.15) / 0.12F, b0 = K(GB0,3.5), b1 = K(GB1,.05), b2 = K(GB2,.15), b3 = K(GB3,4), most = K(GM,3);
    const float per_step = 2 / step;
    std::array<float, kLevels> costs;
    for (int u = 0; u < kHalf; ++u) {
      for (int v = 0; v < kHalf; ++v) {
        const int place = kSide * u + v;
        const float effect = gain * across[u] * down[v];
        const float sign = std::copysign(1.0F, effect);
        const float size = std::abs(effect);
        const float rank = kScan.ranks[place];
        const float level = levels[place];
        const float fresh = b0 + b1 * rank + b2 * (std::abs(rank - end) + rank - end) / 2;
        const float had = std::abs(level) - std::abs(std::abs(level) - 1) + 1;  // 0 or 2
        const float against = std::abs(level) - sign * level;
        costs[kHalf * u + v] = fresh + had * (b3 - fresh) / 2 + 1000 * against + care * (1 - per_step * sign * errors[place + first % kSide]) -
                               worth * (size + 1 - std::abs(size - 1)) / 2 - spare * (size + most - std::abs(size - most)) / 2;
      }
    }
    const auto found = static_cast<int>(std::ranges::min_element(costs) - costs.begin());
    const float cost = costs[found] + (coded ? 0 : opening_bits);
    const int u = found / kHalf, v = found % kHalf;
    if (cost < best.cost) best = {cost, index, whole, kSide * u + v, gain * across[u] * down[v] > 0 ? 1 : -1};
  };
  const auto transform = [&](auto kernel, int index) {
    kernel(&source[first_sample_of(index)], &pixels[first_sample_of(index)], kNoEstimator, errors.data());
  };
  const Kernels& kernels = canvas.kernels();
  const int right = fault.last % kSide;
  const int bottom = fault.last / kSide;
  if (colour) {
    transform(kernels.transform_pair, kBlue);
    weigh(kBlue + right / kHalf, false, 0);
  } else {
    if (!block.split) {
      transform(kernels.transform_whole, 0);
      weigh(0, true, 0);
    }
    if (block.split || (block.coded & kBrightnessBlocks) == 0) {
      for (int row = std::max(0, bottom + 1 - kPatchHeight) / kHalf; row <= bottom / kHalf; ++row) {
        transform(kernels.transform_pair, 2 * row);
        for (int column = std::max(0, right + 1 - kPatchWidth) / kHalf; column <= right / kHalf; ++column)
          weigh(2 * row + column, false, block.split ? K(GO1,3) : K(GO2,2));
      }
    }
  }

  const int first = first_sample_of(best.index);
  if ((block.coded >> best.index & 1) == 0) {
    // A pair is added as one, so the other of it must have zeros too.
    const bool alone = (block.coded >> (best.index ^ 1) & 1) == 0;
    for (int y = 0; y < kHalf; ++y) {
      clear(&residual.levels[first + kSide * y], sizeof(int16_t) * kHalf);
      if (alone) clear(&residual.levels[(first ^ kHalf) + kSide * y], sizeof(int16_t) * kHalf);
    }
    residual.ends[best.index] = 0;
  }
  residual.levels[first + best.place] = static_cast<int16_t>(residual.levels[first + best.place] + best.change);
  residual.ends[best.index] = std::max<int>(residual.ends[best.index], kScan.ranks[best.place]);
  block.coded |= best.whole ? kBrightnessBlocks : 1U << best.index;
  block.split = colour ? block.split : !best.whole;
  block.finer = static_cast<uint8_t>(finer);
}

}  // namespace sidelink::media::blocks

#include "media/blocks/mender.h"

#include <cmath>

#include "media/blocks/kernels/cosine.h"

namespace sidelink::media::blocks {
namespace {

// A level is judged by its bits and error for each share of the excess that it takes away. Taking more than
// all helps the patches around it a little.
constexpr float kSpareWorth = 0.07F;
constexpr float kSpareMax = 3;  // excesses
// This is added to each level's bits, or one that costs next to nothing and helps no more would win.
constexpr float kRoundBits = 5;
constexpr float kWorthMin = 0.001F;

// Guesses at bits: for a level where there is one already, for a new one, for each place before it and again
// for each past its block's end, and for a quarter that had no levels.
constexpr float kLargerBits = 4;
constexpr float kLevelBits = 3.5F;
constexpr float kRankBits = 0.05F;
constexpr float kBeyondBits = 0.15F;
constexpr float kQuarterBits = 2.5F;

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
  float cost = kHopeless;
  int index = 0;  // of the block
  bool whole = false;
  int place = 0;
  int change = 0;
};

class Search {
 public:
  Search(const Canvas& canvas, const Pixels& source, Fault fault, int finer, const Trial& trial,
         const Residual& residual)
      : kernels_(canvas.kernels()),
        source_(source),
        fault_(fault),
        trial_(trial),
        residual_(residual),
        colour_(fault.last >= kColourFirst),
        step_(static_cast<float>(canvas.step_of(finer, colour_))) {}

  // Among the transforms that the patch touches, and that the macroblock has or could still take.
  Choice best() {
    const Macroblock& block = trial_.block;
    const int right = fault_.last % kSide;
    const int bottom = fault_.last / kSide;
    if (colour_) {
      transform(kernels_.transform_pair, kBlue);
      weigh(kBlue + right / kHalf, false);
      return best_;
    }
    if (!block.split) {
      transform(kernels_.transform_whole, 0);
      weigh(0, true);
      if ((block.coded & kBrightnessBlocks) != 0) return best_;
    }
    for (int row = std::max(0, bottom + 1 - kPatchHeight) / kHalf; row <= bottom / kHalf; ++row) {
      transform(kernels_.transform_pair, 2 * row);
      for (int column = std::max(0, right + 1 - kPatchWidth) / kHalf; column <= right / kHalf; ++column)
        weigh(2 * row + column, false);
    }
    return best_;
  }

 private:
  void transform(decltype(Kernels::transform_pair) kernel, int index) {
    static constexpr Estimator kUnused{};
    kernel(&source_[first_sample_of(index)], &trial_.pixels[first_sample_of(index)], kUnused, errors_.data());
  }

  // Each of that block's levels may move one step the way that helps, unless that is toward zero.
  void weigh(int index, bool whole) {
    static constexpr Levels kNone{};
    const int first = first_sample_of(index);
    const int length = whole ? kSide : kHalf;
    const Frequencies across = wave_sums(length, fault_.last % kSide - first % kSide, kPatchWidth);
    const Frequencies down =
        wave_sums(length, fault_.last / kSide - first / kSide, colour_ ? kColourPatchHeight : kPatchHeight);
    const bool coded = (trial_.block.coded >> index & 1) != 0;
    const auto end = static_cast<int16_t>(coded ? residual_.ends[index] : 0);
    const int16_t* const levels = coded ? &residual_.levels[first] : kNone.data();
    const int16_t* const errors = &errors_[first % kSide];
    const float scale = (fault_.sum > 0 ? step_ : -step_) / static_cast<float>(4 * fault_.excess);
    const float per_half_step = 2 / step_;
    const float opening = kRoundBits + (coded || whole ? 0 : kQuarterBits);
    std::array<float, kLevels> costs;
    for (int u = 0; u < kHalf; ++u) {
#pragma GCC unroll 1
      for (int v = 0; v < kHalf; ++v) {
        const int place = kSide * u + v;
        const float help = scale * across[u] * down[v];
        const float sign = std::copysign(1.0F, help);
        const float had = sign * static_cast<float>(levels[place]);
        const int16_t rank = kScan.ranks[place];
        const float fresh = kLevelBits + kRankBits * static_cast<float>(rank) +
                            kBeyondBits * static_cast<float>(std::max(rank, end) - end);
        const float error = (1 - sign * per_half_step * static_cast<float>(errors[place])) / kBitPrice;
        const float worth =
            kWorthMin + std::min(sign * help, 1.0F) + kSpareWorth * std::min(sign * help, kSpareMax);
        costs[kHalf * u + v] =
            had < 0 ? kHopeless : (opening + (had > 0 ? kLargerBits : fresh) + error) / worth;
      }
    }
    Frequencies cheapest;
    cheapest.fill(kHopeless);
    for (int u = 0; u < kHalf; ++u)
      for (int v = 0; v < kHalf; ++v) cheapest[v] = std::min(cheapest[v], costs[kHalf * u + v]);
    const float least = std::ranges::min(cheapest);
    if (least >= best_.cost) return;
    const auto found = static_cast<int>(std::ranges::find(costs, least) - costs.begin());
    const int u = found / kHalf;
    const int v = found % kHalf;
    best_ = {least, index, whole, kSide * u + v, scale * across[u] * down[v] > 0 ? 1 : -1};
  }

  const Kernels& kernels_;
  const Pixels& source_;
  Fault fault_;
  const Trial& trial_;
  const Residual& residual_;
  bool colour_;
  float step_;
  alignas(32) std::array<int16_t, kPairSamples> errors_{};  // the transform of what the levels leave
  Choice best_;
};

}  // namespace

void add_mending_level(const Canvas& canvas, const Pixels& source, Fault fault, int finer, Trial& trial,
                       Residual& residual) {
  const Choice best = Search(canvas, source, fault, finer, trial, residual).best();
  if (best.change == 0) return;
  Macroblock& block = trial.block;
  const int first = first_sample_of(best.index);
  // A pair is added as one, so the other of it must have zeros too, unless it has levels.
  for (const int index : {best.index, best.index ^ 1}) {
    if ((block.coded >> index & 1) != 0) continue;
    for (int y = 0; y < kHalf; ++y)
      clear(&residual.levels[first_sample_of(index) + kSide * y], sizeof(int16_t) * kHalf);
    residual.ends[index] = 0;
  }
  int16_t& level = residual.levels[first + best.place];
  level = static_cast<int16_t>(level + best.change);
  residual.ends[best.index] = std::max<int>(residual.ends[best.index], kScan.ranks[best.place]);
  block.coded |= best.whole ? kBrightnessBlocks : 1U << best.index;
  block.finer = static_cast<uint8_t>(finer);
  if (best.index < kBlue) block.split = !best.whole;
}

}  // namespace sidelink::media::blocks

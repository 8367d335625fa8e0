#include "media/blocks/quantiser.h"

#include "media/blocks/meter.h"

namespace sidelink::media::blocks {
namespace {

constexpr float kBitPrice = 0.12F;  // in squared steps

// These are in steps. A block's last coefficient must be over its knee, which rises with each diagonal.
constexpr float kKnee = 0.67F;
constexpr std::array<float, kKinds> kKneeRises{0.025F, 0.035F, 0.035F};
constexpr float kSlope = 0.35F;
constexpr float kSteepMax = 1.5F;
constexpr float kFaint = 0.6F;
constexpr float kRounding = 0.38F;  // under a half, since a larger level has more bits

// Guesses at bits. A level has its sign, and makes the zeros near it dearer.
constexpr float kLevelBits = 1.2F;
constexpr float kLargerLevelBits = 1.5F;
constexpr int kDearestSize = 6;
constexpr float kEndingBits = 1.5F;
constexpr float kEndingGroupBits = 0.85F;
constexpr float kSmallBlockBits = 1;
constexpr float kSplitBits = 4;
constexpr float kSavingBitsMin = 0.5F;  // for a transform to be quantised at all

// The errors under which a whole transform is not tried, and four small ones.
constexpr float kErrorBitsMin = 6;
constexpr float kDetailBitsMin = 90;
constexpr float kSecondSizeShareMin = 0.7F;  // of the likelier one's saving

// In the pixels' own scale, which is a quarter of the coefficients'.
float squared_step(const Canvas& canvas, int finer, Kind kind) {
  const int step = canvas.step_of(finer, kind == kColour);
  return static_cast<float>(step * step) / 16;
}

}  // namespace

Quantiser::Quantiser(Canvas& canvas, const Effort& effort, int finer)
    : canvas_(canvas),
      finer_(static_cast<uint8_t>(finer)),
      both_sizes_(effort.both_sizes),
      bit_price_(kBitPrice * squared_step(canvas, finer, kWhole)),
      detail_min_(kDetailBitsMin * effort.thrift * bit_price_) {
  for (const Kind kind : {kWhole, kQuarter, kColour}) {
    const auto step = static_cast<float>(canvas.step_of(finer, kind == kColour));
    Scale& scale = scales_[kind];
    scale.per_step = 1 / step;
    scale.step_bits = squared_step(canvas, finer, kind) / bit_price_;
    scale.faint = static_cast<int>(kFaint * step);
    for (int place = 0; place < kPairSamples; ++place) {
      const int diagonal = place / kSide + place % kHalf;
      scale.estimator.knees[place] =
          static_cast<int16_t>(step * (kKnee + kKneeRises[kind] * static_cast<float>(diagonal)));
    }
    scale.estimator.slope = static_cast<int16_t>(kSlope * step);
    scale.estimator.steep_max = static_cast<int16_t>(kSteepMax * step);
  }
}

// Goes back from the last coefficient that is worth a thought, and takes the cheaper of its level and zero
// for each. Then it ends the block where that costs least, if anywhere. It gives the cost in bits, against
// that of no levels.
[[gnu::flatten]] float Quantiser::choose_levels(const int16_t* coefficients, const LevelChances& chances,
                                                Kind kind, int& end, int16_t* levels) const {
  const Scale& scale = scales_[kind];
  const int first_end = end;
  Crowding crowding;
  float sum = 0;            // of the ranks so far
  float least = kHopeless;  // what ending earlier adds to the whole sum
  int best_end = 0;
  for (int rank = first_end; rank > 0; --rank) {
    const Spot spot = kScan.spots[rank];
    const size_t crowd = crowding.at(spot.place);
    const Chance any = chances.any[spot.region][crowd];
    const int value = std::abs(coefficients[spot.place]);
    const float dropped = bits_of(any, false);
    if (value <= scale.faint) {
      sum += dropped;
      continue;
    }
    const float exact = static_cast<float>(value) * scale.per_step;
    const int size = std::max(1, static_cast<int>(exact + kRounding));
    const float kept = bits_of(any, true) + bits_of(chances.over_one[spot.region / 2][crowd], size > 1) +
                       kLevelBits + kLargerLevelBits * static_cast<float>(std::min(size, kDearestSize) - 1) +
                       scale.step_bits * static_cast<float>(size) * (static_cast<float>(size) - 2 * exact);
    const bool keeps = (kept < dropped) | (rank == first_end);
    const float ending =
        kEndingBits + kEndingGroupBits * static_cast<float>(group_of(rank - 1)) - bits_of(any, true) - sum;
    const bool ends = keeps & (ending < least);
    least = ends ? ending : least;
    best_end = ends ? rank : best_end;
    sum += keeps ? kept : dropped;
    const int level = keeps ? size : 0;
    levels[spot.place] = static_cast<int16_t>(coefficients[spot.place] < 0 ? -level : level);
    crowding.add(spot.place, level);
  }
  const float cost = least + sum;
  end = cost + (kind == kWhole ? 0 : kSmallBlockBits) < 0 ? best_end : 0;
  for (int rank = first_end; rank > end; --rank) levels[kScan.spots[rank].place] = 0;
  return end > 0 ? cost : 0;
}

// A whole transform, or a pair.
float Quantiser::quantise_blocks(const int16_t* coefficients, Kind kind, int first, Macroblock& block,
                                 Residual& residual) const {
  canvas_.kernels().find_ends(coefficients, scales_[kind].estimator.knees, kScan.ranks.data(),
                              &residual.ends[first]);
  float cost = 0;
  for (int index = first; index < first + (kind == kWhole ? 1 : 2); ++index, coefficients += kHalf) {
    if (residual.ends[index] == 0) continue;
    cost += choose_levels(coefficients, canvas_.model().levels[is_intra(block.mode)][kind], kind,
                          residual.ends[index], &residual.levels[first_sample_of(index)]);
    if (residual.ends[index] > 0) block.coded |= kind == kWhole ? kBrightnessBlocks : 1U << index;
  }
  return cost;
}

void Quantiser::quantise(const Pixels& source, Trial& trial, const Surroundings& around,
                         Residual& residual) const {
  Levels pairs;
  const auto transform_pair = [&](int first) {
    const int at = first_sample_of(first);
    const Estimator& estimator = scales_[first == kBlue ? kColour : kQuarter].estimator;
    return static_cast<float>(
               canvas_.kernels().transform_pair(&source[at], &trial.pixels[at], estimator, &pairs[at])) /
           16;
  };
  Macroblock& block = trial.block;
  block.coded = block.finer = 0;
  block.split = false;
  if (static_cast<float>(trial.error) > kErrorBitsMin * bit_price_) estimate(source, trial);
  const float whole_saving = trial.saving.value_or(0);
  const bool colourful = transform_pair(kBlue) > kSavingBitsMin * bit_price_;
  const float split_saving = static_cast<float>(trial.error) > detail_min_
                                 ? transform_pair(0) + transform_pair(2) - kSplitBits * bit_price_
                                 : 0;
  const bool whole =
      whole_saving > kSavingBitsMin * bit_price_ && (both_sizes_ || whole_saving >= split_saving);
  const bool split =
      split_saving > 0 && (!whole || (both_sizes_ && split_saving > kSecondSizeShareMin * whole_saving));
  if (!colourful && !whole && !split) return;

  Macroblock coloured = block;
  coloured.finer = finer_;
  clear(&residual.levels, sizeof residual.levels);
  const float colour_cost =
      colourful ? quantise_blocks(&pairs[kColourFirst], kColour, kBlue, coloured, residual) : 0;
  Meter least;
  code_any_levels(least, canvas_.model(), around, block);
  const auto consider = [&](Macroblock tried, float cost) {
    if (tried.coded == 0) return false;
    Meter meter{cost + colour_cost};
    code_pattern(meter, canvas_.model(), around, tried);
    if (meter.bits >= least.bits) return false;
    least = meter;
    block = tried;
    return true;
  };
  if (!whole && !split) consider(coloured, 0);
  if (whole) {
    Macroblock tried = coloured;
    const float cost = quantise_blocks(trial.whole.data(), kWhole, 0, tried, residual);
    consider(tried, cost);
  }
  if (!split) return;
  Residual second;
  Residual& used = whole ? second : residual;
  if (whole) clear(&second.levels, sizeof(int16_t) * kColourFirst);
  Macroblock tried = coloured;
  float cost = 0;
  for (const int first : {0, 2})
    cost += quantise_blocks(&pairs[first_sample_of(first)], kQuarter, first, tried, used);
  tried.split = tried.coded != coloured.coded;
  if (consider(tried, cost) && whole) {
    std::copy_n(second.levels.begin(), kColourFirst, residual.levels.begin());
    std::copy_n(second.ends.begin(), kBlue, residual.ends.begin());
  }
}

}  // namespace sidelink::media::blocks

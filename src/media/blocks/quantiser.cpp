#include "media/blocks/quantiser.h"

#include "media/blocks/meter.h"

namespace sidelink::media::blocks {
namespace {

// These are in steps, and rise with each diagonal. See Estimator for the first four, and Rounding for the
// rest.
constexpr float kKnee = 0.65F;
constexpr std::array<float, kKinds> kKneeRises{0.02F, 0.035F, 0.035F};
constexpr float kSlope = 0.35F;
constexpr float kSteepMax = 1.5F;
constexpr float kLast = 0.7F;
constexpr float kLastRise = 0.016F;
constexpr float kFaint = 0.58F;
constexpr float kFaintRise = 0.01F;
constexpr float kLarge = 2;
constexpr float kBias = 0.1F;  // since a larger level has more bits

// Guesses at bits: for a block's end, and for each place before it.
constexpr float kEndingBits = 0.8F;
constexpr float kEndingGroupBits = 1.2F;
constexpr float kRankBits = 0.15F;
constexpr float kSplitBits = 4;
constexpr float kSavingBitsMin = 0.5F;  // for a transform to be quantised at all

// The errors under which a whole transform is not tried, four small ones, and the colours' pair.
constexpr float kErrorBitsMin = 6;
constexpr float kDetailBitsMin = 110;
constexpr float kColourBitsMin = 8;
constexpr float kColourErrorSure = 500;  // squared. At a coarse step, tints would otherwise drift

// In the pixels' own scale, which is a quarter of the coefficients'.
float squared_step(const Canvas& canvas, int finer, Kind kind) {
  const int step = canvas.step_of(finer, kind == kColour);
  return static_cast<float>(step * step) / 16;
}

Rounding rounding_at(float step) {
  Rounding rounding;
  for (int lane = 0; lane < kSide; ++lane) {
    rounding.large[lane] = static_cast<int16_t>(kLarge * step);
    rounding.bias[lane] = static_cast<int16_t>(kBias * step);
    rounding.per_step[lane] = static_cast<int16_t>((32768 + step / 2) / step);
    for (int y = 0; y < kHalf / 2; ++y) {
      const int line = y + lane / kHalf * kHalf / 2;
      const auto diagonal = static_cast<float>(line + lane % kHalf);
      rounding.ranks[y][lane] = kScan.ranks[kSide * line + lane % kHalf];
      rounding.knees[y][lane] = static_cast<int16_t>(step * (kLast + kLastRise * diagonal));
      rounding.faint[y][lane] = static_cast<int16_t>(step * (kFaint + kFaintRise * diagonal));
    }
  }
  return rounding;
}

}  // namespace

Quantiser::Quantiser(Canvas& canvas, const Effort& effort, int finer)
    : canvas_(canvas),
      finer_(static_cast<uint8_t>(finer)),
      bit_price_(kBitPrice * squared_step(canvas, finer, kWhole)),
      detail_min_(kDetailBitsMin * effort.thrift * bit_price_),
      tint_min_(std::min(kColourBitsMin * bit_price_, kColourErrorSure)) {
  for (const Kind kind : {kWhole, kQuarter, kColour}) {
    const auto step = static_cast<float>(canvas.step_of(finer, kind == kColour));
    Scale& scale = scales_[kind];
    scale.surplus_bits = 2 * squared_step(canvas, finer, kind) / bit_price_ / step;
    scale.rounding = rounding_at(step);
    for (int place = 0; place < kPairSamples; ++place) {
      const int diagonal = place / kSide + place % kHalf;
      scale.estimator.knees[place] =
          static_cast<int16_t>(step * (kKnee + kKneeRises[kind] * static_cast<float>(diagonal)));
    }
    scale.estimator.slope = static_cast<int16_t>(kSlope * step);
    scale.estimator.steep_max = static_cast<int16_t>(kSteepMax * step);
  }
}

// A whole transform, or a pair. It gives the cost in bits, against that of no levels.
float Quantiser::quantise_blocks(const int16_t* coefficients, Kind kind, int first, Macroblock& block,
                                 Residual& residual) const {
  const Scale& scale = scales_[kind];
  float sum = 0;
  for (int index = first; index < first + (kind == kWhole ? 1 : 2); ++index, coefficients += kHalf) {
    int16_t* const levels = &residual.levels[first_sample_of(index)];
    const auto [end, surplus] = canvas_.kernels().round_levels(coefficients, scale.rounding, levels);
    if (end == 0) continue;
    const float cost = kEndingBits + kEndingGroupBits * static_cast<float>(group_of(end - 1)) +
                       kRankBits * static_cast<float>(end) - scale.surplus_bits * static_cast<float>(surplus);
    if (cost >= 0) {
      for (int y = 0; y < kHalf; ++y) clear(levels + kSide * y, sizeof *levels * kHalf);
      continue;
    }
    sum += cost;
    residual.ends[index] = end;
    block.coded |= kind == kWhole ? kBrightnessBlocks : 1U << index;
  }
  return sum;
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
  const Error tint = canvas_.kernels().colour_error(&source[kColourFirst], &trial.pixels[kColourFirst]);
  const bool colourful =
      static_cast<float>(tint.squares) > tint_min_ && transform_pair(kBlue) > kSavingBitsMin * bit_price_;
  const float split_saving = static_cast<float>(trial.error) > detail_min_
                                 ? transform_pair(0) + transform_pair(2) - kSplitBits * bit_price_
                                 : 0;
  const bool whole = whole_saving > kSavingBitsMin * bit_price_ && whole_saving >= split_saving;
  const bool split = !whole && split_saving > 0;
  if (!colourful && !whole && !split) return;

  Macroblock tried = block;
  tried.finer = finer_;
  Meter with;
  if (colourful) with.bits += quantise_blocks(&pairs[kColourFirst], kColour, kBlue, tried, residual);
  if (whole) with.bits += quantise_blocks(trial.whole.data(), kWhole, 0, tried, residual);
  if (split) {
    for (const int first : {0, 2})
      with.bits += quantise_blocks(&pairs[first_sample_of(first)], kQuarter, first, tried, residual);
    tried.split = (tried.coded & kBrightnessBlocks) != 0;
  }
  if (tried.coded == 0) return;
  code_pattern(with, canvas_.model(), around, tried);
  Meter without;
  code_any_levels(without, canvas_.model(), around, block);
  if (with.bits < without.bits) block = tried;
}

}  // namespace sidelink::media::blocks

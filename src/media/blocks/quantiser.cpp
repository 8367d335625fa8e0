#include "media/blocks/quantiser.h"

#include "media/blocks/meter.h"

extern long g_stats[32];
namespace sidelink::media::blocks {

Quantiser::Quantiser(Canvas& canvas, int finer) : canvas_(canvas), finer_(static_cast<uint8_t>(finer)) {
  const auto squared = [&](Kind kind) { return static_cast<float>(steps_[kind] * steps_[kind]) / 16; };
  for (const Kind kind : {kWhole, kQuarter, kColour}) steps_[kind] = canvas.step_of(finer, kind == kColour);
  bit_price_ = K(LAMBDA, 0.12) * squared(kWhole);
  for (const Kind kind : {kWhole, kQuarter, kColour}) {
    const auto step = static_cast<float>(steps_[kind]);
    reciprocals_[kind] = 1 / step;
    weights_[kind] = squared(kind) / bit_price_ * (kind == kColour ? K(CW, 1) : K(RQW, 1));
    Estimator& estimator = estimators_[kind];
    for (int place = 0; place < kPairSamples; ++place) {
      const auto diagonal = static_cast<float>(place / kSide + place % kHalf);
      estimator.knees[place] = static_cast<int16_t>(step * (K(KNEE, 0.67) + (kind == kWhole ? K(KNEEUP, 0.025) : K(KNEEUP8, 0.035)) * diagonal));
    }
    estimator.slope = static_cast<int16_t>(step * K(SLOPE, 0.35) + 0.5F);
    estimator.steep_max = static_cast<int16_t>(step * K(STEEP, 1.5));
  }
}

// Goes back from the last coefficient that is worth a thought, and takes the cheapest level for each. Then it
// ends the block where that costs least, if anywhere. It gives the cost in bits, against that of no levels.
[[gnu::flatten]] float Quantiser::choose_levels(const int16_t* coefficients, LevelChances& chances, Kind kind, int busy, int& end,
                               int16_t* levels) const {
  const float reciprocal = reciprocals_[kind];
  const float weight = weights_[kind];
  const int faint = steps_[kind] * K(FAINT, 0.6);
  const int first_end = end;
  Crowding crowding;
  float sum = 0;       // of the positions so far
  float best = 1e30F;  // what ending earlier adds to the whole sum
  int best_end = 0;
  STAT(g_stats[13] += end;) STAT(++g_stats[14];)
  for (int position = first_end - 1; position >= 0; --position) {
    const size_t place = kScan.spots[position + 1].place;
    const size_t region = kScan.spots[position + 1].region;
    const size_t crowd = crowding.at(place);
    const Chance any = chances.any[region][crowd];
    const int value = std::abs(coefficients[place]);
    const float dropped = bits_of(any, false);
    if (value <= faint) {
      sum += dropped;
      continue;
    }
    STAT(++g_stats[15];)
    const float exact = static_cast<float>(value) * reciprocal;
    // A larger level costs about a bit more, which moves the point from which it is the nearer.
    const int size = std::max(1, static_cast<int>(exact + K(ROUND, 0.38)));
    Meter meter{1 + K(NZ, 0.2)};
    meter.code(chances.over_one[region / 2][crowd], size > 1);
    const float cost = meter.bits + 1.5F * static_cast<float>(std::min(size, 6) - 1) +
                       weight * static_cast<float>(size) * (static_cast<float>(size) - 2 * exact);
    const float kept = cost + bits_of(any, true);
    const bool keeps = (kept < dropped) | (position == first_end - 1);
    const float here = K(END0, 1.5) + K(END1, 0.85) * static_cast<float>(group_of(position)) + cost - kept - sum;
    const bool better = keeps & (here < best);
    best = better ? here : best;
    best_end = better ? position + 1 : best_end;
    sum += keeps ? kept : dropped;
    const int level = keeps ? size : 0;
    levels[place] = static_cast<int16_t>(coefficients[place] < 0 ? -level : level);
    crowding.add(place, level);
  }
  const float cost = best + sum;
  end = cost + (kind == kWhole ? 0 : K(CBF, 1)) < 0 ? best_end : 0;
  for (int position = end; position < first_end; ++position) levels[kScan.spots[position + 1].place] = 0;
  (void)busy;
  return end > 0 ? cost : 0;
}

// A whole transform, or a pair.
float Quantiser::quantise_blocks(const int16_t* coefficients, Kind kind, int first, const Surroundings& around, Macroblock& block,
                               Residual& residual) const {
  canvas_.kernels().find_ends(coefficients, estimators_[kind].knees, kScan.ranks.data(), &residual.ends[first]);
  float cost = 0;
  for (int index = first; index < first + (kind == kWhole ? 1 : 2); ++index, coefficients += kHalf) {
    if (residual.ends[index] == 0) continue;
    cost += choose_levels(coefficients, canvas_.model().levels[is_intra(block.mode)][kind], kind,
                          busy_around(around), residual.ends[index], &residual.levels[first_sample_of(index)]);
    block.coded |= (residual.ends[index] == 0 ? 0 : kind == kWhole ? kBrightnessBlocks : 1) << index;
  }
  return cost;
}

void Quantiser::quantise(const Pixels& source, Trial& trial, const Surroundings& around, bool thorough, Residual& residual) const {
  Levels pairs;
  const auto transform_pair = [&](int first) {
    const int at = first_sample_of(first);
    return static_cast<float>(canvas_.kernels().transform_pair(&source[at], &trial.pixels[at], estimators_[first == kBlue ? kColour : kQuarter], &pairs[at])) / 16;
  };
  Macroblock& block = trial.block;
  block.coded = 0;
  block.split = false;
  block.finer = 0;
  estimate(source, trial);
  const bool colourful = transform_pair(kBlue) > K(CMIN, 0.5) * bit_price_;
  // Detail that a whole transform leaves is what smaller ones could gain by.
  const bool detailed = static_cast<float>(trial.error) - trial.saving * K(SPLITS, 0) > K(SPLITMIN, 80) * bit_price_;
  STAT(g_stats[16] += detailed;)
  const float split_saving = detailed ? transform_pair(0) + transform_pair(2) - K(SPLITB, 4) * bit_price_ : -1;
  const float worthwhile = K(YMIN, 0.5) * bit_price_;
  const bool whole = trial.saving > worthwhile && (thorough || trial.saving >= split_saving);
  const bool split = split_saving > 0 && (!whole || (thorough && split_saving > K(THR, 0.7) * trial.saving));
  if (!colourful && !whole && !split) return;

  Macroblock coloured = block;
  coloured.finer = finer_;
  clear(&residual.levels, sizeof residual.levels);
  const float colour_cost = colourful ? quantise_blocks(&pairs[kColourFirst], kColour, kBlue, around, coloured, residual) : 0;
  Meter nothing;
  code_any_levels(nothing, canvas_.model(), around, block);
  float least = nothing.bits;
  const auto consider = [&](Macroblock tried, float cost) {
    if (tried.coded == 0) return false;
    Meter meter{cost + colour_cost};
    code_pattern(meter, canvas_.model(), around, tried);
    if (meter.bits >= least) return false;
    least = meter.bits;
    block = tried;
    return true;
  };
  if (whole) {
    Macroblock tried = coloured;
    const float cost = quantise_blocks(trial.whole.data(), kWhole, 0, around, tried, residual);
    consider(tried, cost);
  }
  if (split) {
    Residual other;
    Residual& used = whole ? other : residual;
    if (whole) clear(&other.levels, sizeof(int16_t) * kColourFirst);
    Macroblock tried = coloured;
    float cost = quantise_blocks(pairs.data(), kQuarter, 0, around, tried, used);
    cost += quantise_blocks(&pairs[kPairSamples], kQuarter, 2, around, tried, used);
    tried.split = tried.coded != coloured.coded;
    if (consider(tried, cost) && whole) {
      std::copy_n(other.levels.begin(), kColourFirst, residual.levels.begin());
      std::copy_n(other.ends.begin(), kBlue, residual.ends.begin());
    }
  }
  if (!whole && !split) consider(coloured, 0);
}

}  // namespace sidelink::media::blocks

#include "media/blocks/quantiser.h"

#include "media/blocks/meter.h"

namespace sidelink::media::blocks {

Quantiser::Quantiser(Canvas& canvas, int finer) : canvas_(canvas), finer_(static_cast<uint8_t>(finer)) {
  for (const Kind kind : {kWhole, kQuarter, kColour}) {
    const int step = steps_[kind] = canvas.step_of({.finer = finer_}, kind == kColour);
    Estimator& estimator = estimators_[kind];
    const float side = kind == kWhole ? kSide : kHalf;
    for (int place = 0; place < kSide * (kind == kWhole ? kSide : kHalf); ++place) {
      const int diagonal = place / kSide + place % (kind == kWhole ? kSide : kHalf);
      estimator.knees[place] = static_cast<int16_t>(step * std::min(K(KNEEMAX, 1.1), K(KNEE, 0.7) + K(KNEEUP, 0.4) * diagonal / side));
      if (kind == kWhole && std::max(place / kSide, place % kSide) >= K(LOW, 16)) estimator.knees[place] = 2000;
    }
    estimator.slope = static_cast<int16_t>(step * K(SLOPE, 0.35) + 0.5F);
    estimator.steep_max = static_cast<int16_t>(step * K(STEEP, 1.5));
  }
  bit_price_ = K(LAMBDA, 0.12) * static_cast<float>(steps_[kWhole] * steps_[kWhole]) / 16;
}

// Goes back from the last coefficient that is worth a thought, and takes the cheapest level for each. Then it
// ends the block where that costs least, if anywhere. Costs here are in bits.
float Quantiser::choose_levels(const int16_t* coefficients, LevelChances& chances, Kind kind, int busy, int& end,
                               int16_t* levels) const {
  const Scan& scan = scan_of(kind);
  const int step = steps_[kind];
  const float per_step = 1 / static_cast<float>(step);
  const float weight = static_cast<float>(step * step) / (16 * bit_price_) * (kind == kColour ? K(CW, 1) : K(RQW, 1));
  const int faint = step * K(FAINT, 0.55);
  Crowding crowding;
  float sum = 0;  // of the positions so far
  float best = 1e30F;  // what ending earlier adds to the whole sum
  int best_end = 0;
  for (int position = end - 1; position >= 0; --position) {
    const int place = scan.places[position];
    const int region = scan.regions[position];
    const int crowd = crowding.at(place);
    const Chance any = chances.any[region][crowd];
    const int value = std::abs(coefficients[place]);
    if (value <= faint || (kind == kWhole && std::max(place / kSide, place % kSide) >= K(LOW, 16))) {
      if (!(kind == kWhole && std::max(place / kSide, place % kSide) >= K(LOW, 16)))
      sum += bits_of(any, false);
      continue;
    }
    const float exact = static_cast<float>(value) * per_step;
    const auto cost_of = [&](int size) {
      Meter meter{1 + K(NZ, 0)};
      if (meter.code(chances.over_one[region / 2][crowd], size > 1))
        code_large_size(meter, chances.larger[crowding.large_at(place)], size);
      return meter.bits + weight * static_cast<float>(size) * (static_cast<float>(size) - 2 * exact);
    };
    int size = static_cast<int>(exact + 0.5F);
    float cost = cost_of(size);
    if (size > 1 && exact < static_cast<float>(size))
      if (const float lower = cost_of(size - 1); lower < cost) cost = lower, --size;
    const float kept = cost + bits_of(any, true);
    const float dropped = bits_of(any, false);
    if (kept >= dropped + K(KEEP, 0) && position != end - 1) {
      sum += dropped;
      continue;
    }
    Meter ending;
    const int group = group_of(position);
    code_tree(ending, chances.end[busy], kEndBits, group);
    if (const float here = ending.bits + static_cast<float>(bits_in_group(group)) + cost - kept - sum; here < best) {
      best = here;
      best_end = position + 1;
    }
    sum += kept;
    levels[place] = static_cast<int16_t>(coefficients[place] < 0 ? -size : size);
    crowding.add(place, size);
  }
  const float cost = best + sum + (kind == kWhole ? 0 : K(CBF, 1));
  if (cost >= 0) best_end = 0;
  for (int position = best_end; position < end; ++position) levels[scan.places[position]] = 0;
  end = best_end;
  return std::min(0.0F, best + sum) * (best_end > 0) * static_cast<float>(step * step) / (16 * weight);
}

float Quantiser::quantise_pair(const Levels& coefficients, int first, const Surroundings& around, Macroblock& block,
                               Residual& residual) const {
  const Kind kind = first == kBlue ? kColour : kQuarter;
  canvas_.kernels().find_ends(&coefficients[first_sample_of(first)], estimators_[kind].knees, kHalfScan.ranks.data(), kHalf,
                              &residual.ends[first]);
  float cost = 0;
  for (const int index : {first, first + 1}) {
    if (residual.ends[index] == 0) continue;
    cost += choose_levels(&coefficients[first_sample_of(index)], canvas_.model().levels[is_intra(block.mode)][kind], kind,
                          busy_around(around), residual.ends[index], &residual.levels[first_sample_of(index)]);
    block.coded |= (residual.ends[index] > 0) << index;
  }
  return cost;
}

float Quantiser::quantise(const Pixels& source, const Pixels& prediction, Levels& coefficients, float whole_cost,
                          const Surroundings& around, bool thorough, Macroblock& block, Residual& residual) const {
  const Kernels& kernels = canvas_.kernels();
  const auto transform_pair = [&](int first, Levels& out) {
    const int at = first_sample_of(first);
    return static_cast<float>(kernels.transform_pair(&source[at], &prediction[at], estimators_[first == kBlue ? kColour : kQuarter], &out[at])) / 16;
  };
  const auto pattern_cost = [&](Macroblock tried) {
    Meter meter;
    code_pattern(meter, canvas_.model(), around, tried);
    return bit_price_ * meter.bits;
  };
  block.coded = 0;
  block.split = false;
  block.finer = 0;
  const Macroblock empty = block;
  block.finer = finer_;
  residual.levels = {};
  transform_pair(kBlue, coefficients);
  const float colour_cost = quantise_pair(coefficients, kBlue, around, block, residual);

  Levels quarters;
  const float split_cost = K(SPLIT, 1) ? transform_pair(0, quarters) + transform_pair(2, quarters) + K(SPLITB, 2) * bit_price_ : 1e30F;
  const bool likelier_split = split_cost < whole_cost;
  Macroblock best = block;
  float least = block.coded != 0 ? pattern_cost(block) : 1e30F;
  if (!likelier_split || thorough) {
    kernels.find_ends(coefficients.data(), estimators_[kWhole].knees, kWholeScan.ranks.data(), kSide, residual.ends.data());
    int& end = residual.ends[0];
    end = std::max(end, residual.ends[1]);
    if (end > 0) {
      Macroblock tried = block;
      tried.coded |= kBrightnessBlocks;
      const float cost = choose_levels(coefficients.data(), canvas_.model().levels[is_intra(block.mode)][kWhole], kWhole,
                                       busy_around(around), end, residual.levels.data()) + pattern_cost(tried);
      if (end > 0 && cost < least) best = tried, least = cost;
    }
  }
  if ((likelier_split || thorough) && K(SPLIT, 1)) {
    Residual other;
    std::fill_n(other.levels.begin(), kColourFirst, 0);
    Macroblock tried = block;
    tried.split = true;
    float cost = quantise_pair(quarters, 0, around, tried, other);
    cost += quantise_pair(quarters, 2, around, tried, other);
    if (tried.coded != block.coded && (cost += pattern_cost(tried)) < least) {
      best = tried;
      least = cost;
      std::copy_n(other.levels.begin(), kColourFirst, residual.levels.begin());
      std::copy_n(other.ends.begin(), kBlue, residual.ends.begin());
    }
  }
  const float none = pattern_cost(empty);
  block = least + colour_cost < none ? best : empty;
  return std::min(least + colour_cost, none);
}

}  // namespace sidelink::media::blocks

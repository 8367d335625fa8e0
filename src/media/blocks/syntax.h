// The order of a tile's bits, written once for all who need it. A `Coder` has `code(chance, bit)`,
// `branch()`, which is the same, and `code_even(bits, value)`. A writer sends the value and returns it, a
// reader ignores it and returns what it reads, and a meter adds up its cost. Any bits are a valid tile.
#pragma once

#include <cstdlib>

#include "media/blocks/basis.h"
#include "media/blocks/scan.h"

namespace sidelink::media::blocks {

struct Header {
  bool key = false;
  int step = 0;  // of the first row
};

template <typename Coder>
Header code_header(Coder& coder, Header header) {
  const bool key = coder.code_even(1, header.key) != 0;
  return {key, static_cast<int>(coder.code_even(kStepBits, header.step))};
}

// Each row of macroblocks after the first may have another step than the one above it.
template <typename Coder>
int code_step(Coder& coder, int above, int step) {
  Chance kept = 62'000;
  return coder.branch(kept, step != above) ? std::max<int>(kStepMin, coder.code_even(kStepBits, step))
                                           : above;
}

// A count up to `most`, with a decision for each step.
template <typename Coder>
int code_count(Coder& coder, Chance* chances, int most, int value) {
  int count = 0;
  while (count < most && coder.branch(chances[count], value > count)) ++count;
  return count;
}

template <typename Coder>
int code_tree(Coder& coder, Chance* chances, int bits, int value) {
  int node = 1;
  for (int bit = bits - 1; bit >= 0; --bit)
    node = 2 * node + coder.code(chances[node], (value >> bit & 1) != 0);
  return node - (1 << bits);
}

// Its length in bits, and then all of those but the first, with its sign.
template <typename Coder>
int code_difference(Coder& coder, Chance* chances, int value) {
  const auto size = static_cast<unsigned>(std::abs(value));
  const int length = code_count(coder, chances, kLengthsMax, static_cast<int>(std::bit_width(size)));
  if (length == 0) return 0;
  const uint32_t rest = coder.code_even(length, (2 * size + (value < 0)) & ((1U << length) - 1));
  const auto coded = static_cast<int>((1U << length | rest) / 2);
  return rest % 2 != 0 ? -coded : coded;
}

// What the macroblocks that were coded before say of this one.
struct Surroundings {
  const Macroblock& left;
  const Macroblock& above;
  bool key = false;
  Candidates candidates;
};

template <typename Coder>
Motion code_move(Coder& coder, Model& model, const Surroundings& around, Motion from, Motion to) {
  const int x = code_difference(coder, model.length[0][around.candidates.scattered], to.x - from.x);
  const int y = code_difference(coder, model.length[1][std::abs(x) > 2], to.y - from.y);
  return motion_of(from.x + x, from.y + y);
}

template <typename Coder>
void code_prediction(Coder& coder, Model& model, const Surroundings& around, Macroblock& block) {
  const Macroblock& left = around.left;
  const Macroblock& above = around.above;
  const Candidates& candidates = around.candidates;
  if (around.key ||
      coder.branch(model.intra[is_intra(left.mode) + is_intra(above.mode)], is_intra(block.mode))) {
    constexpr int kFirst = static_cast<int>(Mode::kSloped);
    block.mode = static_cast<Mode>(
        kFirst + code_tree(coder, model.intra_mode, 2, static_cast<int>(block.mode) - kFirst));
    block.motion = candidates.motions[0];
    block.smooth = left.smooth;
    return;
  }
  const bool moved = coder.code(
      model.moved[(left.mode == Mode::kMoved) + (above.mode == Mode::kMoved)][candidates.count - 1],
      block.mode == Mode::kMoved);
  block.mode = moved ? Mode::kMoved : Mode::kInherited;
  int index = 0;
  while (index + 1 < candidates.count &&
         coder.branch(model.candidate[moved][index][(left.candidate > index) + (above.candidate > index)],
                      block.candidate > index))
    ++index;
  block.candidate = static_cast<uint8_t>(index);
  block.motion = moved ? code_move(coder, model, around, candidates.motions[index], block.motion)
                       : candidates.motions[index];
  block.smooth = coder.code(model.smooth[moved][left.smooth + above.smooth], block.smooth);
}

constexpr int activity_of(const Macroblock& block) { return (block.coded != 0) + (block.busy > 0); }

template <typename Coder>
bool code_any_levels(Coder& coder, Model& model, const Surroundings& around, const Macroblock& block) {
  const int kind = block.mode != Mode::kInherited;
  return coder.branch(model.coded[kind][3 * activity_of(around.left) + activity_of(around.above)],
                      block.coded != 0);
}

// Which blocks have levels, and at what step.
template <typename Coder>
void code_pattern(Coder& coder, Model& model, const Surroundings& around, Macroblock& block) {
  if (!code_any_levels(coder, model, around, block)) return;
  const Macroblock& left = around.left;
  const Macroblock& above = around.above;
  const auto has = [](unsigned coded, int index) { return static_cast<int>(coded >> index & 1); };
  const auto neighbours = [&](unsigned blocks) {
    return ((left.coded & blocks) != 0) + ((above.coded & blocks) != 0);
  };
  block.finer = static_cast<uint8_t>(
      code_count(coder, model.finer[left.finer + above.finer > 0], kFinerMax, block.finer));
  unsigned coded = 0;
  for (const int index : {kBlue, kBlue + 1}) {
    Chance& chance =
        model.colour[is_intra(block.mode)][index - kBlue + has(coded, kBlue)][neighbours(1U << index)];
    coded |= unsigned{coder.code(chance, has(block.coded, index))} << index;
  }
  if (coded == 0 ||
      coder.code(model.brightness[neighbours(kBrightnessBlocks)], (block.coded & kBrightnessBlocks) != 0)) {
    block.split = coder.code(model.split[is_intra(block.mode)][left.split + above.split], block.split);
    if (!block.split) coded |= kBrightnessBlocks;
    for (int index = 0; block.split && index < 4; ++index) {
      const int beside = index % 2 == 0 ? has(left.coded, index + 1) : has(coded, index - 1);
      const int over = index < 2 ? has(above.coded, index + 2) : has(coded, index - 2);
      const bool implied = index == 3 && (coded & kBrightnessBlocks) == 0;
      coded |=
          unsigned{implied || coder.code(model.quarter[index][2 * beside + over], has(block.coded, index))}
          << index;
    }
  }
  block.coded = static_cast<uint8_t>(coded);
}

inline constexpr int kEscapeBitsMax = 13;

// A size that is over one.
template <typename Coder>
int code_large_size(Coder& coder, Chance* chances, int size) {
  const int steps = code_count(coder, chances, kLargeSteps, size - 2);
  if (steps < kLargeSteps) return 2 + steps;
  const auto rest = static_cast<unsigned>(size - kLargeSteps);  // at least 2
  int bits = 1;
  while (bits < kEscapeBitsMax && coder.code_even(1, rest >> (bits + 1) != 0) != 0) ++bits;
  return kLargeSteps + static_cast<int>(1U << bits | coder.code_even(bits, rest & ((1U << bits) - 1)));
}

// The position of a block's last level. The groups are in three fours.
template <typename Coder>
int code_last(Coder& coder, Chance* chances, int last) {
  const int wanted = Coder::kWrites ? group_of(last) : 0;
  const int four = code_count(coder, chances, 2, wanted / 4);
  const int group = 4 * four + code_tree(coder, chances + 1 + 3 * four, 2, wanted % 4);
  const int first = first_in_group(group);
  return four == 0 ? first : first + static_cast<int>(coder.code_even(bits_in_group(group), last - first));
}

// From the last level back to the first. A reader's levels must be zeros. It gives the end. The coder is
// copied so that it can stay in registers.
template <typename Coder>
[[gnu::noinline, gnu::flatten]] int code_block(Coder& original, LevelChances& chances, int busy, int end,
                                               int16_t* levels) {
  Coder coder = original;
  const int last = code_last(coder, chances.end[busy], end - 1);
  Crowding crowding;
  const Spot* spot = &kScan.spots[last + 1];
  for (size_t crowd = kCrowds;;) {
    int size = Coder::kWrites ? std::abs(levels[spot->place]) : 0;
    size = coder.branch(chances.over_one[spot->region / 2][crowd], size > 1)
               ? code_large_size(coder, chances.larger[crowding.large_at(spot->place)], size)
               : 1;
    const int minus = -static_cast<int>(coder.code_even(1, Coder::kWrites && levels[spot->place] < 0));
    if constexpr (!Coder::kWrites) levels[spot->place] = static_cast<int16_t>((size ^ minus) - minus);
    crowding.add(spot->place, size);
    do {
      if (--spot == kScan.spots.data()) {
        original = coder;
        return last + 1;
      }
      crowd = crowding.at(spot->place);
    } while (!coder.branch(chances.any[spot->region][crowd], Coder::kWrites && levels[spot->place] != 0));
  }
}

constexpr Kind kind_of(const Macroblock& block, int index) {
  return index >= kBlue ? kColour : block.split ? kQuarter : kWhole;
}
constexpr int busy_around(const Surroundings& around) {
  return (around.left.busy + around.above.busy + 1) / 2;
}

template <typename Coder>
void code_levels(Coder& coder, Model& model, const Surroundings& around, Macroblock& block, Ends& ends,
                 Levels& levels) {
  int count = 0;
  for (unsigned left = block.coded & (block.split ? ~0U : ~14U); left != 0; left &= left - 1) {
    const int index = std::countr_zero(left);
    const Kind kind = kind_of(block, index);
    ends[index] = code_block(coder, model.levels[is_intra(block.mode)][kind], busy_around(around),
                             ends[index], &levels[first_sample_of(index)]);
    if (kind != kColour) count += ends[index];
  }
  block.busy = static_cast<uint8_t>((count > 6) + (count > 28));
}

}  // namespace sidelink::media::blocks

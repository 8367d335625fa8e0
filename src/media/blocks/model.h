// The chances of all of a tile's decisions. They adapt as it is coded. A tile starts with those with which
// its reference ended at that place, and a key frame with ones that were learnt from real roads.
#pragma once

#include "media/blocks/macroblock.h"
#include "media/blocks/range_coder.h"

namespace sidelink::media::blocks {

inline constexpr int kCandidatesMax = 3;

// Of transforms.
enum Kind : uint8_t { kWhole, kQuarter, kColour };
inline constexpr int kKinds = 3;

inline constexpr int kRegions = 6;  // of frequency
inline constexpr int kCrowds = 6;   // by the sizes of the five levels beyond this one
inline constexpr int kLargeSteps = 4;
inline constexpr int kLengthsMax = 12;  // of a difference of motion, in bits

// syntax.h says which is used when.
struct LevelChances {
  Chance end[3][11];
  Chance any[kRegions][kCrowds + 2];
  Chance over_one[kRegions / 2][kCrowds + 2];  // the one after those is for a block's last level
  Chance larger[3][kLargeSteps];
};

struct Model {
  Chance coded[2][9];
  Chance intra[3];
  Chance intra_mode[4];
  Chance moved[3][kCandidatesMax];
  Chance candidate[2][kCandidatesMax - 1][3];
  Chance smooth[2][3];
  Chance length[2][2][kLengthsMax];
  Chance finer[2][kFinerMax];
  Chance colour[2][3][3];
  Chance brightness[3];
  Chance split[2][3];
  Chance quarter[4][4];
  LevelChances levels[2][kKinds];  // when predicted from the reference, and when not
};

using Chances = std::array<Chance, sizeof(Model) / sizeof(Chance)>;

// bench/learn_chances prints its table.
const Model& learnt_model();

}  // namespace sidelink::media::blocks

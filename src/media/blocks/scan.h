// The order of a transform's levels, from the lowest frequency along the diagonals.
#pragma once

#include "media/blocks/model.h"

namespace sidelink::media::blocks {

inline constexpr int kLevels = kHalf * kHalf;  // in a block

struct Spot {
  uint8_t place = 0;  // in rows of 16
  uint8_t region = 0;
};

struct Scan {
  std::array<Spot, kLevels + 1> spots{};                  // by rank, which is the position plus one
  alignas(32) std::array<int16_t, kPairSamples> ranks{};  // for each place of a pair
};

inline constexpr Scan kScan = [] {
  Scan scan;
  int rank = 0;
  for (int diagonal = 0; diagonal < 2 * kHalf - 1; ++diagonal) {
    for (int y = std::max(0, diagonal - kHalf + 1); y <= std::min(diagonal, kHalf - 1); ++y) {
      const int place = kSide * y + diagonal - y;
      Spot& spot = scan.spots[++rank];
      spot.place = static_cast<uint8_t>(place);
      for (const int end : {1, 2, 3, 5, 8}) spot.region += diagonal >= end ? 1 : 0;
      scan.ranks[place] = scan.ranks[place + kHalf] = static_cast<int16_t>(rank);
    }
  }
  return scan;
}();

// The position of a block's last level is sent as its group, and then its place in that. There are two groups
// for each doubling.
constexpr int bits_in_group(int group) { return std::max(0, group / 2 - 1); }
constexpr int first_in_group(int group) {
  return group < 4 ? group : (2 + group % 2) << bits_in_group(group);
}
constexpr int group_of(int position) {
  const int width = static_cast<int>(std::bit_width(static_cast<unsigned>(position)));
  return position < 4 ? position : 2 * width - 2 + (position >> (width - 2) & 1);
}

// For each level, the sum of the five that lie just beyond it, which were coded before it.
class Crowding {
 public:
  Crowding() { clear(sums_.data(), sums_.size()); }

  size_t at(size_t place) const { return std::min<size_t>(sums_[kBefore + place], kCrowds - 1); }
  int large_at(size_t place) const { return std::min(sums_[kBefore + place] / 5, 2); }

  void add(size_t place, int size) {
    const int share = std::min(size, 4);
    for (const int back : {1, 2, kSide, kSide + 1, 2 * kSide})
      (sums_.data() + place)[kBefore - back] += share;
  }

 private:
  static constexpr int kBefore = 2 * kSide;
  std::array<uint8_t, kBefore + kPairSamples> sums_;
};

}  // namespace sidelink::media::blocks

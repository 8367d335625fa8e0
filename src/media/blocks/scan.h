// The order of a transform's levels, from the lowest frequency along the diagonals.
#pragma once

#include "media/blocks/model.h"

namespace sidelink::media::blocks {

struct Scan {
  std::array<uint8_t, kSide * kSide> places{};   // in rows of 16
  std::array<uint8_t, kSide * kSide> regions{};  // of those
  // For each place, its position plus one. A scan of 8 has that for both squares of a pair.
  alignas(32) std::array<int16_t, kSide * kSide> ranks{};
};

constexpr Scan make_scan(int side, std::array<int, kRegions - 1> region_ends) {
  Scan scan;
  int position = 0;
  for (int diagonal = 0; diagonal < 2 * side - 1; ++diagonal) {
    for (int y = std::max(0, diagonal - side + 1); y <= std::min(diagonal, side - 1); ++y) {
      const int place = kSide * y + diagonal - y;
      scan.places[position] = static_cast<uint8_t>(place);
      for (const int end : region_ends) scan.regions[position] += diagonal >= end ? 1 : 0;
      scan.ranks[place] = scan.ranks[place + kSide - side] = static_cast<int16_t>(++position);
    }
  }
  return scan;
}

inline constexpr Scan kWholeScan = make_scan(kSide, {1, 3, 5, 8, 13});
inline constexpr Scan kHalfScan = make_scan(kHalf, {1, 2, 3, 5, 8});
constexpr const Scan& scan_of(Kind kind) { return kind == kWhole ? kWholeScan : kHalfScan; }

// A whole transform's levels up to this end all lie in its first 8 rows and columns.
inline constexpr int kSmallEndMax = kHalf * (kHalf + 1) / 2;

// The position of a block's last level is sent as its group, and then its place in that. There are two groups
// for each doubling.
constexpr int bits_in_group(int group) { return std::max(0, group / 2 - 1); }
constexpr int first_in_group(int group) { return group < 4 ? group : (2 + group % 2) << bits_in_group(group); }
constexpr int group_of(int position) {
  const int width = static_cast<int>(std::bit_width(static_cast<unsigned>(position)));
  return position < 4 ? position : 2 * width - 2 + (position >> (width - 2) & 1);
}

// For each place, the sum of the five levels that lie just beyond it, which were coded before it.
class Crowding {
 public:
  int at(int place) const { return std::min<int>(sums_[kBefore + place], kCrowds - 1); }
  int large_at(int place) const { return std::min(sums_[kBefore + place] / 5, 2); }

  // What spills over a row's left end falls on places that are done with.
  void add(int place, int size) {
    const int share = std::min(size, 4);
    for (const int back : {1, 2, kSide, kSide + 1, 2 * kSide}) sums_[kBefore + place - back] += share;
  }

 private:
  static constexpr int kBefore = 2 * kSide;
  std::array<uint8_t, kBefore + kSide * kSide> sums_{};
};

}  // namespace sidelink::media::blocks

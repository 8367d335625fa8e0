#include "media/blocks/loop_filter.h"

namespace sidelink::media::blocks {
namespace {

// The filter grows with the step up to this one. A stronger one would blur a distant motorcycle.
constexpr int kFilteredStepMax = 90;
// Calming takes out differences up to this, in grey levels. A faint road user may have little more.
constexpr int kCalmedMax = 6;
// Predictions that are further apart than this, in quarters of a pixel, leave an edge even with no levels.
constexpr int kAlikeMotionMax = 3;

struct Strength {
  int strong;  // for an edge beside levels, or beside an intra prediction
  int weak;
  int roughness;
  int calm;
};

constexpr Strength strength_at(int row_step) {
  const int step = std::min(row_step, kFilteredStepMax);
  return {2 + step / 4, 1 + step / 5, 5 + step / 4, std::min(1 + step / 8, kCalmedMax)};
}

class List {
 public:
  List(int* places, uint8_t* limits) : places_(places), limits_(limits) {}

  // With a limit of 0 it is left out.
  void add(ptrdiff_t place, int limit) {
    places_[count_] = static_cast<int>(place);
    limits_[count_] = static_cast<uint8_t>(limit);
    count_ += limit != 0 ? 1 : 0;
  }

  Edges finish() {
    for (int i = count_; count_ > 0 && i < count_ + kEdgesAtOnce - 1; ++i) {
      places_[i] = places_[i - 1];
      limits_[i] = limits_[i - 1];
    }
    return {places_, limits_, count_};
  }

 private:
  int* places_;
  uint8_t* limits_;
  int count_ = 0;
};

// The upper edges of one row of macroblocks, or its left ones. The corner is the row's.
template <bool kAbove>
void filter_row(const Kernels& kernels, const Grid& grid, int row, Strength strength,
                const Corner<uint8_t>& corner, List brightness, List colours) {
  const ptrdiff_t along = kAbove ? kHalf : kHalf * corner.stride;
  const ptrdiff_t across = kAbove ? kHalf * corner.stride : kHalf;
  const ptrdiff_t red = corner.red - corner.blue;
  constexpr int kNextAlong = kAbove ? 1 : 2;  // among the blocks
  constexpr int kNextAcross = 3 - kNextAlong;
  const int columns = grid.columns();
  const Macroblock* const owns = &grid.at({0, row});
  const Macroblock* const others = kAbove ? &grid.above({0, row}) : &grid.left_of({0, row});
  for (ptrdiff_t column = 0; column < columns; ++column) {
    const Macroblock own = owns[column];
    const Macroblock other = others[column];
    const auto limit = [&](unsigned coded, int block, int least) {
      return std::max(least, strength.strong & -static_cast<int>(coded >> block & 1));
    };
    if (own.split) {
      const unsigned coded = own.coded | own.coded >> kNextAcross;
      brightness.add(kSide * column + across, limit(coded, 0, 0));
      brightness.add(kSide * column + across + along, limit(coded, kNextAlong, 0));
    }
    if ((kAbove ? row : column) == 0) continue;
    const unsigned intra = 0U - (unsigned{is_intra(own.mode)} | unsigned{is_intra(other.mode)});
    const int apart = std::abs(own.motion.x - other.motion.x) + std::abs(own.motion.y - other.motion.y);
    const int least = strength.weak & -int{apart > kAlikeMotionMax};
    const unsigned coded = own.coded | (other.coded & kBrightnessBlocks) >> kNextAcross | intra;
    brightness.add(kSide * column, limit(coded, 0, least));
    brightness.add(kSide * column + along, limit(coded, kNextAlong, least));
    const unsigned tinted = own.coded | other.coded | intra;
    colours.add(kHalf * column, limit(tinted, kBlue, 0));
    colours.add(kHalf * column + red, limit(tinted, kBlue + 1, 0));
  }
  const auto smooth = kAbove ? kernels.filter_above : kernels.filter_left_of;
  smooth(corner.brightness, corner.stride, brightness.finish(), strength.roughness);
  smooth(corner.blue, corner.stride / 2, colours.finish(), strength.roughness);
}

}  // namespace

void LoopFilter::run(const Kernels& kernels, const Grid& grid, std::span<const int> steps,
                     const Corner<uint8_t>& first) {
  const int room = 4 * grid.columns() + kSide;
  places_.resize(2 * static_cast<size_t>(room));
  limits_.resize(places_.size());
  const List one(places_.data(), limits_.data());
  const List another(&places_[room], &limits_[room]);
  for (int row = 0; row <= grid.rows(); ++row) {
    if (row < grid.rows()) {
      const Strength strength = strength_at(steps[row]);
      const Corner<uint8_t> corner = corner_at(first, {0, row});
      filter_row<false>(kernels, grid, row, strength, corner, one, another);
      filter_row<true>(kernels, grid, row, strength, corner, one, another);
    }
    // The row above has had its last edge.
    if (row == 0) continue;
    List rippled = one;
    for (int column = 0; column < grid.columns(); ++column)
      rippled.add(ptrdiff_t{kSide} * column,
                  static_cast<int>(grid.at({column, row - 1}).coded & kBrightnessBlocks));
    const Edges listed = rippled.finish();
    kernels.calm(corner_at(first, {0, row - 1}).brightness, first.stride, listed.places, listed.count,
                 strength_at(steps[row - 1]).calm);
  }
}

}  // namespace sidelink::media::blocks

// Keeps a tile between two sizes while it is encoded, by the quantiser of each row of its macroblocks. It
// leaves the planned quantiser only when the rows so far say that the tile would otherwise miss. See
// journal/row-pace.md.
#pragma once

#include <vector>

#include "media/codec/frame_planner.h"

namespace sidelink::media {

struct ByteRange {
  double least = 0;
  double most = 0;
};

class RowPace {
 public:
  // The map must have the tile's rows. It is not kept.
  RowPace(const TilePlan& tile, const DifficultyMap& difficulty, int planned, ByteRange range);

  // For each row, in order. `bytes` is what those before it took.
  int quantiser_for(int row, size_t bytes);

  // The one that would have given the whole tile about the same size. It is the finest or the coarsest only
  // if every row had that.
  int mean_quantiser() const;

 private:
  double expected_bytes(int quantiser) const;  // of all the rows

  TilePlan tile_;
  int planned_;
  ByteRange range_;
  std::vector<double> shares_;  // of the tile's bytes, for each row
  int quantiser_;
  bool steady_ = true;     // all rows so far have had that
  double share_left_ = 1;  // with the present row
  double expected_ = 0;    // of the rows before it, at their own quantisers
};

}  // namespace sidelink::media

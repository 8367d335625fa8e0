#include "media/codec/row_pace.h"

#include <algorithm>
#include <utility>

namespace sidelink::media {
namespace {

constexpr double kPieceHeaderBytes = 16;

// The first rows are trusted to speak for the rest once they should have this share of the tile's bytes.
constexpr double kPriorShare = 0.1;

// The rows that are left may take this share more than is expected, or that share less. The tile may miss by
// a share of its mean row besides.
constexpr double kRestDoubt = 0.1;
constexpr double kFloorDoubt = 0.3;
constexpr double kRowDoubt = 0.5;

}  // namespace

RowPace::RowPace(const TilePlan& tile, const DifficultyMap& difficulty, int planned, ByteRange range)
    : tile_(tile), planned_(planned), range_(range), quantiser_(planned) {
  const Window whole = tile.tile.window;
  const int height = kBlockSide << tile.tile.halvings;
  double sum = 0;
  for (int top = 0; top < whole.height; top += height) {
    const Window row{whole.x, static_cast<uint16_t>(whole.y + top), whole.width,
                     static_cast<uint16_t>(std::min(height, whole.height - top))};
    sum += shares_.emplace_back(difficulty.of(row).typical_bytes(planned_, tile.key));
  }
  for (double& share : shares_) share /= sum;
}

double RowPace::expected_bytes(int quantiser) const {
  return tile_.scales[tile_.key] * tile_.typical_bytes(quantiser, tile_.key);
}

int RowPace::quantiser_for(int row, size_t bytes) {
  const double share_done = row > 0 ? shares_[row - 1] : 0;
  expected_ += share_done * expected_bytes(quantiser_);
  share_left_ -= share_done;
  const double prior = kPriorShare * expected_bytes(planned_);
  const double surprise = (static_cast<double>(bytes) + prior) / (expected_ + prior);
  const auto size_at = [&](int quantiser, double share) {
    return kPieceHeaderBytes + static_cast<double>(bytes) + surprise * share * expected_bytes(quantiser);
  };
  const double row_doubt = kRowDoubt / static_cast<double>(shares_.size());
  const double most_left = (1 + kRestDoubt) * share_left_ + row_doubt;
  const double least_left = (1 - kFloorDoubt) * share_left_;
  const double least = (1 + row_doubt) * range_.least;
  const int above = std::exchange(quantiser_, planned_);
  while (quantiser_ > 0 && size_at(quantiser_, least_left) < least) --quantiser_;
  while (quantiser_ < tile_.quantiser_max && size_at(quantiser_, most_left) > range_.most &&
         size_at(quantiser_ + 1, share_left_) >= range_.least)
    ++quantiser_;
  steady_ = row == 0 || (steady_ && quantiser_ == above);
  return quantiser_;
}

int RowPace::mean_quantiser() const {
  if (steady_) return quantiser_;
  const double expected = expected_ + share_left_ * expected_bytes(quantiser_);
  int mean = 1;
  while (mean + 1 < tile_.quantiser_max && expected_bytes(mean) + expected_bytes(mean + 1) > 2 * expected)
    ++mean;
  return mean;
}

}  // namespace sidelink::media

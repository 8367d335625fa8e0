#include "media/codec/row_pace.h"

#include <algorithm>

namespace sidelink::media {
namespace {

constexpr double kPieceHeaderBytes = 16;

// The first rows are trusted to speak for the rest once they should have this share of the tile's bytes.
constexpr double kPriorShare = 0.1;

// The rows that are left may take this much more than is expected, or less, and this share of a mean row.
constexpr double kRestDoubt = 0.1;
constexpr double kRowDoubt = 0.5;
constexpr double kFloorDoubt = 0.3;

}  // namespace

RowPace::RowPace(const TilePlan& tile, const DifficultyMap& difficulty, int first_quantiser, ByteRange range)
    : tile_(tile), first_(first_quantiser), range_(range), quantiser_(first_quantiser) {
  const Window whole = tile.tile.window;
  const int height = kBlockSide << tile.tile.halvings;
  double sum = 0;
  for (int top = 0; top < whole.height; top += height) {
    const Window row{whole.x, static_cast<uint16_t>(whole.y + top), whole.width,
                     static_cast<uint16_t>(std::min(height, whole.height - top))};
    sum += shares_.emplace_back(difficulty.of(row).typical_bytes(first_, tile.key));
  }
  for (double& share : shares_) share /= sum;
}

double RowPace::expected_bytes(int quantiser) const {
  return tile_.scales[tile_.key] * tile_.typical_bytes(quantiser, tile_.key);
}

int RowPace::quantiser_for(int row, size_t bytes) {
  expected_ += shares_[row - 1] * expected_bytes(quantiser_);
  share_left_ -= shares_[row - 1];
  const double prior = kPriorShare * expected_bytes(first_);
  const double surprise = (static_cast<double>(bytes) + prior) / (expected_ + prior);
  const auto size_at = [&](int quantiser, double share) {
    return kPieceHeaderBytes + static_cast<double>(bytes) + surprise * share * expected_bytes(quantiser);
  };
  const double most_left = (1 + kRestDoubt) * share_left_ + kRowDoubt / static_cast<double>(shares_.size());
  const double least_left = (1 - kFloorDoubt) * share_left_;
  quantiser_ = first_;
  while (quantiser_ > 0 && size_at(quantiser_, least_left) < range_.least) --quantiser_;
  while (quantiser_ < tile_.quantiser_max && size_at(quantiser_, most_left) > range_.most &&
         size_at(quantiser_ + 1, share_left_) >= range_.least)
    ++quantiser_;
  changed_ = changed_ || quantiser_ != first_;
  return quantiser_;
}

int RowPace::mean_quantiser() const {
  if (!changed_) return first_;
  const double expected = expected_ + share_left_ * expected_bytes(quantiser_);
  int mean = 1;
  while (mean + 1 < tile_.quantiser_max && expected_bytes(mean) + expected_bytes(mean + 1) > 2 * expected)
    ++mean;
  return mean;
}

}  // namespace sidelink::media

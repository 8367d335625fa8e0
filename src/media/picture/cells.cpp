#include "media/picture/cells.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sidelink::media {
namespace {

constexpr PictureSize kCellsMax{80, 45};
constexpr int kCellSideMin = 8;  // pixels
// A patch is one cell high, since a rolling shutter turns a lamp's flicker into bands of whole rows.
constexpr int kPatch = 8;

Cells::Difference compare_patches(const int16_t* first, const int16_t* second) {
  double a = 0, b = 0, slope_a = 0, slope_b = 0, aa = 0, bb = 0, ab = 0, tt = 0;
  for (int i = 0; i < kPatch; ++i) {
    const double t = i - (kPatch - 1) / 2.0, x = first[i], y = second[i];
    a += x, b += y;
    slope_a += t * x, slope_b += t * y;
    aa += x * x, bb += y * y, ab += x * y, tt += t * t;
  }
  // The mean products of what is left of each, once the straight line that fits it best is taken away.
  aa = std::max(aa - a * a / kPatch - slope_a * slope_a / tt, 0.0) / kPatch;
  bb = std::max(bb - b * b / kPatch - slope_b * slope_b / tt, 0.0) / kPatch;
  ab = (ab - a * b / kPatch - slope_a * slope_b / tt) / kPatch;
  const double both = std::sqrt(aa * bb);
  if (both == 0) return {};
  const double likeness = std::clamp(ab / both, -1.0, 1.0);
  const double shared = std::max(likeness, 0.0);
  return {.of_both = static_cast<float>(std::sqrt(2 * both * (1 - likeness))),
          .of_fainter = static_cast<float>(std::sqrt(std::min(aa, bb) * (1 - shared * shared)))};
}

}  // namespace

Cells::Cells(const Picture& picture)
    : across_(std::clamp(picture.width() / kCellSideMin, 1, kCellsMax.width)) {
  const int width = picture.width();
  const int down = std::clamp(picture.height() / kCellSideMin, 1, kCellsMax.height);
  std::vector<int> columns;
  for (int y = down / kMarginDivisor; y < down - down / kMarginDivisor; ++y) {
    const int top = y * picture.height() / down;
    const int bottom = (y + 1) * picture.height() / down;
    columns.assign(width, 0);
    for (int row = top; row < bottom; ++row)
      std::transform(columns.begin(), columns.end(), picture.row(0, row), columns.begin(), std::plus{});
    for (int x = 0; x < across_; ++x) {
      const int left = x * width / across_;
      const int right = (x + 1) * width / across_;
      const int sum = std::reduce(columns.begin() + left, columns.begin() + right);
      values_.push_back(static_cast<int16_t>(sum * kLevel / ((right - left) * (bottom - top))));
    }
  }
  const auto mean = std::reduce(values_.begin(), values_.end(), 0) / std::ssize(values_);
  for (int16_t& value : values_) value = static_cast<int16_t>(value - mean);
}

int Cells::contrast() const {
  const auto [darkest, lightest] = std::ranges::minmax(values_);
  return lightest - darkest;
}

int Cells::span() const {
  std::vector<int16_t> sorted = values_;
  const auto dark = sorted.begin() + std::ssize(sorted) / 10;
  const auto light = sorted.end() - 1 - std::ssize(sorted) / 10;
  std::ranges::nth_element(sorted, light);
  std::nth_element(sorted.begin(), dark, light);
  return *light - *dark;
}

bool Cells::same_shape(const Cells& other) const {
  return across_ == other.across_ && values_.size() == other.values_.size();
}

int Cells::distance(const Cells& other) const {
  const auto apart = [](int x, int y) { return std::abs(x - y); };
  return std::transform_reduce(values_.begin(), values_.end(), other.values_.begin(), 0, std::plus{}, apart);
}

int Cells::changed(const Cells& other, int tolerance, const Mask& except) const {
  const bool masked = !except.empty();
  int count = 0;
  for (size_t i = 0; i < values_.size(); ++i) {
    const int differs = std::abs(values_[i] - other.values_[i]) > tolerance ? 1 : 0;
    count += differs & (masked && except[i] != 0 ? 0 : 1);
  }
  return count;
}

std::vector<Cells::Difference> Cells::differences(const Cells& other) const {
  std::vector<Difference> all;
  for (size_t row = 0; row < values_.size(); row += across_)
    for (size_t at = row; at + kPatch <= row + across_; at += kPatch)
      all.push_back(compare_patches(&values_[at], &other.values_[at]));
  return all;
}

}  // namespace sidelink::media

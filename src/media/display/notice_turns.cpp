#include "media/display/notice_turns.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace sidelink::media {
namespace {

constexpr int kColumns = 96;
constexpr int kRows = 54;
constexpr int kWindowStep = 4;
// Of any third of the screen each way, a quarter may flash. A notice's words need some of that.
constexpr size_t kBrighterOneIn = 10;
// Relative luminances. An ordinary notice makes no flash with a road under the first.
constexpr double kDarkRoad = 0.19;
constexpr double kOverRoad = 0.05;  // since the next road may be brighter

double linear(double level) {
  const double share = std::clamp(level / 255, 0.0, 1.0);
  return share <= 0.04045 ? share / 12.92 : std::pow((share + 0.055) / 1.055, 2.4);
}

double luminance_at(const Picture& picture, int x, int y) {
  const double luma = 1.164 * (picture.row(0, y)[x] - 16);
  const int u = picture.row(1, y / 2)[x / 2] - 128;
  const int v = picture.row(2, y / 2)[x / 2] - 128;
  return 0.2126 * linear(luma + 1.596 * v) + 0.7152 * linear(luma - 0.392 * u - 0.813 * v) +
         0.0722 * linear(luma + 2.017 * u);
}

}  // namespace

std::optional<uint8_t> pale_level_for(const Picture& road) {
  std::vector<double> all;
  for (int y = 0; y < kRows; ++y)
    for (int x = 0; x < kColumns; ++x)
      all.push_back(luminance_at(road, x * road.width() / kColumns, y * road.height() / kRows));
  double bright = 0;
  std::vector<double> third;
  for (int top = 0; top <= kRows * 2 / 3; top += kWindowStep) {
    for (int left = 0; left <= kColumns * 2 / 3; left += kWindowStep) {
      third.clear();
      for (int y = top; y < top + kRows / 3; ++y)
        std::copy_n(all.begin() + y * kColumns + left, kColumns / 3, std::back_inserter(third));
      const auto nth = third.begin() + static_cast<ptrdiff_t>(third.size() / kBrighterOneIn);
      std::ranges::nth_element(third, nth, std::greater());
      bright = std::max(bright, *nth);
    }
  }
  if (bright <= kDarkRoad) return {};
  return static_cast<uint8_t>(16 +
                              219 * (1.055 * std::pow(std::min(1.0, bright + kOverRoad), 1 / 2.4) - 0.055));
}

}  // namespace sidelink::media

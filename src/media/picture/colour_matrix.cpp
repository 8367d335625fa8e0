// The loops work in 16 bits on whole rows, so that the compiler can vectorise them.
#include "media/picture/colour_matrix.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace sidelink::media {
namespace {

constexpr int kFractionBits = 9;

// The shares of red and blue in brightness.
struct Shares {
  double red;
  double blue;
};

// What to add to one of Y, Cb and Cr, for each step of Cb and of Cr away from grey.
struct Correction {
  int16_t per_cb = 0;
  int16_t per_cr = 0;

  int16_t at(int16_t cb, int16_t cr) const {
    const auto sum = static_cast<int16_t>(per_cb * cb + per_cr * cr + (1 << (kFractionBits - 1)));
    return static_cast<int16_t>(sum >> kFractionBits);
  }
};

std::array<Correction, Picture::kPlanes> corrections(Shares from) {
  static constexpr Shares kTo{0.299, 0.114};
  constexpr double kLumaPerChroma = 219.0 / 224;
  // The change in Y, Cb and Cr of a colour that has no brightness.
  const auto change = [&](double cb, double cr) {
    const double red = 2 * (1 - from.red) * cr;
    const double blue = 2 * (1 - from.blue) * cb;
    const double green = -(from.red * red + from.blue * blue) / (1 - from.red - from.blue);
    const double y = kTo.red * red + kTo.blue * blue + (1 - kTo.red - kTo.blue) * green;
    return std::array{y * kLumaPerChroma, (blue - y) / (2 * (1 - kTo.blue)) - cb,
                      (red - y) / (2 * (1 - kTo.red)) - cr};
  };
  const auto fixed = [](double value) {
    return static_cast<int16_t>(std::lround(value * (1 << kFractionBits)));
  };
  std::array<Correction, Picture::kPlanes> all;
  for (size_t i = 0; i < all.size(); ++i) all[i] = {fixed(change(1, 0)[i]), fixed(change(0, 1)[i])};
  return all;
}

uint8_t add(uint8_t sample, int16_t change) {
  return static_cast<uint8_t>(std::clamp<int16_t>(static_cast<int16_t>(sample + change), 0, 255));
}

}  // namespace

void convert_to_bt601(Picture& picture, ColourMatrix from) {
  if (from == ColourMatrix::kBt601) return;
  const std::array all =
      corrections(from == ColourMatrix::kBt709 ? Shares{0.2126, 0.0722} : Shares{0.2627, 0.0593});
  const Correction to_y = all[0];
  const Correction to_cb = all[1];
  const Correction to_cr = all[2];
  const size_t half = picture.width(1);
  std::vector<int16_t> brightening(2 * half);
  int16_t* const changes = brightening.data();
  for (int y = 0; y < picture.height(1); ++y) {
    uint8_t* const cb_row = picture.row(1, y);
    uint8_t* const cr_row = picture.row(2, y);
    for (size_t x = 0; x < half; ++x) {
      const auto cb = static_cast<int16_t>(cb_row[x] - 128);
      const auto cr = static_cast<int16_t>(cr_row[x] - 128);
      changes[2 * x] = changes[2 * x + 1] = to_y.at(cb, cr);
      cb_row[x] = add(cb_row[x], to_cb.at(cb, cr));
      cr_row[x] = add(cr_row[x], to_cr.at(cb, cr));
    }
    for (uint8_t* const row : {picture.row(0, 2 * y), picture.row(0, 2 * y + 1)})
      for (size_t x = 0; x < 2 * half; ++x) row[x] = add(row[x], changes[x]);
  }
}

}  // namespace sidelink::media

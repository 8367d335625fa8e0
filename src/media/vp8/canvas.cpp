#include "media/vp8/canvas.h"

#include <algorithm>
#include <numeric>

namespace sidelink::media::vp8 {
namespace {

constexpr int kHalf = kSide / 2;

// What intra prediction finds beyond the frame's edges (RFC 6386, section 12.2).
constexpr uint8_t kAboveFrame = 127;
constexpr uint8_t kLeftOfFrame = 129;

// Section 15.2. The edge lies between p0 and q0.
inline void filter_edge(U8x16 p1, U8x16& p0, U8x16& q0, U8x16 q1, U8x16 limit) {
  const U8x16 step = distance(p0, q0);
  const I8x16 faint = add_saturating(add_saturating(step, step), distance(p1, q1) >> 1) <= limit;
  const auto centred = [](U8x16 pixels) { return I8x16(pixels ^ 128); };
  const I8x16 inner = subtract_saturating(centred(q0), centred(p0));
  I8x16 change = subtract_saturating(centred(p1), centred(q1));
  change = add_saturating(add_saturating(add_saturating(change, inner), inner), inner) & faint;
  const auto eighth = [&](int8_t rounding) {
    return I8x16((U8x16(add_saturating(change, I8x16{} + rounding)) ^ 128) >> 3) - 16;
  };
  q0 = U8x16(subtract_saturating(centred(q0), eighth(4))) ^ 128;
  p0 = U8x16(add_saturating(centred(p0), eighth(3))) ^ 128;
}

inline void filter_above(uint8_t* row, ptrdiff_t stride, U8x16 limit) {
  auto p0 = load<U8x16>(row - stride);
  auto q0 = load<U8x16>(row);
  filter_edge(load<U8x16>(row - 2 * stride), p0, q0, load<U8x16>(row + stride), limit);
  store(row - stride, p0);
  store(row, q0);
}

inline void filter_left_of(uint8_t* column, ptrdiff_t stride, U8x16 limit) {
  std::array<U8x16, 4> lines;
  for (int i = 0; i < 4; ++i) {
    const auto around = [&](int y) { return load<int32_t>(column + (4 * i + y) * stride - 2); };
    lines[i] = U8x16(I32x4{around(0), around(1), around(2), around(3)});
  }
  // Four perfect shuffles turn 16 rows of 4 into 4 of 16.
  for (int round = 0; round < 4; ++round)
    lines = {zip_low(lines[0], lines[2]), zip_high(lines[0], lines[2]), zip_low(lines[1], lines[3]),
             zip_high(lines[1], lines[3])};
  filter_edge(lines[0], lines[1], lines[2], lines[3], limit);
  const auto upper = I16x8(zip_low(lines[1], lines[2]));
  const auto lower = I16x8(zip_high(lines[1], lines[2]));
  for (int y = 0; y < kHalf; ++y) {
    store<int16_t>(column + y * stride - 1, upper[y]);
    store<int16_t>(column + (kHalf + y) * stride - 1, lower[y]);
  }
}

}  // namespace

void Canvas::begin(PictureSize size) {
  grid_.resize(size);
  const PictureSize needed{kSide * grid_.columns(), kSide * grid_.rows()};
  if (needed.width > picture_.width() || needed.height > picture_.height())
    picture_ =
        Picture({std::max(needed.width, picture_.width()), std::max(needed.height, picture_.height())});
}

void Canvas::put(Place place, const Pixels& pixels) {
  const ptrdiff_t stride = picture_.width();
  uint8_t* const brightness = picture_.row(0, kSide * place.row) + kSide * place.column;
  uint8_t* const blue = picture_.row(1, kHalf * place.row) + kHalf * place.column;
  uint8_t* const red = picture_.row(2, kHalf * place.row) + kHalf * place.column;
  for (int y = 0; y < kSide; ++y) store(brightness + y * stride, pixels[y]);
  for (int y = 0; y < kHalf; ++y) {
    store<uint64_t>(blue + y * (stride / 2), U64x2(pixels[kSide + y])[0]);
    store<uint64_t>(red + y * (stride / 2), U64x2(pixels[kSide + y])[1]);
  }
}

template <int kLength>
std::array<std::array<uint8_t, kLength>, kLength> Canvas::predict(int plane, Place place, Mode mode) const {
  using Line = std::array<uint8_t, kLength>;
  const ptrdiff_t stride = picture_.width(plane);
  const uint8_t* const first = picture_.row(plane, kLength * place.row) + kLength * place.column;
  Line above;
  Line left;
  above.fill(kAboveFrame);
  left.fill(kLeftOfFrame);
  if (place.row > 0) above = load<Line>(first - stride);
  if (place.column > 0 && mode != Mode::kVertical)
    for (int y = 0; y < kLength; ++y) left[y] = first[y * stride - 1];

  std::array<Line, kLength> lines;
  if (mode == Mode::kVertical) {
    lines.fill(above);
  } else if (mode == Mode::kHorizontal) {
    for (int y = 0; y < kLength; ++y) lines[y].fill(left[y]);
  } else if (mode == Mode::kTrueMotion) {
    const int16_t corner = place.row == 0      ? kAboveFrame
                           : place.column == 0 ? kLeftOfFrame
                                               : first[-stride - 1];
    const U8x16 top = load_halves(above.data(), above.data() + kLength - kHalf);
    for (int y = 0; y < kLength; ++y) {
      const auto rise = static_cast<int16_t>(left[y] - corner);
      const U8x16 line = narrow_saturating(widen_low(top) + rise, widen_high(top) + rise);
      lines[y] = load<Line>(&line);
    }
  } else {
    const auto sum = [](const Line& line) { return std::accumulate(line.begin(), line.end(), 0); };
    // With one edge of the frame, the other side counts twice.
    const int both = sum(place.row > 0 ? above : left) + sum(place.column > 0 ? left : above);
    for (Line& line : lines) line.fill((both + kLength) / (2 * kLength));
  }
  return lines;
}

void Canvas::predict_brightness(Place place, Mode mode, Pixels& pixels) const {
  store(pixels.data(), predict<kSide>(0, place, mode));
}

void Canvas::predict_colour(Place place, Mode mode, Pixels& pixels) const {
  const auto blue = predict<kHalf>(1, place, mode);
  const auto red = predict<kHalf>(2, place, mode);
  for (int y = 0; y < kHalf; ++y) pixels[kSide + y] = load_halves(blue[y].data(), red[y].data());
}

void Canvas::filter(int level) {
  if (level == 0) return;
  const U8x16 inner_limit = U8x16{} + static_cast<uint8_t>(3 * level);
  const U8x16 outer_limit = inner_limit + 4;
  const ptrdiff_t stride = picture_.width();
  // A macroblock's rows are filtered after its columns, and before the next one's. Only the two pixels on
  // each side of its right edge are shared with that one.
  for (int row = 0; row < grid_.rows(); ++row) {
    uint8_t* first = picture_.row(0, kSide * row);
    for (int column = 0; column < grid_.columns(); ++column, first += kSide) {
      const int end = grid_.at(column, row).coded != 0 ? kSide : 4;
      for (int x = column > 0 ? 0 : 4; x < end; x += 4)
        filter_left_of(first + x, stride, x == 0 ? outer_limit : inner_limit);
      for (int y = row > 0 ? 0 : 4; y < end; y += 4)
        filter_above(first + y * stride, stride, y == 0 ? outer_limit : inner_limit);
    }
  }
}

Image Canvas::image() const {
  return {
      picture_,
      {0, 0, static_cast<uint16_t>(kSide * grid_.columns()), static_cast<uint16_t>(kSide * grid_.rows())}};
}

void Canvas::copy_to(Picture& picture, Window window) const {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    for (int y = 0; y < window.height >> shift; ++y)
      std::copy_n(picture_.row(plane, y), window.width >> shift,
                  picture.row(plane, (window.y >> shift) + y) + (window.x >> shift));
  }
}

}  // namespace sidelink::media::vp8

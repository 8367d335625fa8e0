#include "media/blocks/canvas.h"

#include <numeric>
#include <utility>

namespace sidelink::media::blocks {

void Canvas::begin(PictureSize size, Header header, const Basis& basis) {
  header_ = header;
  filtered_ = false;
  model_ = header.key ? learnt_model() : basis.model;
  grid_.resize(size);
  const PictureSize needed{kSide * grid_.columns(), kSide * grid_.rows()};
  if (needed.width > picture_.width() || needed.height > picture_.height())
    picture_ = Picture({std::max(needed.width, picture_.width()), std::max(needed.height, picture_.height())});
}

template <int kLength>
void Canvas::predict(int plane, Place place, Mode mode, uint8_t* pixels) const {
  using Line = std::array<uint8_t, kLength>;
  const ptrdiff_t stride = picture_.width(plane);
  const uint8_t* const first = picture_.row(plane, kLength * place.row) + kLength * place.column;
  Line above;
  Line left;
  if (place.column > 0)
    for (int y = 0; y < kLength; ++y) left[y] = first[y * stride - 1];
  else
    left.fill(place.row > 0 ? first[-stride] : 128);
  if (place.row > 0)
    std::copy_n(first - stride, kLength, above.begin());
  else
    above.fill(left[0]);

  if (mode == Mode::kVertical) {
    for (int y = 0; y < kLength; ++y) std::memcpy(pixels + kSide * y, above.data(), kLength);
  } else if (mode == Mode::kHorizontal) {
    for (int y = 0; y < kLength; ++y) std::memset(pixels + kSide * y, left[y], kLength);
  } else if (mode == Mode::kSloped) {
    // The mean of a slope down each column and one along each row, which end at the mean of the far corners.
    using Lanes = uint16_t __attribute__((vector_size(16)));
    using Eight = uint8_t __attribute__((vector_size(8)));
    const uint16_t length = kLength;
    const uint16_t right = above.back();
    const uint16_t bottom = left.back();
    for (int x = 0; x < kLength; x += 8) {
      Eight bytes;
      std::memcpy(&bytes, &above[x], sizeof bytes);
      const Lanes top = __builtin_convertvector(bytes, Lanes);
      const Lanes along = Lanes{1, 2, 3, 4, 5, 6, 7, 8} + static_cast<uint16_t>(x);
      Lanes sums = top * length + along * right + length;
      for (int y = 0; y < kLength; ++y) {
        sums += bottom - top;
        bytes = __builtin_convertvector((sums + (length - along) * left[y]) / (2 * kLength), Eight);
        std::memcpy(pixels + kSide * y + x, &bytes, sizeof bytes);
      }
    }
  } else {
    const auto sum = [](const Line& line) { return std::accumulate(line.begin(), line.end(), 0); };
    // At an edge of the tile, the other side counts twice.
    const int both = sum(place.row > 0 ? above : left) + sum(place.column > 0 ? left : above);
    for (int y = 0; y < kLength; ++y) std::memset(pixels + kSide * y, (both + kLength) / (2 * kLength), kLength);
  }
}

void Canvas::predict_brightness(Place place, Mode mode, Pixels& pixels) const {
  predict<kSide>(0, place, mode, pixels.data());
}

void Canvas::predict_colour(Place place, Mode mode, Pixels& pixels) const {
  for (const int plane : {1, 2}) predict<kHalf>(plane, place, mode, &pixels[first_sample_of(kBlue + plane - 1)]);
}

int Canvas::step_of(const Macroblock& block, bool colour) const {
  return level_step(colour ? int(header_.step * K(CSTEP, 0.875)) : header_.step, block.finer);
}

void Canvas::add_residual(const Macroblock& block, const Ends& ends, const Levels& levels, Pixels& pixels) const {
  if (!block.split && (block.coded & 1) != 0)
    kernels_->add_whole(levels.data(), step_of(block, false), ends[0] <= kSmallEndMax, pixels.data());
  for (int index = block.split ? 0 : kBlue; index < kBlocks; index += 2)
    if ((block.coded >> index & 3) != 0)
      kernels_->add_pair(&levels[first_sample_of(index)], step_of(block, index == kBlue), &pixels[first_sample_of(index)]);
}

void Canvas::put(Place place, const Macroblock& block, const Pixels& pixels) {
  grid_.at(place) = block;
  const ptrdiff_t stride = picture_.width();
  uint8_t* const brightness = picture_.row(0, kSide * place.row) + kSide * place.column;
  uint8_t* const blue = picture_.row(1, kHalf * place.row) + kHalf * place.column;
  uint8_t* const red = picture_.row(2, kHalf * place.row) + kHalf * place.column;
  for (int y = 0; y < kSide; ++y) std::memcpy(brightness + y * stride, &pixels[kSide * y], kSide);
  for (int y = 0; y < kHalf; ++y) {
    std::memcpy(blue + y * (stride / 2), &pixels[kColourFirst + kSide * y], kHalf);
    std::memcpy(red + y * (stride / 2), &pixels[kColourFirst + kSide * y + kHalf], kHalf);
  }
}

// The macroblock's upper edges, or its left ones.
template <bool kAbove>
void Canvas::filter_edges(Place place) {
  const Macroblock& own = grid_.at(place);
  const Macroblock& other = kAbove ? grid_.above(place) : grid_.left_of(place);
  const auto smooth = kAbove ? kernels_->filter_above : kernels_->filter_left_of;
  const ptrdiff_t stride = picture_.width();
  const ptrdiff_t along = kAbove ? kHalf : kHalf * stride;
  const ptrdiff_t across = kAbove ? kHalf * stride : kHalf;
  constexpr int kNextAlong = kAbove ? 1 : 2;  // among the blocks
  constexpr int kNextAcross = 3 - kNextAlong;
  const int step = header_.step;
  const auto roughness = static_cast<int16_t>(K(FR0, 6) + step * K(FR, 0.4));
  const int strong = K(FS0, 2) + step * K(FS, 0.3);
  const int weak = K(FW0, 1) + step * K(FW, 0.2);
  const auto limits = [&](unsigned coded, int second, int least, int most) {
    return EdgeLimits{{static_cast<int16_t>(coded & 1 ? most : least), static_cast<int16_t>(coded >> second & 1 ? most : least)}, roughness};
  };
  uint8_t* const first = picture_.row(0, kSide * place.row) + kSide * place.column;
  if (own.split)
    smooth(first + across, first + across + along, stride, limits(own.coded | own.coded >> kNextAcross, kNextAlong, 0, strong * K(FI, 1)));
  if ((kAbove ? place.row : place.column) == 0) return;
  const bool intra = is_intra(own.mode) || is_intra(other.mode);
  // How far the two predictions are apart at the edge, in eighths of a pixel.
  const Motion a = own.motion;
  const Motion b = other.motion;
  const int apart = std::abs(2 * (a.x - b.x) - (kAbove ? 0 : a.zoom_x + b.zoom_x)) +
                    std::abs(2 * (a.y - b.y) - (kAbove ? a.zoom_y + b.zoom_y : 0));
  const int least = intra ? strong : apart > K(FMV, 4) ? weak : 0;
  if (const unsigned coded = own.coded | other.coded >> kNextAcross; least > 0 || (coded & (1 | 1 << kNextAlong)) != 0)
    smooth(first, first + along, stride, limits(coded, kNextAlong, least, strong));
  if (const unsigned coded = (own.coded | other.coded) >> kBlue; intra || coded != 0 || (least && K(FCMV, 0)))
    smooth(picture_.row(1, kHalf * place.row) + kHalf * place.column, picture_.row(2, kHalf * place.row) + kHalf * place.column,
           stride / 2, limits(coded, 1, least * K(FC, 1), strong * K(FC, 1)));
}

void Canvas::filter() {
  if (std::exchange(filtered_, true) || !K(FILTER, 1)) return;
  for (int row = 0; row < grid_.rows(); ++row) {
    for (int column = 0; column < grid_.columns(); ++column) filter_edges<false>({column, row});
    for (int column = 0; column < grid_.columns(); ++column) filter_edges<true>({column, row});
  }
}

void Canvas::copy_to(Picture& picture, Window window) const {
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    for (int y = 0; y < window.height >> shift; ++y)
      std::copy_n(picture_.row(plane, y), window.width >> shift,
                  picture.row(plane, (window.y >> shift) + y) + (window.x >> shift));
  }
}

}  // namespace sidelink::media::blocks

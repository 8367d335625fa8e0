#include "media/blocks/canvas.h"

#include <utility>

namespace sidelink::media::blocks {
namespace {

// A distant brake light is a few coefficients of colour, and a key frame is coarse.
constexpr int kKeyColourStepEighths = 6;

}  // namespace

void Canvas::begin(PictureSize size, Header header, const Basis& basis) {
  header_ = header;
  filtered_ = false;
  model_ = header.key ? learnt_model() : basis.model;
  grid_.resize(size);
  const PictureSize needed{kSide * grid_.columns(), kSide * grid_.rows()};
  if (needed.width > picture_.width() || needed.height > picture_.height())
    picture_ =
        Picture({std::max(needed.width, picture_.width()), std::max(needed.height, picture_.height())});
  first_ = {picture_.row(0, 0), picture_.row(1, 0), picture_.row(2, 0), picture_.width()};
  row_steps_.clear();
  begin_row(header.step);
}

void Canvas::begin_row(int step) {
  row_steps_.push_back(step);
  for (int finer = 0; finer <= kFinerMax; ++finer)
    steps_[finer] = {level_step(step, finer),
                     level_step(header_.key ? step * kKeyColourStepEighths / 8 : step, finer)};
}

// At an edge of the tile, the other border's first pixel stands in.
Borders Canvas::borders(Place place) const {
  Borders borders;
  const auto gather = [&](const uint8_t* first, ptrdiff_t stride, int at, auto length) {
    if (place.column > 0)
      for (int y = 0; y < length; ++y) borders.left[at + y] = first[y * stride - 1];
    else
      std::memset(borders.left + at, place.row > 0 ? first[-stride] : 128, length);
    if (place.row > 0)
      std::memcpy(borders.above + at, first - stride, length);
    else
      std::memset(borders.above + at, borders.left[at], length);
  };
  const Corner<uint8_t> corner = corner_at(first_, place);
  gather(corner.brightness, corner.stride, 0, std::integral_constant<int, kSide>{});
  gather(corner.blue, corner.stride >> 1, kSide, std::integral_constant<int, kHalf>{});
  gather(corner.red, corner.stride >> 1, kSide + kHalf, std::integral_constant<int, kHalf>{});
  return borders;
}

void Canvas::add_residual(const Macroblock& block, const Levels& levels, Pixels& pixels) const {
  if (!block.split && (block.coded & 1) != 0)
    kernels_->add_whole(levels.data(), step_of(block.finer, false), pixels.data());
  for (int index = block.split ? 0 : kBlue; index < kBlocks; index += 2)
    if ((block.coded >> index & 3) != 0)
      kernels_->add_pair(&levels[first_sample_of(index)], step_of(block.finer, index == kBlue),
                         &pixels[first_sample_of(index)]);
}

void Canvas::put(Place place, const Macroblock& block, const Pixels& pixels) {
  grid_.at(place) = block;
  kernels_->put(pixels.data(), corner_at(first_, place));
}

void Canvas::filter() {
  if (!std::exchange(filtered_, true)) filter_.run(*kernels_, grid_, row_steps_, first_);
}

}  // namespace sidelink::media::blocks

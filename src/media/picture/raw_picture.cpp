#include "media/picture/raw_picture.h"

#include <libyuv/planar_functions.h>
#include <libyuv/scale.h>

#include <cmath>

namespace sidelink::media {
namespace {

// Blending with a flat grey takes 0 and 255 to 16 and 235, or for colour to 16 and 240.
void limit_range(Picture& picture, int plane) {
  const Bytes grey(picture.width(plane), plane == 0 ? 114 : 128);
  uint8_t* samples = picture.row(plane, 0);
  for (int y = 0; y < picture.height(plane); ++y, samples += grey.size())
    libyuv::InterpolatePlane(samples, 0, grey.data(), 0, samples, 0, picture.width(plane), 1,
                             plane == 0 ? 36 : 31);
}

}  // namespace

PictureSize fit_size(int width, int height, double pixel_aspect, PictureSize most) {
  const double shown_width = width * pixel_aspect;
  const double scale = std::min({std::min(width, most.width) / shown_width,
                                 static_cast<double>(std::min(height, most.height)) / height});
  const auto even = [scale](double side) { return static_cast<int>(std::lround(side * scale)) & ~1; };
  return {even(shown_width), even(height)};
}

Result<const Picture*> PictureFitter::fit(const RawPicture& raw) {
  const RawPlane& luma = raw.planes[0];
  if (luma.width <= 0 || luma.height <= 0) return fail("a picture has no size");
  const PictureSize size = fit_size(luma.width, luma.height, raw.signal.pixel_aspect, most_);
  if (Result<> usable = check_size(size); !usable) return fail(usable.error());
  if (picture_.size() != size) picture_ = Picture(size);
  for (int i = 0; i < Picture::kPlanes; ++i) {
    const int width = picture_.width(i);
    const int height = picture_.height(i);
    if (raw.planes[i].samples == nullptr) {
      libyuv::SetPlane(picture_.row(i, 0), width, width, height, 128);
      continue;
    }
    const RawPlane from = unpack(raw.planes[i]);
    // One odd row or column is cut off, which is quicker and sharper than scaling.
    libyuv::ScalePlane(from.samples, from.stride, from.width == width + 1 ? width : from.width,
                       from.height == height + 1 ? height : from.height, picture_.row(i, 0), width, width,
                       height, libyuv::kFilterBox);
    if (raw.signal.full_range) limit_range(picture_, i);
  }
  return &picture_;
}

// Each pass takes every other byte.
RawPlane PictureFitter::unpack(RawPlane plane) {
  for (size_t pass = 0; plane.step > 1; pass += 2) {
    const int pairs = plane.width * plane.step / 2;
    for (const size_t half : {pass, pass + 1})
      halves_[half].resize(std::max(halves_[half].size(), static_cast<size_t>(pairs) * plane.height));
    libyuv::SplitUVPlane(plane.samples, plane.stride, halves_[pass].data(), pairs, halves_[pass + 1].data(),
                         pairs, pairs, plane.height);
    plane = {halves_[pass + plane.skip % 2].data(),
             pairs,
             plane.width,
             plane.height,
             plane.step / 2,
             plane.skip / 2};
  }
  return plane;
}

}  // namespace sidelink::media

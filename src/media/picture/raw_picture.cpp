#include "media/picture/raw_picture.h"

#include <libyuv/convert.h>
#include <libyuv/planar_functions.h>
#include <libyuv/scale.h>

#include <bit>
#include <cmath>

#include "media/picture/colour_matrix.h"

namespace sidelink::media {
namespace {

// One odd row or column is cut off, which is quicker and sharper than scaling.
bool fits_unscaled(int side, int wanted) { return side == wanted || side == wanted + 1; }

bool fits_unscaled(const RawPlane& from, const Picture& to, int plane) {
  return fits_unscaled(from.width, to.width(plane)) && fits_unscaled(from.height, to.height(plane));
}

// Blending with a flat grey takes 0 and 255 to 16 and 235, or for colour to 16 and 240.
void limit_range(const uint8_t* from, int stride, Picture& to, int plane) {
  const int width = to.width(plane);
  const Bytes grey(width, plane == 0 ? 114 : 128);
  libyuv::InterpolatePlane(from, stride, grey.data(), 0, to.row(plane, 0), width, width, to.height(plane),
                           plane == 0 ? 36 : 31);
}

// From 1080 rows to 720 is the commonest scaling, and libyuv's general way takes several times as long. Each
// three samples make two, which are the outer ones blended with a third of the middle one.
void scale_by_two_thirds(const RawPlane& from, uint8_t* to) {
  constexpr int kThird = 85;  // of 256
  const int groups = from.width / 3;
  const int count = 2 * groups;  // in the two rows that are made at a time
  Bytes room(static_cast<size_t>(count) * 6);
  uint8_t* const left = room.data();
  uint8_t* const middle = left + count;
  uint8_t* const right = middle + count;
  uint8_t* const rows = right + count;
  const auto blend = [](const uint8_t* outer, const uint8_t* inner, uint8_t* out, int length) {
    libyuv::InterpolatePlane(outer, 0, inner, 0, out, 0, length, 1, kThird);
  };
  for (int y = 0; y < from.height; y += 3, to += ptrdiff_t{2} * count) {
    const uint8_t* top = from.samples + static_cast<ptrdiff_t>(y) * from.stride;
    blend(top, top + from.stride, rows, from.width);
    blend(top + ptrdiff_t{2} * from.stride, top + from.stride, rows + from.width, from.width);
    libyuv::SplitRGBPlane(rows, 0, left, 0, middle, 0, right, 0, count, 1);
    blend(left, middle, rows, count);
    blend(right, middle, left, count);
    libyuv::MergeUVPlane(rows, 0, left, 0, to, 0, count, 1);
  }
}

void scale_plane(const RawPlane& from, uint8_t* to, int width, int height) {
  if (2 * from.width == 3 * width && 2 * from.height == 3 * height) return scale_by_two_thirds(from, to);
  if (2 * from.width == 3 * width && from.height == 3 * height &&
      height % 2 == 0)  // colour in 4:2:2 has twice the rows
    return scale_by_two_thirds({from.samples, 2 * from.stride, from.width, from.height / 2}, to);
  libyuv::ScalePlane(from.samples, from.stride, fits_unscaled(from.width, width) ? width : from.width,
                     fits_unscaled(from.height, height) ? height : from.height, to, width, width, height,
                     libyuv::kFilterBox);
}

// The commonest interleaved layouts take a single pass, if they need no scaling. False for any other.
bool deinterleave(const RawPicture& raw, Picture& to) {
  const auto& [y, cb, cr] = raw.planes;
  if (cb.step == 1 || !fits_unscaled(y, to, 0)) return false;
  uint8_t* first = to.row(cb.skip < cr.skip ? 1 : 2, 0);
  uint8_t* second = to.row(cb.skip < cr.skip ? 2 : 1, 0);
  const int half = to.width(1);
  if (cb.step == 4) {
    const auto convert = y.skip == 0 ? libyuv::YUY2ToI420 : libyuv::UYVYToI420;
    return convert(y.samples, y.stride, to.row(0, 0), to.width(), first, half, second, half, to.width(),
                   to.height()) == 0;
  }
  if (!fits_unscaled(cb, to, 1)) return false;
  libyuv::CopyPlane(y.samples, y.stride, to.row(0, 0), to.width(), to.width(), to.height());
  libyuv::SplitUVPlane(cb.samples, cb.stride, first, half, second, half, half, to.height(1));
  return true;
}

// Padding is left out.
uint64_t hash_rows(const RawPlane& plane, int top, int bottom) {
  const ptrdiff_t bytes = ptrdiff_t{plane.width} * (plane.bits > 8 ? 2 : plane.step);
  const auto row = [&](int y) { return plane.samples + ptrdiff_t{y} * plane.stride; };
  if (bytes == plane.stride) return content_hash({row(top), row(bottom)});
  Bytes rows;
  rows.reserve(bytes * (bottom - top));
  for (int y = top; y < bottom; ++y) rows.insert(rows.end(), row(y), row(y) + bytes);
  return content_hash(rows);
}

Original original_of(const RawPicture& raw) {
  Original original{raw.planes[0].width * raw.planes[0].height * raw.divisor * raw.divisor};
  const auto bands = static_cast<int>(original.band_hashes.size());
  const uint8_t* hashed = nullptr;  // interleaved planes share their bytes
  for (const RawPlane& plane : raw.planes) {
    if (plane.samples == nullptr || std::exchange(hashed, plane.samples) == plane.samples) continue;
    for (int band = 0; uint64_t & hash : original.band_hashes) {
      hash = std::rotl(hash, 1) ^
             hash_rows(plane, band * plane.height / bands, (band + 1) * plane.height / bands);
      ++band;
    }
  }
  return original;
}

}  // namespace

Original original_of(const Picture& picture) {
  return picture.original ? *picture.original : as_original(picture);
}

Original as_original(const Picture& picture) {
  RawPicture raw;
  for (int i = 0; i < Picture::kPlanes; ++i)
    raw.planes[i] = {picture.row(i, 0), picture.width(i), picture.width(i), picture.height(i)};
  return original_of(raw);
}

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
  const bool placed = deinterleave(raw, picture_);
  for (int i = 0; i < Picture::kPlanes; ++i) {
    const int width = picture_.width(i);
    const int height = picture_.height(i);
    uint8_t* to = picture_.row(i, 0);
    if (raw.planes[i].samples == nullptr) {
      libyuv::SetPlane(to, width, width, height, 128);
      continue;
    }
    RawPlane from = placed ? RawPlane{to, width, width, height} : unpack(raw.planes[i]);
    if (!fits_unscaled(from, picture_, i)) {
      scale_plane(from, to, width, height);
      from = {to, width, width, height};
    }
    if (raw.signal.full_range)
      limit_range(from.samples, from.stride, picture_, i);
    else if (from.samples != to)
      libyuv::CopyPlane(from.samples, from.stride, to, width, width, height);
  }
  convert_to_bt601(picture_, raw.signal.matrix);
  picture_.original = std::make_shared<Original>(original_of(raw));
  return &picture_;
}

// Gives one byte a sample, side by side.
RawPlane PictureFitter::unpack(RawPlane plane) {
  const auto room = [&](size_t half, int width) {
    halves_[half].resize(std::max(halves_[half].size(), static_cast<size_t>(width) * plane.height));
    return halves_[half].data();
  };
  if (plane.bits > 8) {
    libyuv::Convert16To8Plane(reinterpret_cast<const uint16_t*>(plane.samples), plane.stride / 2,
                              room(0, plane.width), plane.width, 1 << (24 - plane.bits), plane.width,
                              plane.height);
    return {halves_[0].data(), plane.width, plane.width, plane.height};
  }
  // Each pass takes every other byte.
  for (size_t pass = 0; plane.step > 1; pass += 2) {
    const int pairs = plane.width * plane.step / 2;
    libyuv::SplitUVPlane(plane.samples, plane.stride, room(pass, pairs), pairs, room(pass + 1, pairs), pairs,
                         pairs, plane.height);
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

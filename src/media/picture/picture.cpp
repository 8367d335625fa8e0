#include "media/picture/picture.h"

#include <libyuv/compare.h>
#include <libyuv/scale.h>

#include <algorithm>
#include <utility>

namespace sidelink::media {

Result<> check_size(PictureSize size) {
  constexpr int kSideMin = 16;
  constexpr int kSideMax = 4096;
  if (std::min(size.width, size.height) < kSideMin || std::max(size.width, size.height) > kSideMax ||
      size.width % 2 != 0 || size.height % 2 != 0)
    return fail("pictures cannot be {}x{}: each side must be even, and from {} to {}", size.width,
                size.height, kSideMin, kSideMax);
  return {};
}

Picture::Picture(PictureSize size) : size_(size), owned_(bytes_in(size), 128), bytes_(owned_) {
  SIDELINK_ASSERT(size.width % 2 == 0 && size.height % 2 == 0);
  std::fill(row(0, 0), row(1, 0), 16);
}

Picture Picture::borrow(PictureSize size, uint8_t* i420) {
  Picture picture;
  picture.size_ = size;
  picture.bytes_ = {i420, bytes_in(size)};
  return picture;
}

Picture& Picture::operator=(const Picture& other) {
  if (this == &other) return *this;
  size_ = other.size_;
  owned_.assign(other.bytes_.begin(), other.bytes_.end());
  bytes_ = owned_;
  original = other.original;
  return *this;
}

Picture& Picture::operator=(Picture&& other) noexcept {
  size_ = std::exchange(other.size_, {0, 0});
  owned_ = std::exchange(other.owned_, {});
  bytes_ = std::exchange(other.bytes_, {});
  original = std::move(other.original);
  return *this;
}

void scale(const Picture& from, Picture& to) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane)
    libyuv::ScalePlane(from.row(plane, 0), from.width(plane), from.width(plane), from.height(plane),
                       to.row(plane, 0), to.width(plane), to.width(plane), to.height(plane),
                       libyuv::kFilterBox);
}

double psnr_db(const Picture& a, const Picture& b) {
  return psnr_db(a, b, {0, 0, static_cast<uint16_t>(a.width()), static_cast<uint16_t>(a.height())});
}

double psnr_db(const Picture& a, const Picture& b, Window window) {
  SIDELINK_ASSERT(a.size() == b.size() && window.x + window.width <= a.width() &&
                  window.y + window.height <= a.height());
  uint64_t error = 0;
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    const auto corner = [&](const Picture& picture) {
      return picture.row(plane, window.y >> shift) + (window.x >> shift);
    };
    error += libyuv::ComputeSumSquareErrorPlane(corner(a), a.width(plane), corner(b), b.width(plane),
                                                window.width >> shift, window.height >> shift);
  }
  return libyuv::SumSquareErrorToPsnr(error, window.width * window.height * 3 / 2);
}

}  // namespace sidelink::media

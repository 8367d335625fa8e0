#include "media/picture/picture.h"

#include <libyuv/compare.h>
#include <libyuv/scale.h>

#include <algorithm>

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

Picture::Picture(PictureSize size) : size_(size), bytes_(offset(kPlanes, 0), 128) {
  SIDELINK_ASSERT(size.width % 2 == 0 && size.height % 2 == 0);
  std::fill(row(0, 0), row(1, 0), 16);
}

void scale(const Picture& from, Picture& to) {
  for (int plane = 0; plane < Picture::kPlanes; ++plane)
    libyuv::ScalePlane(from.row(plane, 0), from.width(plane), from.width(plane), from.height(plane),
                       to.row(plane, 0), to.width(plane), to.width(plane), to.height(plane),
                       libyuv::kFilterBox);
}

double psnr_db(const Picture& a, const Picture& b) {
  SIDELINK_ASSERT(a.size() == b.size());
  const size_t samples = a.bytes().size();
  return libyuv::SumSquareErrorToPsnr(
      libyuv::ComputeSumSquareError(a.row(0, 0), b.row(0, 0), static_cast<int>(samples)), samples);
}

}  // namespace sidelink::media

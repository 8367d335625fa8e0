#include "media/codec/vp8_image.h"

#include <algorithm>

#include "media/codec/layout.h"

namespace sidelink::media {

vpx_image_t image_of(const Picture& picture, Window window) {
  vpx_image_t image{};
  vpx_img_wrap(&image, VPX_IMG_FMT_I420, window.width, window.height, 1,
               const_cast<uint8_t*>(picture.row(0, 0)));
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    image.planes[plane] = const_cast<uint8_t*>(picture.row(plane, window.y >> shift)) + (window.x >> shift);
    image.stride[plane] = picture.width(plane);
  }
  return image;
}

void copy_image(const vpx_image_t& image, Picture& picture, Window to) {
  const vpx_image_t target = image_of(picture, to);
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int shift = plane == 0 ? 0 : 1;
    for (int y = 0; y < to.height >> shift; ++y)
      std::copy_n(image.planes[plane] + y * image.stride[plane], to.width >> shift,
                  target.planes[plane] + y * target.stride[plane]);
  }
}

vpx_ref_frame_t reference_of(const Picture& picture, Window window, Picture& padded) {
  const PictureSize size{kBlockSide * blocks_in(window.width), kBlockSide * blocks_in(window.height)};
  if (size == size_of(window)) return {VP8_LAST_FRAME, image_of(picture, window)};
  if (padded.size() != size) padded = Picture(size);
  copy_image(image_of(picture, window), padded, whole_of(size_of(window)));
  for (int plane = 0; plane < Picture::kPlanes; ++plane) {
    const int width = plane == 0 ? window.width : window.width / 2;
    const int height = plane == 0 ? window.height : window.height / 2;
    for (int y = 0; y < height; ++y) {
      uint8_t* row = padded.row(plane, y);
      std::fill(row + width, row + padded.width(plane), row[width - 1]);
    }
    for (int y = height; y < padded.height(plane); ++y)
      std::copy_n(padded.row(plane, height - 1), padded.width(plane), padded.row(plane, y));
  }
  return {VP8_LAST_FRAME, image_of(padded, whole_of(size))};
}

}  // namespace sidelink::media

#include "media/picture/raw_picture.h"

#include <gtest/gtest.h>

#include <cmath>

namespace sidelink::media {
namespace {

// A smooth pattern, sampled at the middle of each pixel.
Bytes waves(int width, int height) {
  Bytes samples;
  for (int y = 0; y < height; ++y)
    for (int x = 0; x < width; ++x)
      samples.push_back(
          std::lround(128 + 50 * std::sin(9 * (x + 0.5) / width) + 50 * std::cos(5 * (y + 0.5) / height)));
  return samples;
}

TEST(PictureFitter, ScalingKeepsEverythingInItsPlace) {
  const PictureSize size{256, 144};
  for (const int halves : {3, 4, 5})
    for (const int colour_rows_divisor : {1, 2}) {
      const int width = size.width * halves / 2;
      const int height = size.height * halves / 2;
      const Bytes luma = waves(width, height);
      const Bytes colour = waves(width / 2, height / colour_rows_divisor);
      const RawPlane chroma{colour.data(), width / 2, width / 2, height / colour_rows_divisor};
      PictureFitter fitter(size);
      const Picture& picture =
          *fitter.fit({{RawPlane{luma.data(), width, width, height}, chroma, chroma}}).value();
      for (int plane = 0; plane < Picture::kPlanes; ++plane) {
        const Bytes expected = waves(picture.width(plane), picture.height(plane));
        EXPECT_TRUE(std::equal(expected.begin(), expected.end(), picture.row(plane, 0),
                               [](int a, int b) { return std::abs(a - b) <= 3; }))
            << width << " wide, plane " << plane;
      }
    }
}

}  // namespace
}  // namespace sidelink::media

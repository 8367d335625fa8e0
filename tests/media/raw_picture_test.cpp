#include "media/picture/raw_picture.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"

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

TEST(RawPicture, AConversionInTwoPartsGivesTheSamePicture) {
  SeededEntropy entropy(3);
  for (int height = 32; height < 60; height += 2) {
    Bytes bytes(size_t{128} * height);
    entropy.fill(bytes);
    const uint8_t* at = bytes.data();
    const RawPicture nv12{
        {{{at, 64, 64, height}, {at, 64, 32, height / 2, 2}, {at, 64, 32, height / 2, 2, 1}}}};
    const RawPicture yuyv{
        {{{at, 128, 64, height, 2}, {at, 128, 32, height, 4, 1}, {at, 128, 32, height, 4, 3}}}};
    const auto backward = [](const auto& work) {
      work(1);
      work(0);
    };
    for (const RawPicture& raw : {nv12, yuyv})
      EXPECT_EQ(pixel_hash(*PictureFitter({64, 64}).fit(raw, backward).value()),
                pixel_hash(*PictureFitter({64, 64}).fit(raw).value()));
  }
}

}  // namespace
}  // namespace sidelink::media

#include "lab/run/picture_tap.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

namespace sidelink::lab::run {
namespace {

constexpr media::PictureSize kSize{64, 32};

media::Picture filled(uint8_t value) {
  media::Picture picture(kSize);
  std::ranges::fill(picture.bytes(), value);
  return picture;
}

TEST(PictureTap, AViewerGetsTheLastFewPicturesAndNoOthers) {
  const ScratchFolder folder;
  const auto file = ViewId{CarId{2}, CarId{1}}.file(folder.path());
  EXPECT_FALSE(PictureTap::open(file));
  PictureTap car = PictureTap::create(file, kSize).value();
  EXPECT_FALSE(PictureTap::open(file));

  for (uint8_t number = 0; number < 20; ++number) {
    if (number != 17) car.publish(number, filled(number));
  }
  const PictureTap viewer = PictureTap::open(file).value();
  EXPECT_EQ(viewer.newest(), 19);
  EXPECT_EQ(media::pixel_hash(viewer.read(12).value()), media::pixel_hash(filled(12)));
  EXPECT_FALSE(viewer.read(11)) << "overwritten";
  EXPECT_FALSE(viewer.read(17)) << "never shown";
  EXPECT_FALSE(viewer.read(20));
}

}  // namespace
}  // namespace sidelink::lab::run

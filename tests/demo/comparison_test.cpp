#include "lab/demo/comparison.h"

#include <gtest/gtest.h>

#include "lab/demo/script.h"

namespace sidelink::lab::demo {
namespace {

media::Picture filled(uint8_t value) {
  media::Picture picture({64, 36});
  std::ranges::fill(picture.bytes(), value);
  return picture;
}

// Near the bottom of the camera's, the direct link's and the repaired view.
std::vector<int> brightness(const media::Picture& all) {
  const uint8_t* row = all.row(0, all.height() - 10);
  return {row[all.width() / 8], row[all.width() * 3 / 8], row[all.width() * 5 / 8]};
}

TEST(Comparison, TheDirectViewLacksRepairedFramesAndBothLackMissedOnes) {
  Comparison comparison(30);
  EXPECT_EQ(brightness(comparison.add({filled(100), filled(100)})), (std::vector{100, 100, 100}));
  EXPECT_EQ(brightness(comparison.add({filled(110), filled(110), true})), (std::vector{110, 100, 110}));
  EXPECT_EQ(brightness(comparison.add({filled(120)})), (std::vector{120, 100, 110}));
  EXPECT_EQ(comparison.figures()["direct"]["missed"], 2);
  EXPECT_EQ(comparison.figures()["repaired"]["missed"], 1);
}

TEST(Comparison, AViewIsLostAfter200MsAndComesBackWithTheNextFrame) {
  Comparison comparison(30);
  comparison.add({filled(100), filled(100)});
  for (int frame = 1; frame <= 6; ++frame) {
    const std::vector<int> views = brightness(comparison.add({filled(110), filled(110), true}));
    EXPECT_EQ(views[1] == 100, frame < 6);
    EXPECT_EQ(comparison.figures()["direct"]["lost"], frame == 6);
    EXPECT_EQ(comparison.figures()["repaired"]["lost"], false);
  }
  EXPECT_EQ(brightness(comparison.add({filled(120), filled(120)}))[1], 120);
}

TEST(Comparison, TheViewOnBothPathsHasItsOwnFrames) {
  Comparison comparison(30);
  comparison.add({filled(100), filled(100)});
  const media::Picture all = comparison.add({.captured = filled(110), .shown_on_both = filled(111)});
  EXPECT_EQ(all.row(0, all.height() - 10)[all.width() * 7 / 8], 111);
  EXPECT_EQ(comparison.figures()["both"]["missed"], 1);
}

TEST(DemoScript, ASmallMachineGetsASmallerPictureAndIsToldSo) {
  const Scenario small = make_scenario({}, 2).value();
  const Scenario large = make_scenario({}, 8).value();
  EXPECT_LT(small.groups[0].video.width, large.groups[0].video.width);
  EXPECT_NE(describe_picture(small).find("smaller"), std::string::npos);
  EXPECT_EQ(describe_picture(large).find("smaller"), std::string::npos);
}

}  // namespace
}  // namespace sidelink::lab::demo

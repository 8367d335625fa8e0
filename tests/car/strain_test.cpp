#include "car/sending/strain.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace sidelink::car {
namespace {

// The mean share of the usual size, over frames of which that many would be missed at the usual size.
double mean_share(Strain& strain, double missed_in_full, int frames) {
  double sum = 0;
  for (int frame = 0; frame < frames; ++frame) {
    const double draw = static_cast<double>(mix(frame) >> 11) * 0x1p-53;
    strain.note(draw < missed_in_full * strain.share() ? 1 : 0);
    sum += strain.share();
  }
  return sum / frames;
}

TEST(Strain, FramesShrinkOnlyAsFarAsTheMissesCallFor) {
  const auto settled = [](double missed_in_full) {
    Strain strain;
    return mean_share(strain, missed_in_full, 10'000);
  };
  EXPECT_GT(settled(0.015), 0.99);
  EXPECT_NEAR(settled(0.06), 0.68, 0.07);
  EXPECT_NEAR(settled(0.12), 0.36, 0.07);
  EXPECT_NEAR(settled(1), 0.28, 0.02);
}

TEST(Strain, FramesHaveTheirUsualSizeWithinEightSecondsOfTheLastMiss) {
  Strain strain;
  mean_share(strain, 1, 10'000);
  mean_share(strain, 0, 8 * 30);
  EXPECT_EQ(strain.share(), 1);
}

}  // namespace
}  // namespace sidelink::car

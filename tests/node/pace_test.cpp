#include "gstreamer/pace.h"

#include <gtest/gtest.h>

#include "support/known_bug.h"

namespace sidelink::gstreamer {
namespace {

class PaceTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(kept_of(30, 33), 29); }

  int kept_of(int pictures, int64_t gap_ms) {
    int kept = 0;
    while (pictures-- > 0) kept += pace_.is_kept_by(now_ns_ += gap_ms * 1'000'000);
    return kept;
  }

 private:
  Pace pace_;
  int64_t now_ns_ = 1;
};

TEST_F(PaceTest, HiccupsInABacklogLetNoneOfItThrough) {
  int kept = kept_of(1, 1500);
  for (int hiccup = 0; hiccup < 4; ++hiccup) {
    kept += kept_of(10, 2);
    kept += kept_of(1, 30);
  }
  EXPECT_EQ(kept, 0);
  kept_of(7, 2);
  EXPECT_GE(kept_of(30, 33), 29);
}

TEST_F(PaceTest, PicturesThatWereLostCostOnlyAFewMore) {
  EXPECT_EQ(kept_of(1, 66), 0);
  EXPECT_EQ(kept_of(30, 33), 29);
  EXPECT_EQ(kept_of(1, 3000), 0);
  EXPECT_EQ(kept_of(30, 33), 23);
}

TEST_F(PaceTest, ACameraMayChangeItsRate) {
  for (const int gap_ms : {100, 16, 200, 33}) {
    kept_of(60, gap_ms);
    EXPECT_EQ(kept_of(30, gap_ms), 30) << gap_ms;
  }
}

using KnownBugOfPaces = PaceTest;

TEST_F(KnownBugOfPaces, ASourceThatLeavesOutEveryThirdPictureIsWithheld) {
  int kept = 0;
  for (int pair = 0; pair < 100; ++pair) kept += kept_of(1, 33) + kept_of(1, 67);
  known_bug([&] { EXPECT_GT(kept, 150); });
}

// The two give the same stamps.
TEST_F(KnownBugOfPaces, ASlowReaderIsTakenForACameraThatHasSlowedDown) {
  const int kept = kept_of(30, 60);
  known_bug([&] { EXPECT_EQ(kept, 0); });
}

}  // namespace
}  // namespace sidelink::gstreamer

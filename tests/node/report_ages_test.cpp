#include "node/car/report_ages.h"

#include <gtest/gtest.h>

namespace sidelink::node {
namespace {

constexpr Duration kDate = 500'000h;

TEST(ReportAges, ABacklogIsDatedByItsOwnTimesWhateverOurClockSays) {
  ReportAges ages;
  for (int second = 0; second < 5; ++second)
    EXPECT_EQ(ages.of(kDate + second * 1s, Instant{second * 1s}), 0us);
  for (int second = 5; second <= 9; ++second)
    EXPECT_NEAR(to_seconds(ages.of(kDate + second * 1s, Instant{9s})), 9 - second, 0.01);
}

TEST(ReportAges, ASourceWhoseClockIsSetBackOrRunsSlowIsBelievedAgain) {
  ReportAges ages;
  for (int second = 0; second < 3600; ++second) {
    const Duration age =
        ages.of(kDate + second * 999'500us - (second < 100 ? 0s : 18s), Instant{second * 1s});
    EXPECT_EQ(age > 10ms, second >= 100 && second <= 110) << second;
  }
}

}  // namespace
}  // namespace sidelink::node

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
    EXPECT_NEAR(to_seconds(ages.of(kDate + second * 1s, Instant{9s}).value()), 9 - second, 0.01);
}

TEST(ReportAges, AClockThatIsSetBackOrRunsSlowMakesNoFixSeemOld) {
  for (const Duration gap : {100ms, 1000ms}) {
    for (const Duration step : {1s, 2s, 18s}) {
      ReportAges ages;
      for (int n = 0; n < 3600; ++n) {
        const auto age = ages.of(kDate + n * gap - (n < 100 ? 0s : step), Instant{n * (gap + gap / 2000)});
        if (n == 100 && step == gap) continue;  // its date is that of the last
        ASSERT_LT(age.value_or(1h), 10ms) << n << " " << to_ms(gap) << " " << to_ms(step);
      }
    }
  }
}

TEST(ReportAges, ALagThatStandsIsNeverForgivenThoughEachFixComesTwice) {
  ReportAges ages;
  for (int second = 0; second < 3600; ++second) {
    const Duration lag = std::min<Duration>(second * 100ms, 1500ms);
    const Instant arrived{second * 1s + lag};
    ASSERT_NEAR(to_seconds(ages.of(kDate + second * 1s, arrived).value()), to_seconds(lag), 0.01) << second;
    ASSERT_FALSE(ages.of(kDate + second * 1s, arrived + 600ms));
  }
}

TEST(ReportAges, AClockThatIsSetBackWhileThereIsNoFixGivesNoPositionForTenSeconds) {
  ReportAges ages;
  ages.of(kDate, Instant{});
  for (int second = 60; second < 90; ++second)
    EXPECT_EQ(ages.of(kDate + second * 1s - 1s, Instant{second * 1s}),
              second > 70 ? std::optional(0us) : std::nullopt);
}

}  // namespace
}  // namespace sidelink::node

#include "node/car/position/report_ages.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"
#include "support/known_bug.h"

namespace sidelink::node {
namespace {

constexpr Duration kDate = 500'000h;

TEST(ReportAges, ABacklogIsDatedByItsOwnTimesWhateverOurClockSays) {
  ReportAges ages;
  for (int second = 0; second < 5; ++second)
    EXPECT_EQ(ages.of(kDate + second * 1s, Instant{second * 1s}), 0us);
  for (int second = 5; second <= 9; ++second)
    EXPECT_NEAR(to_seconds(ages.of(kDate + second * 1s, Instant{9s}, 1s).value()), 9 - second, 0.01);
}

TEST(ReportAges, AClockThatIsSetBackOrRunsSlowMakesNoFixSeemOld) {
  for (const Duration gap : {100ms, 1000ms}) {
    for (const Duration step : {1s, 2s, 18s}) {
      for (const Duration hole : {0s, 1s, 2s, 4s}) {
        ReportAges ages;
        Duration last{};
        for (int n = 0; n < 3600; ++n) {
          const Duration time = n * gap + (n < 100 ? 0s : hole);
          const Duration date = kDate + time - (n < 100 ? 0s : step);
          if (ages.is_repeat(date)) continue;
          const auto age = ages.of(date, Instant{time + time / 2000}, time - std::exchange(last, time));
          ASSERT_LT(age.value_or(1h), 10ms)
              << n << " " << to_ms(gap) << " " << to_ms(step) << " " << to_ms(hole);
        }
      }
    }
  }
}

TEST(ReportAges, ALagThatStandsIsNeverForgiven) {
  for (const Duration growth : {100ms, 1500ms}) {
    ReportAges ages;
    for (int second = 0; second < 3600; ++second) {
      const Duration lag = std::min<Duration>(second * growth, 1500ms);
      const auto age = ages.of(kDate + second * 1s, Instant{second * 1s + lag}, 1s);
      ASSERT_NEAR(to_seconds(age.value()), to_seconds(lag), 0.01) << second;
      ASSERT_TRUE(ages.is_repeat(kDate + second * 1s));
    }
  }
}

TEST(ReportAges, ALagThatStandsNeitherGrowsWithDriftNorWearsAwayWithJitter) {
  SeededEntropy entropy(1);
  for (const int ppm : {-900, -50, 0, 50, 900}) {
    for (const Duration jitter_max : {1ms, 30ms}) {
      ReportAges ages;
      for (Duration time{}; time < 8h; time += 1s) {
        const Duration stall = time % 307s == 0s && time > 0s ? 150ms : 0ms;
        const Duration lag =
            (time < 15s ? 0ms : 400ms) + stall + Duration(entropy.next() % jitter_max.count());
        const auto age = ages.of(kDate + time, Instant{time + time * ppm / 1'000'000 + lag});
        ASSERT_NEAR(to_ms(age.value()), to_ms(lag), 80)
            << ppm << " " << to_ms(jitter_max) << " " << to_seconds(time);
      }
    }
  }
}

TEST(ReportAges, ALagThatWaversDoesNotAddUp) {
  SeededEntropy entropy(1);
  for (const bool jitters : {false, true}) {
    ReportAges ages;
    for (Duration time{}; time < 8h; time += 1s) {
      const Duration wave = time % 80s >= 60s ? 45ms : (time % 80s < 20s ? 20ms : 0ms);
      const Duration lag = time < 15s ? 0us : 400ms + (jitters ? Duration(entropy.next() % 200'000) : wave);
      ASSERT_NEAR(to_ms(ages.of(kDate + time, Instant{time + lag}).value()), to_ms(lag), 120)
          << jitters << " " << to_seconds(time);
    }
  }
}

// The lag of 0.4 s has each of these added to it for 200 s in turn.
Duration error_after_eight_hours(std::array<Duration, 3> wave, int ppm) {
  ReportAges ages;
  Duration error{};
  for (Duration time{}; time < 8h; time += 1s) {
    const Duration lag = time < 15s ? 0us : 400ms + wave.at(time / 200s % 3);
    error = ages.of(kDate + time, Instant{time + time * ppm / 1'000'000 + lag}).value() - lag;
  }
  return error;
}

TEST(KnownBug, ALagThatWaversOverMinutesAddsUpOrWearsAway) {
  EXPECT_NEAR(to_ms(error_after_eight_hours({0ms, 45ms, 45ms}, 0)), 0, 120);
  const Duration falls_in_steps = error_after_eight_hours({0ms, 45ms, 20ms}, 0);
  const Duration rises_in_steps = error_after_eight_hours({0ms, 20ms, 45ms}, 0);
  const Duration drifts_meanwhile = error_after_eight_hours({0ms, 45ms, 45ms}, 50);
  for (const Duration error : {falls_in_steps, rises_in_steps, drifts_meanwhile})
    known_bug([&] { EXPECT_NEAR(to_ms(error), 0, 120); });
}

TEST(KnownBug, DriftIsMissedForTwoMinutesAfterEachMoveOfALag) {
  EXPECT_NEAR(to_ms(error_after_eight_hours({0ms, 120ms, 240ms}, 0)), 0, 120);
  EXPECT_NEAR(to_ms(error_after_eight_hours({0ms, 0ms, 0ms}, 50)), 0, 120);
  const Duration error = error_after_eight_hours({0ms, 120ms, 240ms}, 50);
  known_bug([&] { EXPECT_NEAR(to_ms(error), 0, 120); });
}

TEST(ReportAges, ASuddenLagThatNothingExplainsGivesNoAgeUntilItEnds) {
  for (const Duration hole : {0s, 1s, 5s}) {
    ReportAges ages;
    ages.of(kDate, Instant{});
    for (int second = 1; second < 3600; ++second)
      ASSERT_FALSE(ages.of(kDate + hole + second * 1s, Instant{hole + second * 1s + 1s})) << second;
    EXPECT_EQ(ages.of(kDate + hole + 3602s, Instant{hole + 3602s}), 0us);
  }
}

TEST(ReportAges, AClockThatIsSetBackWhileThereIsNoFixGivesNoPositionForTenSeconds) {
  ReportAges ages;
  ages.of(kDate, Instant{});
  for (int second = 60; second < 90; ++second)
    EXPECT_EQ(ages.of(kDate + second * 1s - 1s, Instant{second * 1s}),
              second > 70 ? std::optional(0us) : std::nullopt);
}

// The age of the last of 20 fixes, each of which has `reports`. Those from the tenth on come a second later.
std::optional<Duration> age_after_a_second_is_lost(int reports, int reports_of_the_ninth) {
  ReportAges ages;
  std::optional<Duration> age;
  for (int second = 1; second <= 20; ++second) {
    for (int n = 0; n < (second == 9 ? reports_of_the_ninth : reports); ++n) {
      const Duration date = kDate + second * 1s;
      if (!ages.is_repeat(date)) age = ages.of(date, Instant{second * 1s + (second > 9 ? 1s : 0s)});
    }
  }
  return age;
}

TEST(ReportAges, ADateThatHasTheReportsOfTwoFixesShowsAStepAtAStandstill) {
  for (const int reports : {1, 2, 3}) {
    EXPECT_EQ(age_after_a_second_is_lost(reports, 2 * reports), 0us) << reports;
    EXPECT_EQ(age_after_a_second_is_lost(reports, reports), std::nullopt) << reports;
  }
}

// Its reports come `lost` later after a gap.
ReportAges after_a_gap(Duration gap, Duration lost, std::optional<Duration> driven = {}) {
  ReportAges ages;
  ages.of(kDate, Instant{});
  for (Duration time = gap; time < 1h; time += 1s)
    ages.of(kDate + time - lost, Instant{time}, time == gap ? driven : 1s);
  return ages;
}

TEST(ReportAges, ASecondThatIsLostInAGapLeavesBothAgesOpen) {
  for (const Duration gap : {5s, 7s, 9s}) {
    const auto bounds = after_a_gap(gap, 1s).bounds();
    ASSERT_TRUE(bounds);
    EXPECT_EQ(bounds->least, 0us);
    EXPECT_EQ(bounds->doubt, 1s);
    EXPECT_FALSE(after_a_gap(gap, 1500ms).bounds()) << "no receiver steps by that";
  }
  EXPECT_TRUE(after_a_gap(9s, 1s, 8s).bounds()) << "it may have slowed in so long a gap";
}

TEST(ReportAges, DriftDoesNotEndTheDoubtOrThePosition) {
  for (const int ppm : {-900, 900}) {
    ReportAges ages;
    ages.of(kDate, Instant{});
    for (Duration time = 5s; time < 1h; time += 1s) {
      ASSERT_FALSE(ages.of(kDate + time - 1s, Instant{time + time * ppm / 1'000'000}));
      ASSERT_LT(ages.bounds().value_or(ReportAges::Bounds{1h}).least, 10ms) << ppm << " " << to_seconds(time);
    }
  }
}

TEST(KnownBug, AClockThatIsSetBackByTwoSecondsInAGapGivesNoPosition) {
  ReportAges ages = after_a_gap(7s, 2s);
  known_bug([&] { EXPECT_TRUE(ages.of(kDate + 1h - 2s, Instant{1h}) || ages.bounds()); });
}

}  // namespace
}  // namespace sidelink::node

// Records of cars under an operator's limits and stops.
#include "lab/check/limit_rule.h"

#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

// The sender spends 10 kB in each of its first 10 s. Its relay dies at 12 s, and it never has another path.
Drive drive_under(const LimitsInfo& limits, Bar bar, Duration from = 10s, Duration until = 40s) {
  Drive drive(30s);
  drive.run.limits = limits;
  for (Duration when = 1s; when <= 10s; when += 1s) drive.spend(at(when), 10'000);
  drive.fault({at(12s), kHome, SiteTrouble::kKilled, at(18s)});
  drive.add(SaidBarred{at(from), kSender, bar});
  drive.add(SaidBarred{at(until), kSender, Bar::kNone});
  return drive;
}

const LimitsInfo kOwn{.car_bytes = 300'000};
const LimitsInfo kStop{.stopped = {kSender}, .stopped_from = at(8s), .stopped_until = at(40s)};

TEST(LimitRule, OnlyACarThatSaysThatItIsBarredMayGoWithoutAPath) {
  EXPECT_THAT(drive_under({}, Bar::kNone).broken(), only(kNoRepairPath));
  EXPECT_THAT(drive_under(kOwn, Bar::kOwnLimit).broken(), nothing());
  EXPECT_THAT(drive_under(kStop, Bar::kStopped).broken(), nothing());
  EXPECT_THAT(drive_under({.total_bytes = 100'000}, Bar::kTotalSpent).broken(), nothing());
  EXPECT_THAT(drive_under({.total_bytes = 100'000}, Bar::kTotalSpent, 10s, 13s).broken(),
              only(kNoRepairPath));
}

TEST(LimitRule, ItIsBelievedOnlyIfTheMeterAndTheSettingsAgree) {
  LimitsInfo ended = kStop;
  ended.stopped_until = at(11s);
  for (const Bar bar : {Bar::kStopped, Bar::kOwnLimit, Bar::kTotalSpent, Bar::kTotalUnknown})
    EXPECT_THAT(drive_under({}, bar).broken(), only(kBarredWithoutCause));
  EXPECT_THAT(drive_under(kOwn, Bar::kOwnLimit, 9s).broken(), only(kBarredWithoutCause));
  EXPECT_THAT(drive_under(kStop, Bar::kStopped, 7s).broken(), only(kBarredWithoutCause));
  EXPECT_THAT(drive_under(ended, Bar::kStopped).broken(), only(kBarredWithoutCause));
  EXPECT_THAT(drive_under({.total_bytes = 100'001}, Bar::kTotalSpent).broken(), only(kBarredWithoutCause));
  EXPECT_THAT(drive_under({.total_bytes = 1}, Bar::kTotalUnknown).broken(), only(kBarredWithoutCause));
}

TEST(LimitRule, ACarMustStopWithinFiveSecondsAndThenHaveNoRepair) {
  const auto not_barred = testing::Contains("budget.not_barred");
  EXPECT_THAT(drive_under(kOwn, Bar::kOwnLimit, 14'900ms).broken(), testing::Not(not_barred));
  EXPECT_THAT(drive_under(kOwn, Bar::kOwnLimit, 15'100ms).broken(), not_barred);
  EXPECT_THAT(drive_under(kStop, Bar::kStopped, 13'100ms).broken(), not_barred);
  EXPECT_THAT(drive_under(kStop, Bar::kStopped, 10s, 20s).broken(), not_barred);
  Drive drive = drive_under(kOwn, Bar::kOwnLimit);
  drive.rescue(600);
  EXPECT_THAT(drive.broken(), only(kRepairWhileBarred));
}

TEST(LimitRule, NoCarIsBilledMoreThanItsLimitInOneMonth) {
  LimitsInfo limits{.car_bytes = 99'999};
  EXPECT_THAT(drive_under(limits, Bar::kOwnLimit, 0s).broken(),
              testing::Contains("budget.over_monthly_limit"));
  limits.month_until = at(3s);
  EXPECT_THAT(drive_under(limits, Bar::kOwnLimit, 0s).broken(), nothing());
}

}  // namespace
}  // namespace sidelink::lab::check

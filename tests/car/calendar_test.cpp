#include "car/common/calendar.h"

#include <gtest/gtest.h>

namespace sidelink::car {
namespace {

constexpr WallTime kTruth{1'800'000'000s};
constexpr Instant kNow{1h};

Calendar calendar_with(WallTime own, WallTime peer, std::optional<WallTime> relay) {
  Calendar calendar;
  calendar.note_witness(peer, kNow);
  if (relay) calendar.note_relay_time(*relay, kNow);
  calendar.update(own + 1min, kNow + 1min);
  return calendar;
}

TEST(Calendar, NoSingleWrongClockDecidesTheDay) {
  for (const WallTime wrong : {kTruth - 72h, kTruth + 100h, WallTime{}}) {
    for (const Calendar& calendar :
         {calendar_with(wrong, kTruth, kTruth), calendar_with(kTruth, wrong, kTruth),
          calendar_with(kTruth, kTruth, wrong)}) {
      EXPECT_EQ(calendar.today(), day_of(kTruth));
      EXPECT_EQ(calendar.agreed(), kTruth + 1min);
    }
    EXPECT_EQ(calendar_with(wrong, kTruth, kTruth).error(), wrong - kTruth);
  }
}

TEST(Calendar, AConfirmedClockOutlastsAWrongRelayThoughItsPeersReadingWasWrong) {
  Calendar calendar = calendar_with(kTruth, kTruth + 960h, kTruth);
  calendar.note_relay_time(kTruth - 72h, kNow + 2min);
  calendar.update(kTruth + 2min, kNow + 2min);
  EXPECT_EQ(calendar.today(), day_of(kTruth));
}

TEST(Calendar, AClockThatStepsGivesWayToTheTimeLastAgreedAndNotToARelaysOldReading) {
  Calendar calendar = calendar_with(kTruth, kTruth, kTruth - 72h);
  for (Duration since = 1min; since <= 2min; since += 100ms) {
    calendar.update(kTruth - 9600h + std::chrono::floor<std::chrono::seconds>(since), kNow + since);
    ASSERT_EQ(calendar.today(), day_of(kTruth));
  }
  EXPECT_EQ(calendar.agreed(), kTruth + 2min);
  EXPECT_EQ(calendar.error(), -9600h);
}

// Our clock steps before it has agreed with any other. The peer's reading comes `after` the step.
Day day_after_step(WallTime from, WallTime to, WallTime peer, Duration after, Duration age_max = 10ms) {
  Calendar calendar;
  calendar.update(from, kNow - 1ms);
  calendar.update(to, kNow);
  const auto passed = std::chrono::floor<std::chrono::seconds>(after);
  calendar.note_witness(peer + passed, kNow + after, age_max);
  calendar.update(to + passed, kNow + after);
  return calendar.today();
}

TEST(Calendar, AClockThatWasJustPutRightDoesNotGoByAPeerThatIsStillWrong) {
  for (const WallTime wrong : {kTruth - 72h, kTruth + 72h}) {
    for (const Duration after : {15ms, 500ms, 15'000ms})
      EXPECT_EQ(day_after_step(wrong, kTruth, wrong, after), kNoDay);
  }
}

TEST(Calendar, APeersReadingThatWasOnItsWayWhenOurClockSteppedStillGivesTheDay) {
  EXPECT_EQ(day_after_step(kTruth, kTruth + 24h, kTruth, 15ms, 20ms), day_of(kTruth));
  EXPECT_EQ(day_after_step(kTruth - 72h, kTruth, kTruth, 15ms, 20ms), day_of(kTruth));
}

TEST(Calendar, TwoClocksThatAgreeOutweighTheTimeLastAgreed) {
  Calendar calendar = calendar_with(kTruth - 72h, kTruth - 72h, kTruth);
  calendar.update(kTruth + 2min, kNow + 2min);
  EXPECT_EQ(calendar.agreed(), kTruth + 2min);
}

TEST(Calendar, TwoCarsNeedARelayOnlyIfTheyDifferOnTheDay) {
  EXPECT_EQ(calendar_with(kTruth, kTruth + 1h, {}).today(), day_of(kTruth));
  EXPECT_EQ(calendar_with(kTruth, kTruth + 72h, {}).today(), kNoDay);
  EXPECT_EQ(calendar_with(WallTime{}, WallTime{}, {}).today(), kNoDay);
}

TEST(Calendar, ADayThatTwoCarsSharedIsUnknownOnceOneHasPassedMidnight) {
  const WallTime midnight = day_of(kTruth);
  Calendar calendar = calendar_with(midnight - 70s, midnight - 130s, {});
  calendar.update(midnight + 10s, kNow + 80s);
  EXPECT_EQ(calendar.today(), kNoDay);
}

TEST(Calendar, WithNoTwoAgreedItTakesTheRelaysClockIfThatIsSet) {
  EXPECT_EQ(calendar_with(kTruth - 72h, kTruth + 72h, kTruth).today(), day_of(kTruth));
  EXPECT_EQ(calendar_with(WallTime{}, kTruth, WallTime{}).today(), day_of(kTruth));
  EXPECT_EQ(calendar_with(WallTime{}, kTruth, WallTime{}).error(), std::nullopt);
}

}  // namespace
}  // namespace sidelink::car

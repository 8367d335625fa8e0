// What a stream's budget keeps back from ordinary repairs.
#include <gtest/gtest.h>

#include "car/sending/budget.h"
#include "car/sending/hunger.h"
#include "car/sending/repair_pace.h"

namespace sidelink::test {
namespace {

TEST(Reserve, OrdinaryRepairsLeaveOneForAReceiverThatIsOverdue) {
  car::Budget budget(0.08, 56'000);
  budget.set_upkeep(1600, 1700);
  Instant now{1h};
  for (int frame = 0; frame < 600; ++frame, now += 33ms) budget.on_frame(now, 2'060, now);
  budget.spend(budget.available_for_repairs(now));
  EXPECT_GE(budget.spare(now), 2500);
}

TEST(Reserve, TheHungrierAReceiverIsTheMoreOfItItMayHave) {
  car::Budget budget(0.08, 56'000);
  budget.set_upkeep(1600, 1700);
  Instant now{1h};
  for (int frame = 0; frame < 900; ++frame, now += 33ms) {
    budget.on_frame(now, 2'060, now);
    budget.spend(std::max<int64_t>(0, budget.available_for_rescue(0, now)));
    if (frame < 90) continue;
    ASSERT_GE(budget.available_for_rescue(1, now), 2500) << frame;
    ASSERT_LT(budget.available_for_rescue(0.5, now), budget.available_for_rescue(0.9, now));
    ASSERT_EQ(budget.available_for_rescue(1, now), budget.spare(now) + 1700);
  }
}

TEST(Reserve, WhatIsSavedUpForACallIsKeptFromOtherUpkeepOnlyForAWhile) {
  car::Budget budget(0.08, 56'000);
  const Instant now{1h};
  budget.on_frame(now, 10'000, now);
  ASSERT_EQ(budget.available(now), 799);
  budget.save_up(1000, now + 100ms);
  EXPECT_FALSE(budget.try_spend(100, 0, now));
  EXPECT_TRUE(budget.try_spend(100, 0, now + 100ms));
}

TEST(RepairPace, SpreadsALongRunOfOverdueRescuesEvenly) {
  car::RepairPace pace;
  std::vector<double> bought_at;
  for (Duration at{}; at < 20s; at += 100ms) {
    pace.earn(1250, Instant{1h} + at);
    if (pace.available(1) < 2500) continue;
    pace.spend(2500);
    bought_at.push_back(to_seconds(at));
  }
  ASSERT_EQ(bought_at.size(), 11);
  for (size_t i = 2; i < bought_at.size(); ++i) EXPECT_NEAR(bought_at[i] - bought_at[i - 1], 2, 0.11);
}

TEST(Hunger, AReceiverWhoseMissesAreAllDearWaitsNoLongerForARescue) {
  const Instant now{1h};
  car::Hunger hunger;
  hunger.note_granted(now);
  for (int frame = 0; frame < 14; ++frame) hunger.note_miss(2, 1, 0);
  EXPECT_EQ(hunger.for_repair(2, 1, now), 0.5);
  EXPECT_EQ(hunger.for_repair(1, 1, now), 0.5);
  EXPECT_EQ(hunger.for_repair(2, 0.5, now), 0);
}

TEST(Hunger, GrowsWithCheapMissesOutsideHeavyBurstsAndEndsWithARescue) {
  const Instant now{1h};
  car::Hunger hunger;
  hunger.note_granted(now);
  for (int frame = 0; frame < 100; ++frame) {
    hunger.note_miss(2, 1, 0.9);
    hunger.note_miss(3, 1, 0);
  }
  EXPECT_EQ(hunger.for_repair(1, 1, now), 0);
  for (int frame = 0; frame < 14; ++frame) hunger.note_miss(1, 1, 0);
  EXPECT_EQ(hunger.for_repair(1, 1, now), 0.5);
  EXPECT_EQ(hunger.for_repair(2, 1, now), 0);
  EXPECT_EQ(hunger.for_repair(1, 0.5, now), 0);
  hunger.note_rescue(now);
  EXPECT_EQ(hunger.for_repair(1, 1, now + 1min), 0);
}

TEST(Hunger, TheTimeSinceTheLastRepairCountsAsMisses) {
  car::Hunger hunger;
  const Instant now{10s};
  EXPECT_EQ(hunger.for_repair(1, 1, now), 0) << "it has missed nothing";
  hunger.note_miss(1, 1, 0);
  EXPECT_GT(hunger.for_repair(1, 0.8, now), 0.5);
  EXPECT_EQ(hunger.for_repair(1, 0.4, now), 0) << "it is likelier to be late than not";
  hunger.note_granted(now);
  EXPECT_EQ(hunger.for_repair(1, 1, now + 400ms), 0) << "that repair may yet be its rescue";
  EXPECT_GT(hunger.for_repair(1, 1, now + 1s), 0);
  hunger.note_rescue(now + 1s);
  hunger.note_miss(1, 1, 0);
  EXPECT_EQ(hunger.for_repair(1, 1, now + 2s), 0);
}

TEST(Hunger, OthersLeaveMoneyForTheRescueOfOneThatHasMissedMore) {
  car::Hunger starved;
  car::Hunger other;
  const Instant now{10s};
  for (int frame = 0; frame < 8; ++frame) starved.note_miss(2, 1, 0);
  other.note_miss(1, 1, 0);
  EXPECT_EQ(starved.packets_ahead_of(other, now), 2);
  EXPECT_EQ(other.packets_ahead_of(starved, now), 0);
  starved.note_rescue(now);
  EXPECT_EQ(starved.packets_ahead_of(other, now), 0);
}

}  // namespace
}  // namespace sidelink::test

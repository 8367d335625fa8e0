// What a sender learns from what became of its repairs.
#include "car/sending/journey_history.h"

#include <gtest/gtest.h>

#include "car/receiving/cellular_arrivals.h"

namespace sidelink::car {
namespace {

using Cargo = JourneyHistory::Cargo;

constexpr Duration kLeft = 38ms;

struct JourneyHistoryTest : testing::Test {
  void tell(Instant at) { journeys.observe(arrivals.newest().value(), wire::timestamp_of(at)); }

  void notices(int count, Duration took) {
    for (int i = 0; i < count; ++i, now += 700ms) {
      journeys.note_sent(Cargo::kAnswer, ++number, wire::timestamp_of(now), now);
      arrivals.note_answer(number, now + took);
      tell(now + took);
    }
  }

  void repair(uint16_t packets, Duration took, Duration spacing) {
    journeys.note_sent(Cargo::kRepair, ++number, wire::timestamp_of(now), now);
    for (uint16_t index = 0; index < packets; ++index)
      arrivals.note_repair({number, index, 100}, now + took + (index + 1) * spacing);
    now += 100ms;
    tell(now);
  }

  // Asks for a repair of every frame, none of which ever arrives. Gives how many were worth sending.
  int repairs_into_the_void(Duration span) {
    int sent = 0;
    for (const Instant end = now + span; now < end; now += 33ms) {
      tell(now);
      if (chance() == 0) continue;
      journeys.note_sent(Cargo::kRepair, ++number, wire::timestamp_of(now), now);
      ++sent;
    }
    return sent;
  }

  double chance(size_t packets = 1) {
    journeys.note_asked(number, kLeft, now);
    return journeys.chance(kLeft, packets, {20ms, 6ms}, now);
  }

  JourneyHistory journeys;
  CellularArrivals arrivals;
  Instant now{1h};
  uint32_t number = UINT32_MAX - 20;
};

TEST_F(JourneyHistoryTest, SoundingsThatMisledCountAgainOnceANarrowSpacingIsMeasured) {
  // Behind a token bucket, only the first packet comes at once.
  const auto repairs = [&](int count, Duration spacing) {
    for (int i = 0; i < count; ++i) {
      journeys.note_packets(3);
      repair(3, 10ms - spacing, spacing);
    }
  };
  const auto chance_after_a_quick_sounding = [&] {
    journeys.note_sent(Cargo::kSounding, ++number, wire::timestamp_of(now), now);
    arrivals.note_answer(number, now + 10ms);
    tell(now += 20ms);
    return chance(3);
  };
  notices(3, 10ms);
  repairs(4, 20ms);
  ASSERT_GT(chance_after_a_quick_sounding(), 0.5);
  repairs(6, 20ms);
  ASSERT_LT(chance_after_a_quick_sounding(), 0.1);
  repairs(12, 100us);
  repairs(4, 20ms);
  EXPECT_GT(chance_after_a_quick_sounding(), 0.5);
}

TEST_F(JourneyHistoryTest, WithNothingKnownItGoesByTheGuess) { EXPECT_GT(chance(), 0.95); }

TEST_F(JourneyHistoryTest, TheChanceIsTheShareThatWouldHaveBeenInTime) {
  for (int i = 0; i < 30; ++i) {
    notices(1, 48ms);
    notices(1, 20ms);
  }
  EXPECT_NEAR(chance(), 0.55, 0.1);
}

TEST_F(JourneyHistoryTest, OnAThinLinkALargeRepairIsLate) {
  for (int i = 0; i < 20; ++i) repair(4, 20ms, 2ms);
  EXPECT_GT(chance(4), 0.9);
  EXPECT_LT(chance(13), 0.1);
}

TEST_F(JourneyHistoryTest, ASpacingThatRefusesEveryRepairFades) {
  notices(20, 20ms);
  repair(8, 20ms, 10ms);
  repair(8, 20ms, 10ms);
  ASSERT_LT(chance(3), 0.1);
  notices(8, 20ms);
  EXPECT_GT(chance(3), 0.5);
}

TEST_F(JourneyHistoryTest, OneSlowNoticeIsOnlyASpike) {
  notices(40, 20ms);
  notices(1, 130ms);
  EXPECT_GT(chance(), 0.75);
}

TEST_F(JourneyHistoryTest, HopelessRepairsStopByTheFifthAndTheFirstQuickNoticeStartsThemAgain) {
  notices(40, 20ms);
  now += 1s;
  EXPECT_LE(repairs_into_the_void(1s), 5);
  notices(20, 60ms);
  EXPECT_EQ(repairs_into_the_void(1s), 0);
  notices(1, 20ms);
  EXPECT_GT(chance(), 0.1);
}

TEST_F(JourneyHistoryTest, InABurstTheyStopWithinASecond) {
  repair(1, 20ms, 0ms);
  EXPECT_GT(repairs_into_the_void(900ms), 5);
  EXPECT_EQ(repairs_into_the_void(1s), 0);
}

}  // namespace
}  // namespace sidelink::car

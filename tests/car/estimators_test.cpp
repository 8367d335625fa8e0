// What a car learns as it goes: its direct link, the camera's rhythm, the way to its relay and prices.
#include <gtest/gtest.h>

#include "base/random.h"
#include "car/common/pricing.h"
#include "car/loss/frame_clock.h"
#include "car/loss/link_model.h"
#include "car/path/round_trip.h"
#include "car/sending/market.h"

namespace sidelink::car {
namespace {

constexpr Instant kBegin{Duration{UINT32_MAX} - 1s};

// Ten seconds of frames of 20 packets. One in four loses a packet.
void teach(LinkModel& model, Duration lateness) {
  for (int frame = 0; frame < 300; ++frame) {
    std::vector<bool> arrived(20, true);
    arrived[7] = frame % 4 != 0;
    model.observe_late(lateness);
    model.observe_frame(arrived);
  }
}

double waste(const LinkModel& model, int length, Duration waited, int companions = 0) {
  return model.late_packets_per_loss({length, false}, waited, companions);
}

TEST(LinkModel, ANewLinkIsTakenToSwapNeighbours) { EXPECT_GT(waste(LinkModel(), 1, 500us), 0.5); }

TEST(LinkModel, OnALinkInOrderAGapIsLossAtOnce) {
  LinkModel model;
  teach(model, 0us);
  EXPECT_LT(waste(model, 1, 0us), 0.02);
}

TEST(LinkModel, ItWaitsAsLongAsPacketsComeLateAndNotForALongRun) {
  LinkModel model;
  teach(model, 6ms);
  EXPECT_GT(waste(model, 1, 5ms), 1);
  EXPECT_LT(waste(model, 1, 8ms), 0.01);
  EXPECT_LT(waste(model, 12, 0us) / 12, 0.1);
  EXPECT_LT(waste(model, 1, 5ms, 2), 0.05);
}

TEST(LinkModel, ReorderingThatHasStoppedIsForgotten) {
  LinkModel model;
  teach(model, 6ms);
  for (int i = 0; i < 4; ++i) teach(model, 0us);
  EXPECT_LT(waste(model, 1, 2ms), 0.02);
}

TEST(LinkModel, OnALinkThatStallsAMissingEndIsWaitedForAndAGapIsNot) {
  LinkModel model;
  teach(model, 0us);
  for (int i = 0; i < 2000; ++i) model.observe_stall(i % 50 == 0 ? 5ms : 0ms);
  EXPECT_GT(model.late_packets_per_loss({4, true}, 1ms, 0), 1);
  EXPECT_LT(model.late_packets_per_loss({4, true}, 5ms, 0), 0.02);
  EXPECT_LT(waste(model, 4, 1ms), 0.02);
}

std::vector<bool> frame_without(std::initializer_list<int> lost) {
  std::vector<bool> arrived(20, true);
  for (const int index : lost) arrived[index] = false;
  return arrived;
}

TEST(LinkModel, FadesThatTakeWholeShortFramesAreLearntAndAreNoBurst) {
  LinkModel model;
  SeededEntropy entropy(1);
  int in_burst = 0;
  for (int frame = 0; frame < 3000; ++frame) {
    model.observe_frame(std::vector<bool>(1, entropy.next() % 20 != 0));
    in_burst += model.loss_now() > 0 ? 1 : 0;
  }
  EXPECT_LT(in_burst, 100);
  EXPECT_NEAR(model.usual_loss(), 0.05, 0.015);
  for (int frame = 0; frame < 5; ++frame) model.observe_frame({});
  EXPECT_GT(model.loss_now(), 0.5);
}

TEST(LinkModel, FadesInFramesRunningAreNoBurst) {
  LinkModel model;
  teach(model, 0us);
  for (const auto& arrived : {frame_without({3, 4}), frame_without({11}), frame_without({})}) {
    model.observe_frame(arrived);
    EXPECT_EQ(model.loss_now(), 0);
  }
}

TEST(LinkModel, ScatteredLossesAreABurstAtOnceAndOneWholeFrameEndsIt) {
  LinkModel model;
  teach(model, 0us);
  model.observe_frame(frame_without({0, 2, 3, 7, 9, 12, 13, 17}));
  EXPECT_NEAR(model.loss_now(), 0.4, 0.1);
  model.observe_frame({});
  model.observe_frame({});
  EXPECT_GT(model.loss_now(), 0.9);
  model.observe_frame(frame_without({}));
  EXPECT_EQ(model.loss_now(), 0);
}

TEST(LinkModel, AnyHistoryGivesSoundFiguresAndNoneAfterTheLongestWait) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SeededEntropy draw(seed);
    LinkModel model;
    for (int frame = 0; frame < 100; ++frame) {
      std::vector<bool> arrived(draw.next() % (seed % 2 == 0 ? 4 : wire::kPacketsMax));
      for (auto&& each : arrived) each = draw.next() % 40 >= seed;
      model.observe_late(Duration{draw.next() % 60'000} - 10ms);
      model.observe_spacing(Duration{draw.next() % 2000});
      model.observe_frame(arrived);
      const int length = static_cast<int>(1 + draw.next() % (frame % 2 == 0 ? 8 : wire::kPacketsMax));
      const Duration waited{draw.next() % 30'000};
      const car::Run run{length, frame % 3 == 0};
      model.observe_stall(Duration{draw.next() % 60'000} - 10ms);
      ASSERT_TRUE(model.loss_now() >= 0 && model.loss_now() <= 1) << "seed " << seed;
      for (const int companions : {0, 2}) {
        ASSERT_GE(model.late_packets_per_loss(run, waited, companions), 0) << "seed " << seed;
        ASSERT_EQ(model.late_packets_per_loss(run, LinkModel::kWaitMax, companions), 0) << "seed " << seed;
      }
    }
  }
}

// Each frame is over 7 ms after its capture.
struct FrameClockTest : testing::Test {
  void frames(int count, Duration period) {
    for (int i = 0; i < count; ++i) {
      capture += period;
      clock.observe_capture(++number, wire::timestamp_of(capture));
      clock.observe_size({.count = 11});
      clock.observe_end({.index = 10, .capture = wire::timestamp_of(capture)}, capture + 7ms, 500us);
    }
  }

  FrameNumber number = UINT32_MAX - 50;
  Instant capture = kBegin;
  FrameClock clock{number, wire::timestamp_of(capture)};
};

TEST_F(FrameClockTest, ItGuessesNothingBeforeItKnowsARhythm) {
  EXPECT_EQ(clock.next_overdue(capture), kNever);
}

TEST_F(FrameClockTest, EachFrameIsOverdueOnceJustAfterItShouldBeOver) {
  frames(100, 40ms);
  for (int ahead = 1; ahead < 4; ++ahead) {
    const Instant over = capture + ahead * 40ms + 7ms;
    EXPECT_FALSE(clock.take_overdue(over));
    const FrameClock::Guess guess = clock.take_overdue(over + 1ms).value();
    EXPECT_EQ(guess.number, number + ahead);
    EXPECT_EQ(guess.capture, wire::timestamp_of(over - 7ms));
    EXPECT_FALSE(clock.take_overdue(over + 1ms));
  }
}

TEST_F(FrameClockTest, AfterAFrameOfOnePacketTheNextIsOverdueThatMuchSoonerUntilTheBurstEnds) {
  frames(100, 40ms);
  const Duration usual = clock.next_overdue(capture) - capture;
  clock.set_burst_loss(0.01);
  clock.observe_size({.count = 1});
  frames(1, 40ms);
  EXPECT_NEAR(to_ms(clock.next_overdue(capture) - capture), to_ms(usual - 5ms), 0.01);
  clock.set_burst_loss(0);
  frames(1, 40ms);
  EXPECT_NEAR(to_ms(clock.next_overdue(capture) - capture), to_ms(usual), 0.01);
}

TEST_F(FrameClockTest, AStallIsNoNewRhythmButFourEvenIntervalsAre) {
  frames(100, 40ms);
  frames(1, 190ms);
  EXPECT_NEAR(to_ms(clock.interval()), 40, 0.1);
  frames(4, 20ms);
  EXPECT_EQ(clock.interval(), 20ms);
}

TEST_F(FrameClockTest, ALongSilenceIsPassedOverInAFewGuesses) {
  frames(100, 10ms);
  int guesses = 0;
  while (clock.take_overdue(capture + 10min)) ++guesses;
  EXPECT_NEAR(guesses, kCaptureGapMax / 10ms, 2);
}

TEST_F(FrameClockTest, AnOldFrameIsNoNewsAndANewOneEndsASuspension) {
  frames(100, 40ms);
  clock.suspend(capture + 200ms);
  EXPECT_FALSE(clock.observe_capture(number - 1, wire::timestamp_of(capture - 40ms)));
  EXPECT_FALSE(clock.take_overdue(capture + 199ms));
  frames(1, 40ms);
  EXPECT_TRUE(clock.take_overdue(capture + 50ms));
}

TEST(RoundTrip, ASpikeIsIgnoredUntilItIsTheOrdinary) {
  RoundTrip trip;
  for (int i = 0; i < 100; ++i) trip.observe({kBegin, 20ms});
  trip.observe({kBegin, 5s});
  EXPECT_EQ(trip.mean(), 20ms);
  for (int i = 0; i < 100; ++i) trip.observe({kBegin, 200ms});
  EXPECT_GT(trip.mean(), kFrameDeadline);
  EXPECT_EQ(trip.least(), 20ms);
}

TEST(Pricing, TheChanceOfBeingInTimeIsEvenAtTheMean) {
  EXPECT_LT(chance_in_time({30ms, 4ms}, 15ms), 0.01);
  EXPECT_DOUBLE_EQ(chance_in_time({30ms, 0ms}, 30ms), 0.5);
  EXPECT_GT(chance_in_time({30ms, 4ms}, 45ms), 0.99);
}

TEST(Pricing, AFrameIsWorthMoreIfItPreventsAFreeze) {
  EXPECT_NEAR(worth(33ms), 1, 0.01);
  EXPECT_GT(worth(450ms), worth(2s));
  EXPECT_GT(worth(2s), worth(33ms));
}

TEST(Pricing, AChainedFrameIsWorthTheFramesUntilTheNextKeyOnceKeysKeepARhythm) {
  ReferenceChain chain;
  EXPECT_EQ(chain.dependants(true), 2);
  for (int frame = 1; frame < 120; ++frame) chain.dependants(frame % 30 == 0);
  for (int frame = 0; frame < 30; ++frame) EXPECT_EQ(chain.dependants(frame == 0), 29 - frame);

  // A key frame out of turn, as on request.
  for (int frame = 0; frame < 7; ++frame) chain.dependants(frame == 0);
  EXPECT_EQ(chain.dependants(true), 2);
}

// Ten frames a second are on offer at 2 kB, and as many at 30 kB.
struct MarketTest : testing::Test {
  MarketTest() {
    for (; now < kBegin + 1min; now += 100ms) {
      market.observe(2000, 1, now);
      market.observe(30'000, 1, now);
    }
  }

  // With this many times what the cheap frames take.
  double price(double supply) {
    Market::Supply bytes{};
    for (size_t i = 0; i < bytes.size(); ++i)
      bytes[i] = supply * 10 * 2000 * to_seconds(Market::kHorizons[i] + kCaptureGapMax);
    return market.price(bytes, now);
  }

  Market market;
  Instant now = kBegin;
};

TEST_F(MarketTest, TheCheapestFramesAreBoughtFirst) {
  EXPECT_LT(price(-1), 2000);
  EXPECT_NEAR(price(1), 2000, 600);
  EXPECT_NEAR(price(8), 30'000, 6000);
  EXPECT_GT(price(60), 100'000);
}

TEST_F(MarketTest, MoreSupplyNeverLowersThePrice) {
  double last = 0;
  for (int step = 0; step < 3000; ++step)
    ASSERT_GE(price(step / 100.0), std::exchange(last, price(step / 100.0)));
}

TEST_F(MarketTest, AShortageSoonLowersThePriceHoweverMuchComesLater) {
  EXPECT_LT(market.price({0, 10'000, 1e9, 1e9}, now), 6000);
}

TEST_F(MarketTest, ADearFrameIsWorthLessRiskThanACheapOne) {
  // Nothing is on offer between the two prices, so the risk is the same for any price between them.
  const double tight = price(1.5);
  const double easier = price(2.5);
  EXPECT_GT(tight, 6000);
  EXPECT_GT(easier, 1.5 * tight);
  EXPECT_LT(easier, 30'000);
}

TEST_F(MarketTest, FramesThatAreAllWorthMoreGetTheSameBytes) {
  Market chained;
  for (Instant at = kBegin; at < now; at += 100ms) {
    chained.observe(2000, 10, at);
    chained.observe(30'000, 10, at);
  }
  const Market::Supply supply{8000, 28'000, 68'000, 328'000};
  EXPECT_NEAR(10 * chained.price(supply, now) / market.price(supply, now), 1, 0.1);
}

}  // namespace
}  // namespace sidelink::car

#include "relay/cell_gauge.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "relay/cell_gauges.h"

namespace sidelink::relay {
namespace {

struct CellGaugeTest : testing::Test {
  // An upload each millisecond, delayed by 6 to 20 ms and by the queue. Returns the least room meanwhile.
  wire::CellRoom carry(Duration span, uint64_t streams, Duration queue, Duration first_stream_extra = 0ms) {
    wire::CellRoom least = wire::kRoomFull;
    for (const Instant end = now + span; now < end; now += 1ms) {
      const uint64_t stream = entropy.next() % streams;
      const Duration own = 6ms + Duration{entropy.next() % 14'000} + (stream == 0 ? first_stream_extra : 0ms);
      gauge.observe(StreamId{stream}, own + queue, upload_bytes, now);
      least = std::min(least, gauge.room(now));
    }
    return least;
  }

  SeededEntropy entropy{1};
  size_t upload_bytes = 1200;
  CellGauge gauge;
  Instant now{1h};
};

TEST_F(CellGaugeTest, OrdinaryDelaysAndOneCarsSpikeAreNoQueue) {
  EXPECT_GE(carry(30s, 100, 0ms), wire::kRoomFull - 16);
  EXPECT_GE(carry(5s, 100, 0ms, 150ms), wire::kRoomFull - 16);
}

TEST_F(CellGaugeTest, CarsWithQuickerLinksMakeNoQueueOfTheOthers) {
  for (const uint64_t quick : {1, 2, 5}) {
    gauge = {};
    for (const Instant end = now + 2min; now < end; now += 7ms) {
      const uint64_t stream = entropy.next() % 30;
      const Duration delay = (stream < quick ? 6ms : 26ms) + Duration{entropy.next() % 4000};
      gauge.observe(StreamId{stream}, delay, upload_bytes, now);
      ASSERT_EQ(gauge.room(now), wire::kRoomFull) << quick;
    }
  }
}

TEST_F(CellGaugeTest, StreamsThatBeginInAQueueDoNotHideIt) {
  carry(5s, 50, 0ms);
  carry(300ms, 50, 40ms);
  carry(2s, 100, 40ms);
  EXPECT_LT(gauge.room(now), 16);
}

TEST_F(CellGaugeTest, AFewStreamsSayNothingOfTheCell) {
  carry(5s, 3, 0ms);
  EXPECT_EQ(carry(5s, 3, 100ms), wire::kRoomFull);
}

TEST_F(CellGaugeTest, AStandingQueueStopsBurstRepairsWithinASecondAndTheRoomComesBack) {
  carry(5s, 100, 0ms);
  EXPECT_EQ(wire::burst_share(carry(1s, 100, 30ms)), 0);
  carry(20s, 100, 0ms);
  EXPECT_GE(gauge.room(now), wire::kRoomFull - 16);
}

TEST_F(CellGaugeTest, AShortDelayCountsOnlyInACellThatIsNearlyFull) {
  carry(5s, 100, 0ms);
  EXPECT_EQ(carry(2s, 100, 8ms), wire::kRoomFull);

  carry(300ms, 100, 40ms);  // which shows how much the cell carries
  carry(20s, 100, 0ms);
  upload_bytes = 300;
  EXPECT_EQ(carry(2s, 100, 8ms), wire::kRoomFull);
  upload_bytes = 1200;
  EXPECT_LT(carry(1s, 100, 8ms), wire::kRoomHalf);
}

TEST_F(CellGaugeTest, TheRoomComesBackInACellThatHasFallenSilent) {
  carry(5s, 100, 0ms);
  carry(3s, 100, 100ms);
  EXPECT_EQ(gauge.room(now + 1min), wire::kRoomFull);
}

TEST_F(CellGaugeTest, ADelayThatCuttingTheLoadDoesNotShortenIsALongerRoute) {
  carry(5s, 100, 0ms);
  for (int step = 0; step < 20; ++step) {
    upload_bytes = gauge.room(now) < wire::kRoomHalf ? 200 : 1200;  // as senders obey
    carry(100ms, 100, 20ms);
  }
  upload_bytes = 1200;
  EXPECT_GE(carry(30s, 100, 20ms), wire::kRoomFull - 16);
  EXPECT_EQ(wire::burst_share(carry(1s, 100, 50ms)), 0);  // a queue on top of it is still one
}

TEST_F(CellGaugeTest, EverydayRepairsResumeWithinTwoSecondsOfTheWorstQueue) {
  carry(5s, 100, 0ms);
  ASSERT_EQ(carry(3s, 100, 100ms), 0);
  upload_bytes = 200;
  carry(1300ms, 100, 0ms);  // and a sender hears of it within a round
  EXPECT_GE(wire::uploads_max(gauge.room(now)), 2);
}

TEST(CellGauges, AFloodOfNamesPushesOutOnlyGaugesThatNoSessionHolds) {
  CellGauges gauges;
  const auto held = gauges.find(wire::CellId{1});
  const std::weak_ptr<SharedGauge> idle = gauges.find(wire::CellId{2});
  for (uint32_t cell = 3; cell < 20'000; ++cell) {
    gauges.find(wire::CellId{cell});
    ASSERT_TRUE(cell > 5000 || !idle.expired());
  }
  EXPECT_TRUE(idle.expired());
  EXPECT_EQ(gauges.find(wire::CellId{1}), held);
  EXPECT_EQ(gauges.find(wire::kNoCell), gauges.unnamed());
}

}  // namespace
}  // namespace sidelink::relay

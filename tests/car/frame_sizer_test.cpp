// When frames shrink, how far, and for how long.
#include "car/sending/frame_sizer.h"

#include <gtest/gtest.h>

#include "base/frame.h"
#include "car/sending/repair_quota.h"

namespace sidelink::car {
namespace {

constexpr size_t kUsualBytes = 20'000;
constexpr Duration kInterval = 40ms;

struct FrameSizerTest : testing::Test {
  FrameSizerTest() { sizer.note_sent(now, kUsualBytes); }

  // The size of the next frame.
  size_t frame(const std::vector<double>& losses) {
    now += kInterval;
    conditions.burst_losses = losses;
    const size_t wanted = sizer.choose(now, conditions);
    EXPECT_EQ(sizer.asked_small(now), wanted > 0);
    const size_t bytes = wanted > 0 ? wanted : kUsualBytes;
    sizer.note_sent(now, bytes);
    return bytes;
  }

  Duration time_small(const std::vector<double>& losses, Duration span) {
    Duration small{};
    for (const Instant end = now + span; now < end;) small += frame(losses) < kUsualBytes ? kInterval : 0ms;
    return small;
  }

  // The mean size, through a radio that carries so much in each interval.
  size_t through_radio(size_t carried, Duration span) {
    size_t total = 0;
    size_t& queue = conditions.radio_queue_bytes;
    queue_max = 0;
    for (const Instant end = now + span; now < end;) {
      const size_t bytes = frame({0});
      total += bytes;
      queue = queue + bytes - std::min(queue + bytes, carried);
      queue_max = std::max(queue_max, queue);
    }
    return total / (span / kInterval);
  }

  FrameSizer sizer{kUsualBytes / to_seconds(kInterval)};
  FrameSizer::Conditions conditions{.room = 100'000, .worthwhile = true};
  Instant now{1h};
  size_t queue_max = 0;
};

TEST_F(FrameSizerTest, FramesShrinkOnlyInABurstAndLessInAMildOne) {
  EXPECT_EQ(frame({0, 0}), kUsualBytes);
  EXPECT_EQ(frame({0, 0.5}), kSmallestFrameBytes);
  const size_t mild = frame({0, 0.04});
  EXPECT_GT(mild, kSmallestFrameBytes);
  EXPECT_LT(mild, kUsualBytes);
  EXPECT_EQ(frame({0, 0}), kUsualBytes);
}

TEST_F(FrameSizerTest, NothingShrinksThatWouldTakeAWindowOverTheCap) {
  conditions.room = -1;
  conditions.radio_queue_bytes = 10'000;
  EXPECT_EQ(frame({0.5}), kUsualBytes);
}

TEST_F(FrameSizerTest, AFrameThatIsNotWorthShrinkingStillFitsTheRadio) {
  conditions.worthwhile = false;
  EXPECT_EQ(frame({0.5}), kUsualBytes);
  conditions.radio_queue_bytes = 10'000;
  EXPECT_LT(frame({0.5}), kUsualBytes);
}

TEST_F(FrameSizerTest, OneBadLinkSoftensTheOthersThroughABurstAndThenInOneFrameOfFive) {
  EXPECT_EQ(time_small({0, 0.5}, 3400ms), 3400ms);
  time_small({0, 0.5}, 200ms);
  for (int turn = 0; turn < 20; ++turn) EXPECT_EQ(time_small({0, 0.5}, 5 * kInterval), kInterval);
}

TEST_F(FrameSizerTest, OneBadLinkSoftensTheOthersForUnderAQuarterOfAnyMinute) {
  for (int minute = 0; minute < 3; ++minute) {
    const Duration small = time_small({0, 0.5}, 60s);
    EXPECT_LE(small, 15s);
    EXPECT_GE(small, 12s);
  }
}

TEST_F(FrameSizerTest, TroubleThatAllShareHasNoSuchLimit) { EXPECT_EQ(time_small({0.5, 0.5}, 30s), 30s); }

TEST_F(FrameSizerTest, FramesFitASlowRadio) {
  through_radio(8000, 1s);
  const size_t mean = through_radio(8000, 20s);
  EXPECT_LT(mean, 8000);
  EXPECT_GT(mean, 6000);
  EXPECT_LT(queue_max, 2500);
}

TEST_F(FrameSizerTest, ARadioThatOnlyStalledIsSoonUsedInFull) {
  through_radio(0, 200ms);
  through_radio(100'000, 1400ms);
  EXPECT_EQ(through_radio(100'000, 1s), kUsualBytes);
  EXPECT_FALSE(sizer.radio_bytes_per_s());
}

TEST(RepairQuota, AGreedyReceiverGetsNearlyButNeverOverHalfOfAnySecondsPackets) {
  constexpr CarId kGreedy{1};
  RepairQuota quota;
  std::vector<size_t> sent;
  std::vector<size_t> granted;
  Instant now{1h};
  size_t total = 0;
  for (int frame = 0; frame < 500; ++frame, now += kInterval) {
    sent.push_back(frame % 100 < 30 ? 15 : 1);
    quota.note_sent(sent.back(), now);
    granted.push_back(std::min(quota.left(kGreedy, now), sent.back()));
    quota.note_granted(kGreedy, granted.back(), now);
    total += granted.back();
    int64_t spare = 0;
    for (int each = std::max(frame - 24, 0); each <= frame; ++each)
      spare += static_cast<int64_t>(sent[each]) - 2 * static_cast<int64_t>(granted[each]);
    EXPECT_TRUE(granted.back() == 0 || spare >= 0) << "frame " << frame;
  }
  EXPECT_GT(total, 1100);  // of 2,600
  EXPECT_GT(quota.left(CarId{2}, now), 10);
}

}  // namespace
}  // namespace sidelink::car

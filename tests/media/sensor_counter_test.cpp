#include "media/picture/sensor_counter.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace sidelink::media {
namespace {

TEST(SensorCounter, IsNewAcrossWrapsAndDroppedPictures) {
  SeededEntropy entropy(1);
  for (const int bits : {8, 12, 16, 32}) {
    SensorCounter counter;
    for (uint64_t n = 0; n < 200'000; n += 1 + entropy.next() % 100) {
      const auto count = static_cast<uint32_t>((n - 1000) % (uint64_t{1} << bits));
      ASSERT_EQ(counter.judge(count, bits, Instant{n * 33ms}), Count::kNew) << bits << " " << n;
    }
  }
}

TEST(SensorCounter, NoCountOfAFreezeOrALoopIsNewAndTheNextTrueOneIs) {
  for (const int bits : {8, 32}) {
    for (const uint32_t loop : {1, 2, 4, 32, 129, 240}) {
      SensorCounter counter;
      for (uint32_t n = 0; n < 300 + 20 * loop; ++n) {
        const uint32_t count = n < 300 ? n : 300 - loop + (n - 300) % loop;
        ASSERT_EQ(counter.judge(count, bits, Instant{n * 33ms}), n < 300 ? Count::kNew : Count::kOld)
            << loop << " " << n;
      }
      EXPECT_EQ(counter.judge(300, bits, Instant{(300 + 20 * loop) * 33ms}), Count::kNew);
    }
  }
}

TEST(SensorCounter, ASensorThatCountedOnBehindAFrozenLinkIsBelievedWhenTheLinkRecovers) {
  for (const int bits : {8, 16}) {
    SensorCounter counter;
    for (uint32_t n = 0; n < 200; ++n) {
      const bool frozen = n > 10 && n < 100;
      EXPECT_EQ(counter.judge(frozen ? 10 : n, bits, Instant{n * 33ms}), frozen ? Count::kOld : Count::kNew)
          << n;
    }
  }
}

TEST(SensorCounter, ACountThatJumpsToWhereNoneHasBeenIsBelievedOnceItGoesOn) {
  for (const uint32_t from : {5001, 40'001}) {
    SensorCounter counter;
    counter.judge(0, 16, Instant{});
    counter.judge(from, 16, Instant{33ms});
    for (uint32_t n = 1; n < 100; ++n)
      ASSERT_EQ(counter.judge(from + n, 16, Instant{(n + 1) * 33ms}), Count::kNew) << from;
  }
}

TEST(SensorCounter, ALoopThatBeganBeforeTheFirstCountIsOld) {
  SensorCounter counter;
  for (uint32_t n = 110; n < 600; ++n)
    ASSERT_EQ(counter.judge(n % 200, 8, Instant{n * 33ms}), n < 200 ? Count::kNew : Count::kOld) << n;
}

TEST(SensorCounter, AStandbyOrASlowNightDoesNotSpoilItsPace) {
  for (const auto& [pictures, gap] : {std::pair<int, Duration>(1, 25s), {20'000, 200ms}}) {
    SensorCounter counter;
    Instant now;
    uint32_t count = 0;
    for (int n = 0; n < 300; ++n) counter.judge(++count % 256, 8, now += 33ms);
    for (int n = 0; n < pictures; ++n) counter.judge(++count % 256, 8, now += gap);
    for (int n = 0; n < 90; ++n) counter.judge(++count % 256, 8, now += 33ms);
    EXPECT_EQ(counter.judge((count + 30) % 256, 8, now + 1s), Count::kNew);
  }
}

class SensorCounterFaults : public testing::Test {
 protected:
  uint32_t below(uint32_t bound) { return entropy_.next() % bound; }

  void begin_a_sensor() {
    counter_ = {};
    bits_ = std::array{8, 10, 12, 16, 32}[below(5)];
    step_ = 1 + below(bits_ == 8 ? 3 : 8);  // the camera may pass on only some of its sensor's pictures
    count_ = entropy_.next();
    for (uint32_t n = 40 + below(400); n > 0; --n) next();
  }
  Count give(uint32_t count, Duration error = {}) {
    return counter_.judge(static_cast<uint32_t>(count % (uint64_t{1} << bits_)), bits_,
                          (now_ += 33ms) + error);
  }
  Count next(Duration error = {}) { return give(count_ += step_, error); }

  SeededEntropy entropy_{1};
  SensorCounter counter_;
  int bits_ = 8;
  uint32_t step_ = 1;
  uint32_t count_ = 0;
  Instant now_{1h};
};

TEST_F(SensorCounterFaults, NoOldBufferIsNewAfterAnyStallAndTheTrueCountsReturn) {
  for (int trial = 0; trial < 3000; ++trial) {
    begin_a_sensor();
    const uint32_t stall = below(600);
    const uint32_t buffers = 1 + below(32);
    now_ += stall * 33ms;
    for (uint32_t n = 0; n < 3 * buffers; ++n)
      ASSERT_EQ(give(count_ - step_ * below(buffers)), Count::kOld) << trial;
    if (below(2) == 0) count_ += step_ * (stall + 3 * buffers);  // it has counted on meanwhile
    // A short count that seems to have gone back must come round first.
    for (uint32_t n = bits_ > 12 ? 0 : (1 << bits_) / step_; n > 0; --n) next();
    for (int n = 0; n < 300; ++n) ASSERT_EQ(next(), Count::kNew) << trial;
  }
}

TEST_F(SensorCounterFaults, OneWrongTimestampOrCountCostsNoLaterPicture) {
  for (int trial = 0; trial < 3000; ++trial) {
    begin_a_sensor();
    ASSERT_EQ(next(-1ms * below(5000)), Count::kNew) << trial;
    ASSERT_EQ(next(), Count::kNew) << trial;
    ASSERT_EQ(give(count_ + 20 * step_ + below(90)), Count::kOld) << trial;
    for (int n = 0; n < 300; ++n) ASSERT_EQ(next(), Count::kNew) << trial;
  }
}

TEST(SensorCounter, BytesThatAreNoCountProveAlmostNothing) {
  SeededEntropy entropy(1);
  SensorCounter counter;
  int believed = 0;
  for (int n = 0; n < 3000; ++n)
    believed +=
        counter.judge(static_cast<uint32_t>(100 + entropy.next() % 8), 8, Instant{n * 33ms}) == Count::kNew
            ? 1
            : 0;
  EXPECT_LE(believed, 8);
}

}  // namespace
}  // namespace sidelink::media

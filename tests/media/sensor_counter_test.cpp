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

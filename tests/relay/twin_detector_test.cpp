#include "relay/twin_detector.h"

#include <gmock/gmock.h>

namespace sidelink::relay {
namespace {

class TwinDetectorTest : public testing::Test {
 protected:
  void hear(std::initializer_list<uint16_t> processes, Duration gap) {
    for (const uint16_t process : processes)
      watch.note(SiteId{3}, WriterId{process}, loopback_address(process), now += gap);
  }

  TwinDetector watch;
  Instant now;
};

TEST_F(TwinDetectorTest, NamesProcessesThatAreHeardByTurnsUntilOneStops) {
  hear({1, 2, 1, 2, 1, 2}, 500ms);
  EXPECT_THAT(watch.twins(now),
              testing::ElementsAre(Twins{SiteId{3}, loopback_address(1), loopback_address(2)}));
  hear({1, 1, 1, 1, 1}, 3s);
  EXPECT_THAT(watch.twins(now), testing::IsEmpty());
}

TEST_F(TwinDetectorTest, RestartsAndLateDatagramsAreNoTwins) {
  hear({1, 2, 3, 4, 5, 6, 7, 8, 9}, 500ms);
  hear({8, 9, 8, 9, 8, 9, 8, 9}, 1ms);
  hear({10, 9, 9}, 500ms);
  EXPECT_THAT(watch.twins(now), testing::IsEmpty());
}

}  // namespace
}  // namespace sidelink::relay

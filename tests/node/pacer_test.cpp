#include "node/relay/pacer.h"

#include <gtest/gtest.h>

namespace sidelink::node {
namespace {

struct Pacing : testing::Test {
  // Returns how long after its beginning the last turn was told to read again.
  std::optional<Duration> serve(Duration span, Duration gap, size_t datagrams, Duration work = 10us) {
    std::optional<Duration> period;
    for (const Instant until = now + span; now < until; now += gap) {
      const Instant next = pacer.next_read(datagrams, now, now + work);
      period = next == kNever ? std::nullopt : std::optional(next - now);
    }
    return period;
  }

  static constexpr Pacer::Settings kSettings{.pause_min = 40us};
  Pacer pacer{kSettings};
  Instant now{1h};
};

TEST_F(Pacing, ARelayWithASitesUsualLoadNeverWaits) {
  for (int turn = 0; turn < 5000; ++turn) ASSERT_EQ(serve(200us, 200us, 1), std::nullopt);
}

TEST_F(Pacing, OneBurstAfterASilenceDoesNotMakeItBusy) {
  serve(5s, 1s, 1);
  EXPECT_EQ(serve(1ms, 1ms, 1000), std::nullopt);
}

TEST_F(Pacing, TheLongerTheWorkTheShorterTheWait) {
  EXPECT_EQ(serve(100ms, 500us, 20, 50us), kSettings.hold_aim - 50us);
  EXPECT_EQ(serve(100ms, 500us, 60, 200us), kSettings.hold_aim - 200us);
  EXPECT_EQ(serve(100ms, 1ms, 300, 900us), 900us + kSettings.pause_min);
}

TEST_F(Pacing, ItStopsOnceTheLoadHasGone) {
  ASSERT_NE(serve(100ms, 500us, 20), std::nullopt);
  EXPECT_EQ(serve(50ms, 500us, 1), std::nullopt);
}

}  // namespace
}  // namespace sidelink::node

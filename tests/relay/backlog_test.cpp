#include "relay/backlog.h"

#include <gtest/gtest.h>

namespace sidelink::relay {
namespace {

constexpr Instant kStart{1h};

void wait_steadily(Backlog& backlog, Duration wait, Instant from, Duration span, Duration gap = 10us) {
  for (Instant now = from; now <= from + span; now += gap) backlog.observe_grant(wait, now);
}

TEST(Backlog, AStallThatDrainsIsNoStandingQueue) {
  Backlog backlog;
  for (Instant now = kStart; now < kStart + 1s; now += 40ms) {
    wait_steadily(backlog, 20ms, now, 30ms);
    EXPECT_FALSE(backlog.standing());
    backlog.observe_grant(100us, now + 35ms);
  }
}

TEST(Backlog, AQuietRelayThatIsWokenLateHasNone) {
  Backlog backlog;
  wait_steadily(backlog, 10ms, kStart, 5s, 20ms);
  EXPECT_FALSE(backlog.standing());
}

TEST(Backlog, ItStopsOnceTheLoadHasGone) {
  Backlog backlog;
  wait_steadily(backlog, 10ms, kStart, 100ms);
  EXPECT_TRUE(backlog.standing());
  wait_steadily(backlog, 100us, kStart + 101ms, 300ms);
  backlog.observe_grant(10ms, kStart + 402ms);
  EXPECT_FALSE(backlog.standing());
}

TEST(Backlog, ACrowdThatArrivesMakesNoSenderHoldBack) {
  Backlog backlog;
  Instant now{1h};
  for (int datagram = 0; datagram < 16'000; ++datagram, now += 10us) {
    backlog.observe(6ms, now);
    if (datagram % 10 == 0) backlog.observe_grant(6ms, now);
    ASSERT_FALSE(backlog.standing());
  }
}

TEST(Backlog, AWorkerIsFitWhileItsGrantsArePromptHoweverLongACrowdWaits) {
  Backlog backlog(true);
  for (Instant now = kStart; now < kStart + 1s; now += 100us) {
    backlog.observe_grant(200us, now);
    backlog.observe(200ms, now);
  }
  EXPECT_FALSE(backlog.standing() || backlog.starved(kStart + 1s));
  backlog.observe(1s, kStart + 2s);
  EXPECT_TRUE(backlog.starved(kStart + 2s));
}

}  // namespace
}  // namespace sidelink::relay

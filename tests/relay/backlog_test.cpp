#include "relay/backlog.h"

#include <gtest/gtest.h>

namespace sidelink::relay {
namespace {

constexpr Instant kStart{1h};

void wait_steadily(Backlog& backlog, Duration wait, Instant from, Duration span, Duration gap = 10us) {
  for (Instant now = from; now <= from + span; now += gap) backlog.observe_grant(wait, now);
}

int frames_shed_of_thousand(const Backlog& backlog, StreamId stream = StreamId{7}) {
  int shed = 0;
  for (FrameNumber frame = 0; frame < 1000; ++frame) shed += backlog.sheds(stream, frame);
  return shed;
}

TEST(Backlog, AStallThatDrainsShedsNothing) {
  Backlog backlog;
  for (Instant now = kStart; now < kStart + 1s; now += 40ms) {
    wait_steadily(backlog, 20ms, now, 30ms);
    EXPECT_EQ(frames_shed_of_thousand(backlog), 0);
    backlog.observe_grant(100us, now + 35ms);
  }
}

TEST(Backlog, AQuietRelayThatIsWokenLateShedsNothing) {
  Backlog backlog;
  wait_steadily(backlog, 10ms, kStart, 5s, 20ms);
  EXPECT_EQ(frames_shed_of_thousand(backlog), 0);
}

TEST(Backlog, TheLongerAStandingQueueTheMoreOfEveryStreamIsShed) {
  Backlog backlog;
  wait_steadily(backlog, 3ms, kStart, 100ms);
  for (uint64_t stream = 0; stream < 20; ++stream)
    EXPECT_NEAR(frames_shed_of_thousand(backlog, StreamId{stream << 20}), 500, 70);
  backlog.observe_grant(6ms, kStart + 101ms);
  EXPECT_EQ(frames_shed_of_thousand(backlog), 1000);
  backlog.observe_grant(500us, kStart + 102ms);
  EXPECT_EQ(frames_shed_of_thousand(backlog), 0);
}

TEST(Backlog, ItStopsOnceTheLoadHasGone) {
  Backlog backlog;
  wait_steadily(backlog, 10ms, kStart, 100ms);
  wait_steadily(backlog, 100us, kStart + 101ms, 300ms);
  backlog.observe_grant(10ms, kStart + 402ms);
  EXPECT_EQ(frames_shed_of_thousand(backlog), 0);
}

TEST(Backlog, ACrowdThatArrivesCostsOtherStreamsNoRepairThatStillHasTime) {
  Backlog backlog;
  Instant now{1h};
  for (int datagram = 0; datagram < 16'000; ++datagram, now += 10us) {
    backlog.observe(6ms, now);
    if (datagram % 10 == 0) backlog.observe_grant(6ms, now);
    ASSERT_FALSE(backlog.sheds(StreamId{1}, 1));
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

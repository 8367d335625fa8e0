// Records of streams that wait for a place on a shared channel, or yield one, rightly and wrongly.
#include "check/drive.h"

namespace sidelink::lab::check {
namespace {

void add_crowd(Drive& drive, Duration until, bool full) {
  for (Duration time = kCrowdSlot; time <= until; time += kCrowdSlot)
    drive.add(Crowd{.at = at(time), .car = kSender, .streams_in_earshot = full ? 20U : 2U, .full = full});
}

// The stream is sent until `ends`, and then waits for the 2 s that remain.
Drive yielding(Duration warns, Duration ends) {
  Drive drive(ends + 2s);
  add_crowd(drive, ends + 2s, true);
  drive.keep_back(static_cast<FrameNumber>(ends / kInterval + 1),
                  static_cast<FrameNumber>((ends + 2s) / kInterval));
  drive.add(Claimed{at(0s), kSender, Standing::kSending});
  drive.add(Claimed{at(warns), kSender, Standing::kYielding});
  drive.add(Claimed{at(ends + kInterval + 5ms), kSender, Standing::kWaiting});
  return drive;
}

TEST(ChannelRule, AStreamYieldsOnlyAfterThirtySecondsAndFiveOfWarning) {
  EXPECT_THAT(yielding(25s, 30s).broken(), nothing());
  EXPECT_THAT(yielding(24s, 29s).broken(), only(kYieldedEarly));
  EXPECT_THAT(yielding(30s, 34s).broken(), only(kYieldedEarly));
}

TEST(ChannelRule, OnlyAFullChannelExcusesAStreamThatDoesNotStart) {
  for (const bool full : {true, false}) {
    Drive drive(8s);
    drive.fault({at(0s), SiteId{1}, SiteTrouble::kKilled, at(8s)});
    add_crowd(drive, 8s, full);
    drive.keep_back(0, 99);
    drive.add(Claimed{at(0s), kSender, Standing::kWaiting});
    drive.add(Claimed{capture_of(100), kSender, Standing::kSending});
    if (full) {
      EXPECT_THAT(drive.broken(), nothing());
      EXPECT_EQ(drive.judge().summary["frames"]["causes"]["channel_full"], 100);
    } else {
      EXPECT_THAT(drive.broken(), testing::UnorderedElementsAre("failover.stream_did_not_start",
                                                                "failover.waited_though_channel_had_room"));
    }
  }
}

}  // namespace
}  // namespace sidelink::lab::check

// A frame that arrives whole and in time is shown, however the receiver joined and whatever overtook it.
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

struct WholeFrames : TripTest {
  void capture_one() {
    for (const FrameNumber frame = trip->camera.next; trip->camera.next == frame;) trip->run(250us);
  }
};

// With no feedback, the welcome's clock bound is the only one that the receiver gets.
TEST_F(WholeFrames, AreShownAfterAJoinOfWhichOnlyALateCopyArrived) {
  const CarId late{4};
  for (const Duration lost_for : {40ms, 300ms, 900ms}) {
    SCOPED_TRACE(to_ms(lost_for));
    begin();
    trip->add_car(late, kSender, SiteId{0});
    trip->machine(late) = {.clock_offset = lost_for * 1000, .clock_drift = -400e-6};
    Instant first_join = kNever;
    trip->drops = [&](const Datagram& datagram) {
      if (datagram.from != Street::address_of(late)) return false;
      if (datagram.kind() != Kind::kJoin) return true;
      first_join = std::min(first_join, trip->now());
      return trip->now() - first_join < lost_for;
    };
    while (trip->car(late).watch_state(kSender) != car::WatchState::kWatching) trip->run(1ms);
    EXPECT_EQ(trip->run_counting_missed(500ms, {late}), 0);
    EXPECT_THAT(trip->violations(), IsEmpty());
  }
}

// A sender that wakes has skipped some frames, and sends two at once. A notice may tell of them first.
TEST_F(WholeFrames, AreShownThoughOvertakenAfterAStall) {
  Plan plan = Trip::plan();
  plan.camera.bytes = [](FrameNumber) { return 1000; };
  plan.camera.floor_bytes_per_s = 0;
  begin(plan);
  for (Duration stall = 40ms; stall < kCaptureGapMax; stall += 2ms) {
    trip->camera.period = [=] { return stall; };
    capture_one();
    const FrameNumber overtaken = ++trip->camera.next;
    trip->camera.period = [] { return 1ms; };
    trip->extra_delay = [=](const Datagram& datagram) {
      const std::optional<wire::PacketHeader> header = packet_in(datagram);
      return !header ? 0ms : header->frame == overtaken ? 12ms : 6ms;
    };
    capture_one();
    trip->camera.period = plan.camera.period;
    trip->run(500ms);
    EXPECT_THAT(trip->missed(kNear, overtaken, overtaken + 2), IsEmpty()) << to_ms(stall) << " ms";
  }
}

}  // namespace
}  // namespace sidelink::test

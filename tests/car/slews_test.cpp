// A car or a relay of release 0.3.0 sets its deadlines by a clock that a time daemon may slew. Its peers must
// not go on believing what they knew of that clock.
#include "base/random.h"
#include "car/loss/sender_clock.h"
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

// What a showing's deadline was over the true one, at the worst, since that instant.
Duration lateness_since(const Trip& trip, Instant since) {
  Duration worst = -kFrameDeadline;
  for (const Showing& showing : trip.showings) {
    if (showing.at >= since) worst = std::max(worst, showing.deadline - showing.capture - kFrameDeadline);
  }
  return worst;
}

TEST(Slews, OfAnyPartySizeAndRateLeaveNoLateDeadlineAndNoLostRepair) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    SeededEntropy draw(seed);
    Trip trip;
    trip.run(4s);
    Machine& machine =
        seed % 3 == 0 ? trip.machine(SiteId{0}) : trip.machine(seed % 3 == 1 ? kSender : kNear);
    const Duration step{(seed % 2 == 0 ? 1 : -1) * static_cast<int64_t>(2 + draw.next() % 82)};
    const Instant began = trip.now();
    for (uint64_t ms = 50 + draw.next() % 3000; ms > 0; --ms) {
      trip.run(1ms);
      machine.clock_offset += step;
    }
    trip.run(4s);
    // Meanwhile a frame is late by no more than its quickest packet's journey, and the slew of one interval.
    EXPECT_LT(lateness_since(trip, began), 12ms);
    const Instant settled = trip.now();
    trip.loses = [](const wire::PacketHeader& header) { return header.frame % 10 == 0 && header.index == 0; };
    EXPECT_EQ(trip.run_counting_missed(2s), 0);
    EXPECT_LE(lateness_since(trip, settled), 0us);
  }
}

TEST(KnownBug, ASenderWhoseClockIsBeingSlewedGivesLateDeadlines) {
  Trip trip;
  trip.run(4s);
  const Instant began = trip.now();
  for (int ms = 0; ms < 1000; ++ms) {
    trip.run(1ms);
    trip.machine(kSender).clock_offset += 83us;
  }
  known_bug([&] { EXPECT_LE(lateness_since(trip, began), 0us); });
}

TEST(SenderClock, KeepsATighterBoundThroughAJoinForAMomentUnlessItWasRefuted) {
  const Instant start{1h};
  const wire::Stamp theirs = wire::Stamp{} + 7s;
  const wire::ClockSample slow{wire::stamp(start + 7s - 40ms), theirs};
  const auto looseness_ms = [&](const car::SenderClock& clock) {
    return to_ms(wire::stamp(start + 7s) - clock.to_ours(theirs));
  };
  car::SenderClock clock({wire::stamp(start), wire::Stamp{}});
  car::SenderClock refuted = clock;
  clock.on_rejoin(slow, start + 7s);
  clock.on_notice(slow, true, start + 7700ms);
  EXPECT_NEAR(looseness_ms(clock), 3.5, 0.1);
  clock.on_notice(slow, true, start + 7900ms);
  EXPECT_NEAR(looseness_ms(clock), 40, 0.1);

  refuted.on_packet(theirs, start + 6900ms);
  refuted.on_rejoin({wire::stamp(start + 6800ms), theirs}, start + 6900ms);
  EXPECT_NEAR(looseness_ms(refuted), 200, 0.1);
}

// A sender of 0.3.0 never gives up a bound by itself.
TEST(SenderClock, AsksToJoinAgainWhenAnOldBoundStandsOrAPacketComesBeforeItsCapture) {
  const Instant start{1h};
  const wire::ClockSample sample{wire::stamp(start), wire::Stamp{}};
  car::SenderClock clock(sample);
  Instant now = start;
  for (; !clock.wants_join(); now += 200ms) {
    ASSERT_LT(now, start + 6s);
    clock.on_notice(sample, true, now);
  }
  EXPECT_GT(now, start + 4s);

  clock = car::SenderClock(sample);
  const wire::Stamp capture = wire::Stamp{} + 1s;
  clock.on_packet(capture, start + 1001ms);
  EXPECT_FALSE(clock.wants_join());
  clock.on_packet(capture, start + 800ms);
  clock.on_notice(sample, true, start + 810ms);
  EXPECT_TRUE(clock.wants_join());
  EXPECT_LT(clock.to_ours(capture + kFrameDeadline) - wire::stamp(start + 800ms), 0us);
}

}  // namespace
}  // namespace sidelink::test

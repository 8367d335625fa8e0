// A paused virtual machine's clock stands still, and may jump when it is resumed. Nobody may go on believing
// what they knew of that clock.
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

TEST(ClockJumps, OfAnyPartyEitherWayLeaveNoLateDeadlineAndNoLostRepair) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    SeededEntropy draw(seed);
    Trip trip;
    trip.run(4s);
    Machine& machine =
        seed % 3 == 0 ? trip.machine(SiteId{0}) : trip.machine(seed % 3 == 1 ? kSender : kNear);
    trip.run_to_next_frame();
    const Instant began = trip.now();
    machine.clock_offset += (seed % 2 == 0 ? 1ms : -1ms) * static_cast<int64_t>(10 + draw.next() % 240);
    trip.run(4s);
    trip.loses = [](const wire::PacketHeader& header) { return header.frame % 10 == 0 && header.index == 0; };
    EXPECT_EQ(trip.run_counting_missed(2s), 0);
    EXPECT_LE(lateness_since(trip, began), 0us);
  }
}

// No time daemon slews our clock, but a virtual machine may catch up by degrees.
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

// No packet comes before its capture, but a notice comes before it was sent.
TEST(ClockJumps, APauseThatIsShorterThanAFramesJourneyLeavesNoLateDeadline) {
  Trip trip;
  trip.extra_delay = [](const Datagram& datagram) { return datagram.kind() == Kind::kVideo ? 15ms : 0ms; };
  trip.run(4s);
  ASSERT_LE(lateness_since(trip, {}), 0us);
  trip.machine(kNear).clock_offset -= 10ms;
  trip.run(4s);
  const Instant settled = trip.now();
  trip.run(2s);
  EXPECT_LE(to_ms(lateness_since(trip, settled)), 0);
}

// Frames take 30 ms more than usual, so that they give no pause away.
void slow_down(Trip& trip, Duration notices = {}) {
  trip.extra_delay = [=](const Datagram& datagram) -> Duration {
    if (datagram.kind() == Kind::kVideo) return 30ms;
    return datagram.kind() == Kind::kNotice ? notices : 0us;
  };
}

TEST(ClockJumps, ThatAreLongerThanARoundTripAreFoundByTheNextNotice) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    SeededEntropy draw(seed);
    Trip trip;
    slow_down(trip);
    trip.run(2s + 1ms * static_cast<int64_t>(draw.next() % 200));
    const Duration jump{static_cast<int64_t>(3000 + draw.next() % 25'000)};
    trip.machine(seed % 2 == 0 ? kNear : kSender).clock_offset += seed % 2 == 0 ? -jump : jump;
    trip.run(250ms);
    const Instant found = trip.now();
    trip.run(250ms);
    EXPECT_EQ(trip.run_counting_missed(1s), 0);
    EXPECT_LE(to_ms(lateness_since(trip, found)), 0);
  }
}

// Every stamp and arrival reads the same as if notices had become that much quicker, and feedback slower.
TEST(KnownBugOfClocks, APauseWithinARoundTripMakesDeadlinesLateByLessThanANoticesWay) {
  Trip trip;
  slow_down(trip, 5ms);
  trip.run(4s);
  trip.machine(kNear).clock_offset -= 5ms;
  trip.run(10s);
  known_bug([&] { EXPECT_LE(lateness_since(trip, {}), 0us); });
  EXPECT_LT(lateness_since(trip, {}), 5ms);
  const Instant worn_out = trip.now();
  trip.run(1s);
  EXPECT_LE(lateness_since(trip, worn_out), 0us);
}

// Its notices have no time, but it gives a bound up after 1.6 s, and then tells of fresh feedback.
TEST(SenderClock, AFreshSampleOfASenderOfTheLastReleaseRefutesALateBound) {
  const Instant start{1h};
  car::SenderClock clock({wire::timestamp_of(start), wire::Timestamp{} + 1ms});
  clock.on_notice({wire::timestamp_of(start + 2s), wire::Timestamp{} + 2011ms}, start + 2012ms);
  EXPECT_FALSE(clock.wants_join()) << "that feedback was only slow";
  clock.on_notice({wire::timestamp_of(start + 3s), wire::Timestamp{} + 3011ms}, start + 3002ms);
  EXPECT_TRUE(clock.wants_join());
}

TEST(SenderClock, KeepsATighterBoundThroughAJoinUnlessItWasRefuted) {
  const Instant start{1h};
  const wire::Timestamp theirs = wire::Timestamp{} + 7s;
  const wire::ClockSample slow{wire::timestamp_of(start + 7s - 40ms), theirs};
  const auto looseness_ms = [&](const car::SenderClock& clock) {
    return to_ms(wire::timestamp_of(start + 7s) - clock.to_ours(theirs));
  };
  car::SenderClock clock({wire::timestamp_of(start), wire::Timestamp{}});
  car::SenderClock refuted = clock;
  clock.on_rejoin(slow);
  clock.on_notice(slow, start + 7s);
  EXPECT_NEAR(looseness_ms(clock), 3.5, 0.1);

  refuted.on_stamp(theirs, start + 6900ms);
  refuted.on_rejoin({wire::timestamp_of(start + 6800ms), theirs});
  EXPECT_NEAR(looseness_ms(refuted), 200, 0.1);
}

TEST(SenderClock, AsksToJoinAgainWhenAPacketComesBeforeItsCapture) {
  const Instant start{1h};
  const wire::ClockSample sample{wire::timestamp_of(start), wire::Timestamp{}};
  car::SenderClock clock(sample);
  const wire::Timestamp capture = wire::Timestamp{} + 1s;
  clock.on_stamp(capture, start + 1001ms);
  EXPECT_FALSE(clock.wants_join());
  clock.on_stamp(capture, start + 800ms);
  clock.on_notice(sample, start + 800ms);
  EXPECT_TRUE(clock.wants_join());
  EXPECT_LT(clock.to_ours(capture + kFrameDeadline) - wire::timestamp_of(start + 800ms), 0us);
}

}  // namespace
}  // namespace sidelink::test

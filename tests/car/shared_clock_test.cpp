// Deadlines that follow a shared clock: what they win, when they fall back, and how far a lie can take them.
#include "base/random.h"
#include "car/common/config.h"
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using enum car::SharedClockState;

class SharedClock : public testing::Test {
 protected:
  explicit SharedClock(Duration delay_min = kDirectDelay)
      : trip({.step = 50us, .policy = car::Policy{.shared_clock = true, .radio_delay_min = delay_min}}) {
    trip.machine(kNear).clock_offset = 1234567us;
  }

  // Says how late kNear's deadlines were at the worst. `lie` is how far its wall clock is behind.
  Duration drive(Duration span, Duration lie = {}, bool sender_synchronised = true,
                 bool synchronised = true) {
    const size_t first = trip.showings.size();
    for (const Instant end = trip.now() + span; trip.now() < end; trip.run(10ms)) {
      tell(kSender, sender_synchronised, 0us);
      tell(kNear, synchronised, lie);
    }
    Duration worst = -kFrameDeadline;
    for (const Showing& showing : std::span(trip.showings).subspan(first)) {
      if (showing.car == kNear) worst = std::max(worst, showing.deadline - showing.capture - kFrameDeadline);
    }
    return worst;
  }

  void tell(CarId car, bool synchronised, Duration lie) {
    const wire::SharedTime time{wire::timestamp_of(trip.now() + trip.machine(car).clock_offset),
                                wire::timestamp_of(trip.now() - lie), 50us};
    trip.car(car).set_shared_time(synchronised ? std::optional(time) : std::nullopt);
  }

  car::SharedClockState state() { return trip.car(kNear).shared_clock_state(); }

  Trip trip;
};

TEST_F(SharedClock, WinsBackTheRadiosDelayAndIsNeverLate) {
  EXPECT_LE(drive(4s), 0us);
  EXPECT_GT(drive(1s), -200us);
  EXPECT_EQ(state(), kUsed);
  EXPECT_THAT(trip.violations(), IsEmpty());
}

TEST_F(SharedClock, FallsBackAndSaysWhy) {
  drive(4s);
  EXPECT_LE(drive(100ms, {}, true, false), -kDirectDelay);
  EXPECT_EQ(state(), kUnsynchronised);
  drive(300ms, {}, false);
  EXPECT_LE(drive(1s, {}, false), -kDirectDelay);
  EXPECT_EQ(state(), kSenderUnsynchronised);
  for (const Duration lie : {5ms, -5ms}) {
    drive(3s);
    EXPECT_EQ(state(), kUsed);
    drive(300ms, lie);
    EXPECT_LE(drive(1s, lie), -kDirectDelay);
    EXPECT_EQ(state(), kDisagrees);
  }
}

TEST_F(SharedClock, AChannelOnWhichEveryNoticeWaitsGivesALieNoMoreRoom) {
  SeededEntropy draw(2);
  trip.extra_delay = [&](const Datagram& datagram) {
    return wire::kind_of(datagram.bytes) == Kind::kNotice ? 2ms + Duration{draw.next() % 20'000} : 0us;
  };
  EXPECT_LE(drive(4s, 2ms), 0us);
}

TEST_F(SharedClock, NoLieMakesAFrameLateByTheRadiosLeastDelayEvenIfTheRadioHoldsNotices) {
  SeededEntropy draw(1);
  for (int turn = 0; turn < 16; ++turn) {
    // A slow notice is what lets a large lie agree with the stamps.
    const Duration held = turn % 2 * Duration{draw.next() % 30'000};
    trip.extra_delay = [=](const Datagram& datagram) {
      return wire::kind_of(datagram.bytes) == Kind::kNotice ? held : 0us;
    };
    const Duration lie = Duration{draw.next() % (held + 3ms).count()} - 1ms;
    EXPECT_LT(drive(2500ms, lie), kDirectDelay) << lie.count() << " with notices held for " << held.count();
  }
}

struct SharedClockScene : SharedClock {
  explicit SharedClockScene(Duration delay_min) : SharedClock(delay_min) {}
  using SharedClock::drive;
  using SharedClock::trip;
  void TestBody() override {}
};

TEST(LyingClock, OnAQuickRadioThatHoldsAllNoticesAlikeStaysWithinItsLeastDelayDeclaredOrNot) {
  for (const Duration least : {100us, 300us, 700us}) {
    for (const Duration declared : {car::Policy{}.radio_delay_min, least}) {
      SharedClockScene scene(declared);
      scene.trip.extra_delay = [&](const Datagram& datagram) {
        if (!wire::parse_direct(datagram.bytes)) return Duration{};
        return (wire::kind_of(datagram.bytes) == Kind::kNotice ? 4ms : least) - kDirectDelay;
      };
      EXPECT_LE(scene.drive(6s, 2ms), least) << declared.count();
    }
  }
}

// As a virtual machine is, with every clock that it could read.
TEST(KnownBug, AReceiverThatIsPausedWithItsClocksShowsNothingStale) {
  Trip trip;
  trip.run(3s);
  trip.run_to_next_frame();
  const Instant woken = trip.now() + 200ms;
  // One frame is on its way. Later ones would give the pause away, by seeming to come from the future.
  trip.drops = [&](const Datagram&) { return trip.now() > woken - 180ms && trip.now() < woken + 20ms; };
  trip.extra_delay = [&](const Datagram&) { return std::max(woken - trip.now(), 0us); };
  while (trip.now() < woken) {
    trip.machine(kNear).clock_offset -= Trip::plan().step;
    trip.run(Trip::plan().step);
  }
  trip.run(500ms);
  known_bug([&] {
    for (const Showing& showing : trip.showings)
      EXPECT_LE(showing.deadline - showing.capture, kFrameDeadline);
  });
}

}  // namespace
}  // namespace sidelink::test

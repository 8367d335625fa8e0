// Finding a relay again, above all without the direct link, when credit can only come through one.
#include "car/common/config.h"
#include "car/common/counter.h"
#include "car/path/timing.h"
#include "support/known_bug.h"
#include "support/trip_test.h"
#include "wire/joining.h"

namespace sidelink::test {
namespace {

// Of site 0, in a city of five.
constexpr std::array kNeighbours{SiteId{1}, SiteId{3}, SiteId{4}};

bool is_try(const Datagram& datagram) {
  return datagram.kind() == Kind::kProbeUp &&
         wire::parse_up_message(wire::parse_cellular(datagram.bytes).value()).value().probe.value().trying;
}

struct Failover : TripTest {
  void black_out() {
    trip->drops = [](const Datagram& datagram) { return datagram.path == Datagram::Path::kDirect; };
  }

  // The receivers whose probes are answered over cellular in that time.
  std::set<CarId> answered_within(Duration span) {
    std::set<CarId> cars;
    trip->after_delivery = [&](const Datagram& datagram) {
      if (datagram.kind() != Kind::kAnswerDown) return;
      const wire::Answer answer =
          wire::parse_down_message(wire::parse_cellular(datagram.bytes).value()).value().answer.value();
      if (answer.echo) cars.insert(Street::car_at(datagram.to));
    };
    trip->run(span);
    trip->after_delivery = [](const Datagram&) {};
    return cars;
  }

  Duration time_until_all_use(SiteId site) {
    const auto is_there = [&](CarId car) { return trip->car(car).relay() == site; };
    const Instant began = trip->now();
    while (!std::ranges::all_of(std::array{kSender, kNear, kFar}, is_there) && trip->now() < began + 5s)
      trip->run(1ms);
    return trip->now() - began;
  }
};

TEST_F(Failover, AStreamThatIsBlackedOutAfterTwoFramesFindsARelay) {
  trip.emplace();
  trip->stop_relay(SiteId{0});
  while (trip->frames_shown(kNear) < 2) trip->run(1ms);
  trip->run(5ms);
  black_out();
  EXPECT_THAT(answered_within(2s), ElementsAre(kNear, kFar));
}

TEST_F(Failover, AReceiverThatHeardNothingAfterItsWelcomeFindsARelay) {
  begin();
  const CarId late{4};
  bool welcomed = false;
  trip->stop_relay(SiteId{0});
  trip->add_car(late, kSender, SiteId{0});
  trip->drops = [&](const Datagram& datagram) {
    return datagram.path == Datagram::Path::kDirect &&
           std::exchange(welcomed, welcomed || datagram.kind() == Kind::kWelcome);
  };
  while (!welcomed) trip->run(1ms);
  EXPECT_TRUE(answered_within(2s).contains(late));
}

TEST_F(Failover, AReceiverThatHeardOnlyARepeatedWelcomeHasWhatWasLentSince) {
  trip.emplace();
  trip->stop_relay(SiteId{0});
  trip->stop_relay(SiteId{1});
  trip->drops = [](const Datagram& datagram) { return datagram.kind() == Kind::kWelcome; };
  trip->run(600ms);
  std::set<CarId> welcomed;
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.path != Datagram::Path::kDirect || datagram.kind() == Kind::kJoin) return false;
    if (datagram.kind() != Kind::kWelcome) return true;
    welcomed.insert(wire::parse_direct(datagram.bytes).value().receiver);
    return false;
  };
  trip->run(1500ms);
  ASSERT_THAT(welcomed, ElementsAre(kNear, kFar));
  trip->start_relay(SiteId{1});
  EXPECT_THAT(answered_within(2s), ElementsAre(kNear, kFar));
}

TEST_F(Failover, ABlindReceiverTriesTheRelayThatIgnoredItSecondAndThenAllTheOthers) {
  Plan plan = Trip::plan();
  plan.relays = 5;
  begin(plan);
  black_out();
  trip->run(1s);
  for (const wire::Site& site : trip->city.sites) trip->stop_relay(site.id);
  std::vector<Address> tried;
  trip->drops = [&](const Datagram& datagram) {
    if (is_try(datagram) && Street::car_at(datagram.from) == kNear) tried.push_back(datagram.to);
    return datagram.path == Datagram::Path::kDirect;
  };
  trip->run(1500ms);
  ASSERT_GT(tried.size(), kNeighbours.size());
  EXPECT_EQ(std::ranges::find(tried, Street::address_of(SiteId{0})) - tried.begin(), 1);
  for (const SiteId site : kNeighbours)
    EXPECT_THAT(std::span(tried).first(1 + kNeighbours.size()), testing::Contains(Street::address_of(site)));
}

TEST_F(Failover, ReportsThatWentUnacknowledgedAreRepeatedWithTheFirstProbeFromANewSeat) {
  for (Duration phase{}; phase < 1600ms; phase += 200ms) {
    Plan plan = Trip::plan();
    plan.relays = 1;
    begin(plan);
    std::optional<bool> first_has_report;
    bool seated = false;
    trip->drops = [&](const Datagram& datagram) {
      if (datagram.kind() != Kind::kProbeUp && datagram.kind() != Kind::kAnswerDown) return false;
      const auto cellular = wire::parse_cellular(datagram.bytes).value();
      if (datagram.kind() == Kind::kAnswerDown) {
        const wire::Reply reply = wire::parse_down_message(cellular).value().reply;
        seated = seated || (Street::car_at(datagram.to) == kNear && reply.greeting);
        return reply.saved_report.has_value();
      }
      if (seated && !first_has_report && Street::car_at(datagram.from) == kNear)
        first_has_report = wire::parse_up_message(cellular).value().heartbeat.report.has_value();
      return false;
    };
    trip->run(4s + phase);
    seated = false;
    first_has_report.reset();
    trip->stop_relay(SiteId{0});
    trip->start_relay(SiteId{0});
    trip->run(2s);
    EXPECT_EQ(first_has_report, true) << "phase " << to_ms(phase);
  }
}

TEST_F(Failover, ReplayedJoinsCannotBorrowTheBudgetAway) {
  begin();
  // A car that hears no welcome makes a new join every second, and proves none.
  const CarId deaf{4};
  std::map<Bytes, Datagram> joins;
  trip->add_car(deaf, kSender, SiteId{0});
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kJoin) {
      const ByteView handshake = wire::handshake_in_join(datagram.bytes);
      joins.emplace(Bytes(handshake.begin(), handshake.end()), datagram);
    }
    return datagram.kind() == Kind::kWelcome;
  };
  while (joins.size() < 10) trip->run(1s);
  trip->machine(deaf).paused = true;
  trip->drops = [](const Datagram&) { return false; };

  lose_a_packet_of_every(5);
  size_t missed = 0;
  for (int round = 0; round < 100; ++round) {
    for (const auto& [bytes, join] : joins) trip->inject(join);
    missed += trip->run_counting_missed(200ms);
  }
  EXPECT_EQ(missed, 0U);
}

TEST_F(Failover, ABlindReceiversCreditOutlastsSixSecondsWithNoRelay) {
  begin();
  black_out();
  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->stop_relay(site);
  trip->run(6s);
  trip->start_relay(SiteId{1});
  EXPECT_THAT(answered_within(2s), ElementsAre(kNear, kFar));
}

TEST_F(Failover, ABlindConvoyFollowsItsSenderAcrossACutBetweenRelays) {
  begin();
  trip->drops = [](const Datagram& datagram) {
    return datagram.path == Datagram::Path::kDirect || wire::is_backhaul(datagram.kind());
  };
  trip->hand_off(kSender, SiteId{1});
  trip->run(1s);
  for (const CarId car : {kSender, kNear, kFar}) EXPECT_EQ(trip->car(car).relay(), SiteId{1});
  EXPECT_THAT(answered_within(700ms), ElementsAre(kNear, kFar));
}

TEST_F(Failover, ADeadRelayIsLeftWithinASecondWheneverItDies) {
  for (Duration phase{}; phase < 800ms; phase += 50ms) {
    for (const bool lossy : {false, true}) {
      begin();
      if (lossy) lose_a_packet_of_every(20);
      trip->run(phase);
      trip->stop_relay(SiteId{0});
      size_t attaches = 0;
      trip->drops = [&](const Datagram& datagram) {
        attaches += datagram.kind() == Kind::kAttach && datagram.to == Street::address_of(SiteId{1});
        return false;
      };
      EXPECT_THAT(answered_within(1s), ElementsAre(kNear, kFar)) << "phase " << to_ms(phase);
      // With nothing to repair, only every second round can show that the relay is dead.
      if (!lossy) trip->run(500ms);
      for (const CarId car : {kSender, kNear, kFar})
        EXPECT_EQ(trip->car(car).relay(), SiteId{1}) << "phase " << to_ms(phase);
      EXPECT_EQ(attaches, 0);
    }
  }
}

using KnownBugOfFailovers = Failover;

// Each of a stream's two relays has every second round, so the phases cover both.
TEST_F(KnownBugOfFailovers, ADeadRelayIsLeftWithinASecondInEitherRound) {
  Duration longest{};
  for (Duration phase{}; phase < 1600ms; phase += 100ms) {
    for (const bool lossy : {false, true}) {
      begin();
      if (lossy) lose_a_packet_of_every(20);
      trip->run(phase);
      trip->stop_relay(SiteId{0});
      longest = std::max(longest, time_until_all_use(SiteId{1}));
    }
  }
  EXPECT_LE(to_ms(longest), 2000);
  known_bug([&] { EXPECT_LE(to_ms(longest), 1000); });
}

TEST_F(Failover, AnOldAnswerThatComesLateDoesNotTakeAReceiverBackToTheRelayThatWasLeft) {
  begin();
  bool held = false;
  trip->extra_delay = [&](const Datagram& datagram) {
    const bool hers = datagram.kind() == Kind::kAnswerDown && Street::car_at(datagram.to) == kNear;
    return hers && !std::exchange(held, true) ? 400ms : 0ms;
  };
  while (!held) trip->run(1ms);
  trip->hand_off(kSender, SiteId{1});
  trip->run(450ms);
  EXPECT_EQ(trip->car(kNear).relay(), SiteId{1});
}

TEST_F(Failover, TheStateSaysWhatIsWrongAndNamesNoRelayThatIsGone) {
  using enum car::PathState;
  begin();
  car::Car& car = trip->car(kNear);
  EXPECT_EQ(car.path_state(), kWorking);
  trip->car(kSender).set_modem_up(false, trip->now());
  trip->run(1s);
  EXPECT_EQ(trip->car(kSender).path_state(), kOffline);
  EXPECT_NE(car.path_state(), kWorking);
  trip->run(200ms);  // until the relay's own reply shows whose trouble it is
  EXPECT_EQ(car.path_state(), kWaiting);
  trip->car(kSender).set_modem_up(true, trip->now());
  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->stop_relay(site);
  trip->run(1s);
  EXPECT_EQ(car.path_state(), kSearching);
  EXPECT_EQ(car.relay(), std::nullopt);
  trip->start_relay(SiteId{1});
  trip->run(1s);
  EXPECT_EQ(car.path_state(), kWorking);
  EXPECT_EQ(car.relay(), SiteId{1});
  car.unwatch(kSender, trip->now());
  EXPECT_EQ(car.path_state(), kIdle);
}

// Each is a way for the stream's relay to be of no use while it still answers something.
struct BlackHole : Failover {
  static bool at_first(const Datagram& datagram) {
    const Address first = Street::address_of(SiteId{0});
    return datagram.to == first || datagram.from == first;
  }

  void expect_repairs_to_resume() {
    lose_a_packet_of_every(5);
    trip->run(2s);
    EXPECT_EQ(trip->car(kSender).relay(), SiteId{1});
    EXPECT_EQ(trip->run_counting_missed(1s), 0);
  }
};

TEST_F(BlackHole, ARelayThatLosesOnlyRepairsIsLeft) {
  begin();
  trip->drops = [](const Datagram& datagram) {
    return datagram.kind() == Kind::kRepair && at_first(datagram);
  };
  expect_repairs_to_resume();
}

TEST_F(BlackHole, ARelayThatAnswersTooSlowlyIsLeft) {
  begin();
  trip->extra_delay = [](const Datagram& datagram) {
    return wire::is_uplink(datagram.kind()) && at_first(datagram) ? 45ms : 0ms;
  };
  expect_repairs_to_resume();
}

TEST_F(BlackHole, ARelayThatOneReceiverCannotHearIsLeft) {
  begin();
  trip->drops = [](const Datagram& datagram) {
    return datagram.path == Datagram::Path::kToCar && Street::car_at(datagram.to) == kFar &&
           at_first(datagram);
  };
  trip->run(1s);
  expect_repairs_to_resume();
}

TEST_F(BlackHole, AStarvedRelayIsLeftAndNotReturnedToUntilItIsWell) {
  begin();
  lose_a_packet_of_every(5);
  const auto stutter = [&](int times) {
    for (int i = 0; i < times * 2; ++i) {
      trip->machine(SiteId{0}).paused = i % 2 == 0;
      trip->run(i % 2 == 0 ? 40ms : 10ms);
    }
  };
  stutter(40);
  const FrameNumber first = trip->camera.next;
  stutter(200);
  EXPECT_THAT(trip->missed(kNear, first, trip->camera.next - 2), IsEmpty());
  trip->run(6s);
  EXPECT_EQ(trip->car(kSender).relay(), SiteId{0});
}

TEST_F(BlackHole, ASlowRelayIsLeftEvenIfTheFirstTryElsewhereIsLost) {
  begin();
  trip->start_relay(SiteId{1});  // so that it needs an attach
  bool lost = false;
  trip->extra_delay = [](const Datagram& datagram) {
    return wire::is_uplink(datagram.kind()) && at_first(datagram) ? 45ms : 0ms;
  };
  trip->drops = [&](const Datagram& datagram) {
    return datagram.kind() == Kind::kAttach && !at_first(datagram) && !std::exchange(lost, true);
  };
  for (int waited = 0; !lost && waited < 2000; ++waited) trip->run(1ms);
  ASSERT_TRUE(lost);
  trip->run(800ms);
  EXPECT_EQ(trip->car(kSender).relay(), SiteId{1});
}

TEST_F(BlackHole, ASlowRelayIsLeftEvenIfTheFirstCallToTheSecondRelayIsLost) {
  begin();
  bool lost = false;
  trip->extra_delay = [](const Datagram& datagram) {
    return wire::is_uplink(datagram.kind()) && at_first(datagram) ? 45ms : 0ms;
  };
  trip->drops = [&](const Datagram& datagram) {
    return wire::is_uplink(datagram.kind()) && Street::car_at(datagram.from) == kSender &&
           !at_first(datagram) && !std::exchange(lost, true);
  };
  for (int waited = 0; !lost && waited < 2000; ++waited) trip->run(1ms);
  ASSERT_TRUE(lost);
  trip->run(800ms);
  EXPECT_EQ(trip->car(kSender).relay(), SiteId{1});
}

TEST_F(Failover, ABlindReceiverWithLongHeadersOutlastsFourSecondsWithNoRelay) {
  Plan plan = Trip::plan();
  plan.policy->overhead_bytes = 100;
  begin(plan);
  black_out();
  for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->stop_relay(site);
  trip->run(4s);
  trip->start_relay(SiteId{1});
  EXPECT_THAT(answered_within(2s), ElementsAre(kNear, kFar));
}

// Such a stream has little to lend in its first seconds.
Plan thin_stream() {
  Plan plan = Trip::plan();
  plan.relays = 5;
  plan.policy->overhead_bytes = 100;
  plan.camera.bytes = [](FrameNumber) { return 4'200; };
  plan.camera.floor_bytes_per_s = 0.9 * 4'200 / 0.033;
  return plan;
}

// A relay that has restarted knows no credential.
TEST_F(Failover, APoorReceiverThatHearsItsSenderSoonReturnsToARestartedRelay) {
  for (Duration age = 500ms; age < 1500ms; age += 100ms) {
    trip.emplace(thin_stream());
    trip->run(age);
    trip->stop_relay(SiteId{0});
    trip->start_relay(SiteId{0});
    EXPECT_THAT(answered_within(1500ms), ElementsAre(kNear, kFar)) << "age " << to_ms(age);
  }
}

TEST_F(Failover, ASearchingReceiverKeepsTryingTheRelayThatItsSenderNames) {
  for (Duration outage = 800ms; outage < 2500ms; outage += 100ms) {
    trip.emplace(thin_stream());
    trip->drops = [](const Datagram& datagram) {
      return datagram.path == Datagram::Path::kToCar && Street::car_at(datagram.to) == kFar;
    };
    trip->run(outage);
    trip->drops = [&](const Datagram& datagram) {
      return datagram.path == Datagram::Path::kToCar && Street::car_at(datagram.to) == kFar &&
             datagram.from != Street::address_of(trip->car(kSender).relay().value_or(SiteId{0}));
    };
    EXPECT_TRUE(answered_within(800ms).contains(kFar)) << "outage " << to_ms(outage);
  }
}

// The video so far has paid for a search, but only if the receivers hold those bytes.
TEST_F(Failover, AYoungThinStreamThatLosesItsRelayAndItsDirectLinkTogetherFindsAnother) {
  for (Duration age = 600ms; age < 1500ms; age += 100ms) {
    trip.emplace(thin_stream());
    trip->run(age);
    black_out();
    trip->stop_relay(SiteId{0});
    EXPECT_THAT(answered_within(2s), ElementsAre(kNear, kFar)) << "age " << to_ms(age);
  }
}

TEST_F(Failover, ABlindReceiverSoonFindsTheOnlyRelayLeft) {
  for (const SiteId left : kNeighbours) {
    trip.emplace(thin_stream());
    trip->run(1s);
    black_out();
    for (const wire::Site& site : trip->city.sites) {
      if (site.id != left) trip->stop_relay(site.id);
    }
    EXPECT_THAT(answered_within(1500ms), ElementsAre(kNear, kFar)) << "relay " << raw(left);
  }
}

Plan stream_of(double mbps, size_t header_bytes) {
  Plan plan = thin_stream();
  plan.policy->overhead_bytes = header_bytes;
  plan.camera.bytes = [=](FrameNumber) { return static_cast<size_t>(mbps * 1e6 / 8 * 0.033); };
  plan.camera.floor_bytes_per_s = 0.9 * mbps * 1e6 / 8;
  plan.camera.fixed_bytes_per_s = mbps * 1e6 / 8;
  return plan;
}

TEST_F(Failover, AStreamAtTheLeastRateFindsTheOnlyRelayLeftWheneverTheOthersDie) {
  for (const auto& [mbps, header_bytes] : {std::pair{0.5, 28U}, {0.7, 48U}, {1.0, 100U}}) {
    for (Duration age = 200ms; age < 2s; age += 300ms) {
      trip.emplace(stream_of(mbps, header_bytes));
      trip->run(age);
      for (const SiteId site : {SiteId{0}, SiteId{1}, SiteId{3}}) trip->stop_relay(site);
      EXPECT_THAT(answered_within(2s), ElementsAre(kNear, kFar)) << mbps << " Mbps, age " << to_ms(age);
    }
  }
}

TEST_F(Failover, AStreamUnderTheLeastRateOnlyAsksForRevocationsAndBothEndsSaySo) {
  trip.emplace(stream_of(0.49, 28));
  std::vector<Kind> uplinks;
  trip->drops = [&](const Datagram& datagram) {
    if (wire::is_uplink(datagram.kind())) uplinks.push_back(datagram.kind());
    return false;
  };
  trip->run(3s);
  EXPECT_GT(trip->frames_shown(kNear), 80U);
  EXPECT_THAT(uplinks, ElementsAre(Kind::kAttach, Kind::kAttach, Kind::kAttach));
  for (const CarId car : {kSender, kNear, kFar})
    EXPECT_EQ(trip->car(car).path_state(), car::PathState::kThin);
}

// The sum in docs/development/protocol.md, for receivers that hear their sender and for blind ones.
TEST_F(Failover, EightDeadRelaysOfNineTakeNoLongerThanTheirSum) {
  for (const auto& [blind, sum] : {std::pair{false, 1500ms}, {true, 1800ms}}) {
    for (Duration phase{}; phase < 800ms; phase += 100ms) {
      Plan plan = Trip::plan();
      plan.relays = 9;
      begin(plan);
      for (const CarId car : {kSender, kNear, kFar}) trip->hand_off(car, SiteId{4});
      trip->run(1s + phase);
      if (blind) black_out();
      const auto left = trip->city.sites[4].neighbours.at(phase / 100ms);
      for (const wire::Site& site : trip->city.sites)
        if (site.id != left) trip->stop_relay(site.id);
      EXPECT_THAT(answered_within(sum), ElementsAre(kNear, kFar)) << "phase " << to_ms(phase);
    }
  }
}

struct SlowRelays : Failover {
  void slow_all_but(SiteId quick) {
    trip->extra_delay = [=](const Datagram& datagram) {
      return wire::is_uplink(datagram.kind()) && datagram.to != Street::address_of(quick) ? 50ms : 0ms;
    };
  }
};

// A sender with nothing to repair learns of the delay only from its next call to a slow relay, which may be
// two rounds away.
TEST_F(SlowRelays, AreAllPassedOverAtOnce) {
  for (const SiteId quick : kNeighbours) {
    for (Duration phase{}; phase < car::kRoundGap; phase += 170ms) {
      Plan plan = Trip::plan();
      plan.relays = 5;
      begin(plan);
      trip->run(phase);
      slow_all_but(quick);
      bool called = false;
      trip->drops = [&](const Datagram& datagram) {
        called = called || (wire::is_uplink(datagram.kind()) && Street::car_at(datagram.from) == kSender &&
                            datagram.to != Street::address_of(quick));
        return false;
      };
      for (const Instant round = trip->now() + 2 * car::kRoundGap; !called; trip->run(plan.step))
        ASSERT_LT(trip->now(), round);
      trip->run(560ms);
      for (const CarId car : {kSender, kNear, kFar})
        EXPECT_EQ(trip->car(car).relay(), quick) << "phase " << to_ms(phase);
    }
  }
}

using KnownBugOfSlowRelays = SlowRelays;

TEST_F(KnownBugOfSlowRelays, TheyArePassedOverWithinOneRoundAndAMove) {
  Duration longest{};
  for (const SiteId quick : kNeighbours) {
    for (Duration phase{}; phase < 2 * car::kRoundGap; phase += 170ms) {
      Plan plan = Trip::plan();
      plan.relays = 5;
      begin(plan);
      trip->run(phase);
      slow_all_but(quick);
      longest = std::max(longest, time_until_all_use(quick));
    }
  }
  EXPECT_LE(to_ms(longest), 2000);
  known_bug([&] { EXPECT_LE(to_ms(longest), to_ms(car::kRoundGap + 560ms)); });
}

TEST_F(SlowRelays, AreNotMovedToForBeingTheSendersOwn) {
  begin();
  slow_all_but(SiteId{0});
  trip->hand_off(kSender, SiteId{1});
  trip->run(4s);
  EXPECT_EQ(trip->car(kSender).counters()[car::Counter::kHandoffs], 0);
  EXPECT_EQ(trip->car(kSender).relay(), SiteId{0});
}

TEST_F(Failover, AGapInCaptureThatOnlyClockDriftMakesTooLongEndsNoStream) {
  begin();
  FrameNumber number = trip->run_to_next_frame();
  Instant now = trip->now();
  car::Car& car = trip->car(kSender);
  const auto sent_after = [&](Duration gap) {
    now += gap;
    EXPECT_TRUE(car.send_frame({++number, std::nullopt, now, Bytes(99)}, now));
    return std::ranges::any_of(std::exchange(car.output().direct, {}),
                               [](const Bytes& bytes) { return packet_in({.bytes = bytes}).has_value(); });
  };
  EXPECT_TRUE(sent_after(100ms));
  EXPECT_TRUE(sent_after(kCaptureGapMax + 16us));
  EXPECT_FALSE(sent_after(kCaptureGapMax + 200us));
}

TEST_F(Failover, ANetworkThatIsSlowEverywhereMovesNoStream) {
  begin();
  trip->extra_delay = [](const Datagram& datagram) { return wire::is_uplink(datagram.kind()) ? 45ms : 0ms; };
  trip->run(10s);
  EXPECT_EQ(trip->car(kSender).counters()[car::Counter::kFailovers], 0);
  EXPECT_EQ(trip->car(kSender).counters()[car::Counter::kHandoffs], 0);
}

TEST_F(Failover, AFrameThatCameTooLateGoesOutOnlyIfAnotherMayNeedIt) {
  begin();
  const FrameNumber base = trip->run_to_next_frame();
  Instant now = trip->now();
  car::Car& car = trip->car(kSender);
  const auto sent_for = [&](FrameNumber number, Duration age, std::optional<FrameNumber> reference) {
    now += 100ms;
    if (reference) *reference += base;
    EXPECT_TRUE(car.send_frame({base + number, reference, now - age, Bytes(99)}, now));
    std::vector<FrameNumber> frames;
    for (const Bytes& bytes : std::exchange(car.output().direct, {})) {
      if (const auto header = packet_in({.bytes = bytes})) frames.push_back(header->frame - base);
    }
    return frames;
  };
  EXPECT_THAT(sent_for(1, 60ms, {}), IsEmpty());
  EXPECT_THAT(sent_for(2, 40ms, {}), ElementsAre(2));
  EXPECT_THAT(sent_for(3, 60ms, {}), IsEmpty());
  EXPECT_THAT(sent_for(4, 40ms, 3), ElementsAre(3, 4));
}

}  // namespace
}  // namespace sidelink::test

// What makes a try cheap, and what keeps it safe: receivers have seats at a relay, and no sessions of their
// own.
#include "car/common/config.h"
#include "car/common/counter.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using enum car::PathState;

constexpr SiteId kFirst{0};
constexpr SiteId kSecond{1};

struct Seats : TripTest {
  void begin_with_one_relay() {
    Plan plan = Trip::plan();
    plan.relays = 1;
    begin(plan);
  }
  static bool is_direct(const Datagram& datagram) { return datagram.path == Datagram::Path::kDirect; }
  static bool is_from(CarId car, const Datagram& datagram) {
    return datagram.path == Datagram::Path::kToRelay && Street::car_at(datagram.from) == car;
  }
};

TEST_F(Seats, AReceiverSendsOnlyProbesAndATryAtADeadRelayCostsAboutSeventyFiveBytes) {
  begin();
  for (const SiteId site : {kFirst, kSecond}) trip->stop_relay(site);
  std::vector<size_t> sizes;
  trip->drops = [&](const Datagram& datagram) {
    if (is_from(kNear, datagram)) {
      EXPECT_EQ(datagram.kind(), Kind::kProbeUp);
      if (datagram.to == Street::address_of(kSecond)) sizes.push_back(datagram.bytes.size());
    }
    return is_direct(datagram);
  };
  trip->run(5s);
  ASSERT_GE(sizes.size(), 3);
  EXPECT_THAT(sizes, testing::Each(testing::Le(76 - kIpv4HeaderBytes)));
}

TEST_F(Seats, ATryThatComesBeforeItsInvitationIsAnsweredAllTheSame) {
  constexpr SiteId kThird{2};
  Plan plan = Trip::plan();
  plan.relays = 3;
  trip.emplace(plan);
  trip->stop_relay(kThird);
  trip->run(4s);
  trip->start_relay(kThird);
  for (const SiteId site : {kFirst, kSecond}) trip->stop_relay(site);
  // The third relay hears one try of the receiver's, and only then anything of the sender's.
  bool tried = false;
  Instant sender_heard_from = kNever;
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.to != Street::address_of(kThird)) return is_direct(datagram);
    if (!is_from(kNear, datagram)) return trip->now() < sender_heard_from;
    if (!tried) sender_heard_from = trip->now() + 100ms;
    return std::exchange(tried, true);
  };
  for (int waited_ms = 0; waited_ms < 3000 && trip->car(kNear).relay() != kThird; ++waited_ms) trip->run(1ms);
  EXPECT_EQ(trip->car(kNear).relay(), kThird);
}

TEST_F(Seats, RecordedProbesRedirectNothingAtARestartedRelay) {
  begin_with_one_relay();
  std::vector<Datagram> recorded;
  trip->after_delivery = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kProbeUp) recorded.push_back(datagram);
  };
  trip->start_relay(kFirst);
  trip->run(3s);
  trip->after_delivery = [](const Datagram&) {};
  ASSERT_GT(recorded.size(), 4);

  const Address elsewhere = loopback_address(9);
  trip->drops = [&](const Datagram& datagram) {
    EXPECT_NE(datagram.to, elsewhere);
    return false;
  };
  trip->start_relay(kFirst);
  for (int round = 0; round < 200; ++round) {
    for (Datagram old : recorded) {
      old.from = elsewhere;
      EXPECT_THAT(trip->inject(old), IsEmpty());
    }
    trip->run(10ms);
  }
  lose_a_packet_of_every(5);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
}

TEST_F(Seats, ARelayPassesOnNoProbeThatWasNotPaidFor) {
  begin_with_one_relay();
  trip->drops = [](const Datagram& datagram) { return is_from(kSender, datagram) || is_direct(datagram); };
  trip->run(20ms);
  // A receiver pays for passing on an urgent probe, once. The sender's calls would pay for the others.
  size_t paid = 0;
  size_t unpaid = 0;
  size_t passed_on = 0;
  trip->after_delivery = [&](const Datagram& datagram) {
    if (datagram.kind() != Kind::kProbeUp && datagram.kind() != Kind::kProbeDown) return;
    const wire::CellularDatagram cellular = wire::parse_cellular(datagram.bytes).value();
    if (datagram.kind() == Kind::kProbeUp) {
      ++(wire::parse_up_message(cellular).value().probe.value().urgent ? paid : unpaid);
    } else {
      EXPECT_THAT(wire::parse_down_message(cellular).value().probes,
                  testing::Each(testing::Field(&wire::Probe::urgent, true)));
      ++passed_on;
    }
  };
  trip->run(8s);
  EXPECT_GT(paid + unpaid, 10);
  EXPECT_GE(unpaid, 2) << "one of each receiver's";
  EXPECT_LE(passed_on, paid);
}

TEST_F(Seats, OneCallCollectsAllProbesAndOneMessageAnswersThem) {
  begin();
  trip->sent = {};
  trip->run(10s);
  const size_t rounds = trip->sent[Kind::kHeartbeat];
  EXPECT_THAT(rounds, testing::AnyOf(14, 15));
  for (const Kind kind : {Kind::kProbeDown, Kind::kAnswerUp}) EXPECT_NEAR(trip->sent[kind], rounds, 1);
  for (const Kind kind : {Kind::kProbeUp, Kind::kAnswerDown}) EXPECT_NEAR(trip->sent[kind], 2 * rounds, 2);
  EXPECT_EQ(trip->sent[Kind::kReply], 0);
}

TEST_F(Seats, WhicheverMessageOfARoundIsLostTheRoundIsSoonMadeGood) {
  for (const Kind lost :
       {Kind::kProbeUp, Kind::kHeartbeat, Kind::kProbeDown, Kind::kAnswerUp, Kind::kAnswerDown}) {
    begin();
    bool dropped = false;
    trip->drops = [&](const Datagram& datagram) {
      return datagram.kind() == lost && !std::exchange(dropped, true);
    };
    while (!dropped) trip->run(1ms);
    std::set<CarId> answered;
    trip->after_delivery = [&](const Datagram& datagram) {
      if (datagram.kind() == Kind::kAnswerDown) answered.insert(Street::car_at(datagram.to));
    };
    trip->run(400ms);
    EXPECT_THAT(answered, ElementsAre(kNear, kFar)) << "kind " << int{raw(lost)};
    EXPECT_EQ(trip->car(kSender).relay(), kFirst) << "kind " << int{raw(lost)};
  }
}

TEST_F(Seats, AnAbsentReceiverDoesNotHideARelayThatLosesRepairs) {
  begin();
  trip->machine(kFar).paused = true;
  trip->run(1s);
  trip->drops = [](const Datagram& datagram) {
    return datagram.kind() == Kind::kUpload && datagram.to == Street::address_of(kFirst);
  };
  lose_a_packet_of_every(5);
  trip->run(1500ms);
  EXPECT_EQ(trip->run_counting_missed(2s, {kNear}), 0);
}

TEST_F(Seats, OneLostRepairIsEnoughToLeaveARelayInTime) {
  begin();
  trip->drops = [](const Datagram& datagram) { return datagram.kind() == Kind::kRepair; };
  lose(trip->run_to_next_frame(), 4, 4);
  trip->run(1500ms);
  for (const CarId car : {kSender, kNear, kFar}) EXPECT_EQ(trip->car(car).relay(), kSecond);
}

TEST_F(Seats, ALostRepairIsForgivenOnceAnotherArrives) {
  begin();
  bool dropped = false;
  trip->drops = [&](const Datagram& datagram) {
    return datagram.kind() == Kind::kUpload && !std::exchange(dropped, true);
  };
  lose_a_packet_of_every(10);
  trip->run(3s);
  ASSERT_TRUE(dropped);
  EXPECT_EQ(trip->car(kSender).counters()[car::Counter::kFailovers], 0);
}

TEST_F(Seats, AStreamThatNeedsRepairsLeavesADeadRelayWithoutWaitingForAProbe) {
  for (Duration phase{}; phase < 800ms; phase += 100ms) {
    begin();
    lose_a_packet_of_every(1);
    trip->run(phase);
    trip->stop_relay(kFirst);
    trip->run(250ms);
    EXPECT_EQ(trip->run_counting_missed(300ms), 0) << "phase " << to_ms(phase);
  }
}

TEST_F(Seats, ACarThatNeverStaysAtARelayStillHasItsReportsAcknowledged) {
  begin();
  size_t acknowledged = 0;
  trip->after_delivery = [&](const Datagram& datagram) {
    if (!wire::carries_reply(datagram.kind()) || Street::car_at(datagram.to) != kNear) return;
    const auto message = wire::parse_down_message(wire::parse_cellular(datagram.bytes).value()).value();
    acknowledged += message.reply.saved_report ? 1 : 0;
  };
  for (int move = 1; move <= 10; ++move) {
    const auto next = static_cast<SiteId>(move % 2);
    trip->start_relay(next);
    trip->hand_off(kSender, next);
    trip->run(1s);
    if (move == 2) acknowledged = 0;
  }
  EXPECT_GE(acknowledged, 2);
}

TEST_F(Seats, ACellThatIsTooSlowForAnyRepairIsCalledSlow) {
  begin();
  trip->extra_delay = [](const Datagram& datagram) { return wire::is_uplink(datagram.kind()) ? 45ms : 0ms; };
  trip->run(4s);
  for (const CarId car : {kSender, kNear}) {
    EXPECT_EQ(trip->car(car).path_state(), kSlow);
    EXPECT_NEAR(to_ms(trip->car(car).last_round_trip().value().took), 61, 1);
  }
  trip->extra_delay = [](const Datagram&) { return 0ms; };
  trip->run(2s);
  for (const CarId car : {kSender, kNear}) EXPECT_EQ(trip->car(car).path_state(), kWorking);
}

TEST_F(Seats, AReceiverWhoseSenderHasRepairsOffSaysSoAndSendsNothing) {
  trip.emplace();
  trip->start_car(trip->car_identities.at(kSender), car::Policy{.repair = false});
  trip->run(3s);
  ASSERT_GT(trip->frames_shown(kNear), 50);
  EXPECT_EQ(trip->car(kNear).path_state(), kOff);
  EXPECT_EQ(trip->sent[Kind::kProbeUp], 0);
}

}  // namespace
}  // namespace sidelink::test

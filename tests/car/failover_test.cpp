// Finding a relay again, above all without the direct link, when credit can only come through one.
#include "car/path/thrift.h"
#include "support/trip_test.h"
#include "wire/knock.h"

namespace sidelink::test {
namespace {

struct Failover : TripTest {
  void black_out() {
    trip->drops = [](const Datagram& datagram) { return datagram.path == Datagram::Path::kDirect; };
  }

  // The receivers whose probes are answered over cellular in that time.
  std::set<CarId> answered_within(Duration span) {
    std::set<CarId> cars;
    trip->after_delivery = [&](const Datagram& datagram) {
      if (datagram.kind() != Kind::kNoticeDown) return;
      const wire::Carried carried = wire::parse_carried(wire::parse_cellular(datagram.bytes).value()).value();
      if (wire::parse_notice(carried.sealed).value().answer) cars.insert(Street::car_at(datagram.to));
    };
    trip->run(span);
    trip->after_delivery = [](const Datagram&) {};
    return cars;
  }
};

struct Knocking : testing::Test {
  std::vector<Datagram> knock(const Bytes& bytes) {
    return street.inject(
        {Datagram::Path::kToRelay, Street::address_of(kNear), Street::address_of(SiteId{0}), bytes});
  }

  Street street;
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

TEST_F(Failover, ReplayedJoinsCannotBorrowTheBudgetAway) {
  begin();
  // A car that hears no welcome makes a new join every second, and proves none.
  const CarId deaf{4};
  std::map<Bytes, Datagram> joins;
  trip->add_car(deaf, kSender, SiteId{0});
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kJoin) joins.emplace(datagram.bytes, datagram);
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

TEST_F(Failover, ASenderThatHandsOffAcrossAFreshCutComesBack) {
  begin();
  trip->hand_off(kFar, SiteId{0});
  trip->run(1s);
  trip->drops = [](const Datagram& datagram) {
    return datagram.path == Datagram::Path::kDirect || wire::is_backhaul(datagram.kind());
  };
  trip->hand_off(kSender, SiteId{1});
  trip->run(50ms);
  ASSERT_EQ(trip->car(kSender).relay(), SiteId{1});
  EXPECT_THAT(answered_within(600ms), ElementsAre(kNear, kFar));
  EXPECT_EQ(trip->car(kSender).relay(), SiteId{0});
}

TEST_F(Failover, ASenderChecksItsRelayAsSoonAsAReceiverDoubtsIt) {
  int prompted = 0;  // phases in which no heartbeat of its own came first
  for (Duration phase{}; phase < 800ms; phase += 50ms) {
    begin();
    trip->run(phase);
    trip->stop_relay(SiteId{0});
    Instant doubted = kNever;
    Instant checked = kNever;
    trip->after_delivery = [&](const Datagram& datagram) {
      if (datagram.kind() == Kind::kFeedback &&
          wire::parse_feedback(wire::parse_direct(datagram.bytes).value().body).value().searching)
        doubted = std::min(doubted, trip->now());
      if (datagram.kind() == Kind::kHeartbeat && Street::car_at(datagram.from) == kSender)
        checked = std::min(checked, trip->now());
    };
    trip->run(1s);
    ASSERT_NE(doubted, kNever);
    EXPECT_LE(to_ms(checked - doubted), to_ms(kCellularDelay + 1ms)) << "phase " << to_ms(phase);
    if (checked >= doubted) ++prompted;
  }
  EXPECT_GE(prompted, 4);
}

TEST(Thrift, AShortPurseKnocksOnceAnotherRelayHasAnswered) {
  const car::Thrift thrift(481, 86);
  const Instant now{1h};
  car::Credit credit;
  credit.renew(1000, now);
  EXPECT_FALSE(thrift.should_knock(credit, false, now));
  EXPECT_TRUE(thrift.should_knock(credit, true, now));
  credit.renew(3800, now);
  EXPECT_FALSE(thrift.should_knock(credit, true, now));
}

TEST_F(Knocking, GetsOneSmallerAnswer) {
  const wire::Knock sent{StreamId{7}, SiteId{0}, 9};
  const Bytes bytes = wire::write_knock(sent, street.city.trust);
  const std::vector<Datagram> answers = knock(bytes);
  ASSERT_EQ(answers.size(), 1);
  const Bytes& answer = answers.front().bytes;
  EXPECT_EQ(wire::parse_knock_answer(wire::parse_cellular(answer).value()), sent);
  EXPECT_LT(answer.size(), bytes.size());
  EXPECT_THAT(knock(bytes), IsEmpty()) << "a copy's answer would be billed, and nobody has paid for it";
}

TEST_F(Knocking, GetsNoAnswerIfDamagedMisdirectedOrForeign) {
  const Bytes genuine = wire::write_knock({StreamId{7}, SiteId{0}, 9}, street.city.trust);
  for (size_t place = 0; place < genuine.size(); ++place) {
    Bytes changed = genuine;
    changed[place] ^= 4;
    EXPECT_THAT(knock(changed), IsEmpty()) << "byte " << place;
    changed = genuine;
    changed.resize(place == 0 ? genuine.size() + 1 : place);
    EXPECT_THAT(knock(changed), IsEmpty()) << "size " << changed.size();
  }
  EXPECT_THAT(knock(wire::write_knock({StreamId{7}, SiteId{1}, 9}, street.city.trust)), IsEmpty());
  EXPECT_THAT(knock(wire::write_knock({StreamId{7}, SiteId{0}, 9}, wire::Fleet(street.entropy).trust())),
              IsEmpty());
  EXPECT_EQ(knock(genuine).size(), 1);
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

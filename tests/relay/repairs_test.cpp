// Real cars and relays together: each repair is sent once and in time, whatever befalls the relays.
#include "car/common/config.h"
#include "car/common/counter.h"
#include "relay/counter.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using relay::Counter;

constexpr SiteId kFirst{0};
constexpr SiteId kSecond{1};

struct Relays : TripTest {
  uint64_t count(SiteId site, Counter counter) { return trip->core(site).relay().counters()[counter]; }

  void run_until_sent(Kind kind) {
    const size_t before = trip->sent[kind];
    for (int step = 0; step < 400 && trip->sent[kind] == before; ++step) trip->run(250us);
    ASSERT_GT(trip->sent[kind], before);
  }

  // The far receiver asks 12 ms after the near one, so that its repair is a release.
  void delay_far_requests() {
    trip->extra_delay = [](const Datagram& datagram) {
      return datagram.kind() == Kind::kFeedback && Street::car_at(datagram.from) == kFar ? 12ms : 0ms;
    };
  }

  // Convoys of a sender and one receiver, with small frames. Returns the senders.
  std::vector<CarId> begin_with_convoys(size_t relays, uint32_t convoys, SiteId site) {
    Plan plan{.relays = relays};
    plan.camera.period = [] { return 50ms; };
    plan.camera.bytes = [](FrameNumber) { return 12'000; };
    plan.camera.floor_bytes_per_s = 0.9 * 20 * 12'000;
    trip.emplace(plan);
    std::vector<CarId> senders;
    for (uint32_t id = 10; id < 10 + 2 * convoys; id += 2) {
      trip->add_car(senders.emplace_back(CarId{id}), CarId{id}, site);
      trip->add_car(receiver_of(CarId{id}), CarId{id}, site);
    }
    trip->run(2s);
    return senders;
  }
  static CarId receiver_of(CarId sender) { return CarId{raw(sender) + 1}; }
};

// The sender has its receivers' tries, so it grants repairs, but its answers do not reach the relay.
TEST_F(Relays, AreGivenNoRepairForASeatBeforeItsGreeting) {
  begin({.relays = 1});
  trip->start_relay(kFirst);
  lose(trip->camera.next, 0, 0);  // so that the sender notices at once
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kAnswerUp && count(kFirst, Counter::kSeats) > 0) lose_a_packet_of_every(2);
    return datagram.kind() == Kind::kAnswerUp;
  };
  trip->run(1500ms);
  ASSERT_GT(count(kFirst, Counter::kSeats), 0);
  EXPECT_EQ(count(kFirst, Counter::kUploads), 0);
  for (const CarId car : {kNear, kFar}) EXPECT_EQ(trip->car(car).counters()[car::Counter::kUnauthentic], 0);

  trip->drops = [](const Datagram&) { return false; };
  const uint64_t before = count(kFirst, Counter::kRepairs);
  trip->run(2s);
  EXPECT_GT(count(kFirst, Counter::kRepairs), before);
}

struct MovingRelays : HandoffTest {};
INSTANTIATE_TEST_SUITE_P(, MovingRelays, HandoffTest::all(), HandoffTest::name);

TEST_P(MovingRelays, ARequestDeliveredAHundredTimesThroughTwoRelaysIsRepairedOnce) {
  Plan plan = Trip::plan();
  plan.policy->request_copy = false;
  begin(plan);
  trip->after_delivery = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kVideo) return;
    for (int copy = 0; copy < 100; ++copy) {
      Datagram again = datagram;
      if (wire::is_uplink(again.kind())) again.to = Street::address_of(SiteId(copy % 2));
      trip->inject(again);
    }
  };
  const FrameNumber frame = hand_off();
  lose(frame, 4, 5);
  trip->run(100ms);
  for (const CarId car : {kNear, kFar}) EXPECT_THAT(trip->packets_repaired(car, frame), ElementsAre(4, 5));
  EXPECT_EQ(trip->sent[Kind::kUpload], 2);
}

TEST_P(MovingRelays, ARepairThatIsLostIsNotSentAgain) {
  Plan plan = Trip::plan();
  plan.policy->direct_resend = true;  // which keeps the receivers asking
  begin(plan);
  const FrameNumber frame = hand_off();
  lose(frame, 4, 4);
  trip->drops = [](const Datagram& datagram) {
    return datagram.kind() == Kind::kRepair || datagram.kind() == Kind::kResend;
  };
  EXPECT_EQ(trip->run_counting_missed(200ms), 2);
  for (const CarId car : {kNear, kFar}) EXPECT_THAT(trip->packets_repaired(car, frame), ElementsAre(4));
}

TEST_F(Relays, ASecondReceiverIsServedFromTheCache) {
  begin();
  delay_far_requests();
  lose(trip->run_to_next_frame(), 4, 6);
  EXPECT_EQ(trip->run_counting_missed(200ms), 0);
  EXPECT_EQ(trip->sent[Kind::kUpload], 3);
  EXPECT_EQ(count(kFirst, Counter::kCacheHits), 3);
  EXPECT_EQ(trip->core(kFirst).relay().load(trip->now()).cache_bytes, 0);
}

TEST_F(Relays, AHandoffBetweenTwoRequestsForAPacketCostsNoFrame) {
  for (Duration before{}; before < 33ms; before += 3ms) {
    begin();
    delay_far_requests();
    lose_a_packet_of_every(1);
    trip->run_to_next_frame();
    trip->run(before);
    trip->hand_off(kSender, kSecond);
    EXPECT_EQ(trip->run_counting_missed(400ms), 0) << "phase " << to_ms(before);
    EXPECT_EQ(count(kSecond, Counter::kCacheMisses), 0) << "phase " << to_ms(before);
  }
}

TEST_F(Relays, TheOldRelayServesUntilEveryReceiverHasComeToTheNewOne) {
  trip.emplace();
  trip->stop_relay(kSecond);  // or they would have seats there already
  trip->run(4s);
  trip->start_relay(kSecond);
  lose_a_packet_of_every(1);
  trip->extra_delay = [](const Datagram& datagram) {
    return datagram.to == Street::address_of(kSecond) && Street::car_at(datagram.from) == kNear ? 200ms : 0ms;
  };
  trip->run_to_next_frame();
  trip->hand_off(kSender, kSecond);
  EXPECT_EQ(trip->run_counting_missed(150ms), 0);
  EXPECT_EQ(count(kSecond, Counter::kUploads), 0);
  EXPECT_EQ(trip->run_counting_missed(300ms), 0);
  EXPECT_GT(count(kSecond, Counter::kUploads), 0);
}

TEST_F(Relays, AHandoffCountsThoughAFailoverHasAlreadyLedThere) {
  trip.emplace();
  trip->run(2s);
  trip->stop_relay(kFirst);
  trip->run(3s);
  ASSERT_EQ(trip->car(kSender).counters()[car::Counter::kHandoffs], 0);
  trip->hand_off(kSender, kSecond);
  trip->run(3s);
  EXPECT_EQ(trip->car(kSender).counters()[car::Counter::kHandoffs], 1);
}

TEST_F(Relays, AFullCacheNeverServesTheWrongBytes) {
  Plan plan = Trip::plan();
  plan.cache_bytes_max = 2 * wire::kDatagramBytesMax;
  begin(plan);
  delay_far_requests();
  trip->loses = [](const wire::PacketHeader& header) { return header.frame % 10 < 2 && header.index < 4; };
  EXPECT_EQ(trip->run_counting_missed(1s, {kNear}), 0);
  EXPECT_GT(count(kFirst, Counter::kCacheFull), 0);
  EXPECT_GT(count(kFirst, Counter::kCacheHits), 0);
  EXPECT_EQ(trip->car(kFar).counters()[car::Counter::kUnauthentic], 0);
}

TEST_F(Relays, ARestartedRelayHonoursNoGrantOfItsLastRun) {
  begin();
  std::vector<Datagram> grants;
  trip->after_delivery = [&](const Datagram& datagram) {
    if (datagram.kind() == Kind::kUpload || datagram.kind() == Kind::kBackhaul) grants.push_back(datagram);
  };
  lose(trip->run_to_next_frame(), 4, 4);
  run_until_sent(Kind::kRepair);
  trip->run(2 * kBackhaulDelay);
  ASSERT_EQ(trip->repairs.size(), 2);
  const std::vector<Datagram> old = grants;
  for (const SiteId site : {kFirst, kSecond}) trip->start_relay(site);
  for (int round = 0; round < 200; ++round) {
    for (const Datagram& grant : old) trip->inject(grant);
    trip->run(10ms);
  }
  EXPECT_EQ(trip->repairs.size(), 2);
  EXPECT_EQ(count(kFirst, Counter::kUploads), 0);
  lose_a_packet_of_every(5);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
}

TEST_F(Relays, ASessionThatIsProvedAfterItsSuccessorDoesNotTakeTheProbes) {
  Plan plan = Trip::plan();
  plan.relays = 1;
  begin(plan);
  // The relay restarts, and all that the sender sends in its first new session is held until it has another.
  trip->start_relay(kFirst);
  const size_t before = trip->sent[Kind::kAttached];
  const auto sessions = [&] { return trip->sent[Kind::kAttached] - before; };
  std::vector<Datagram> held;
  trip->drops = [&](const Datagram& datagram) {
    if (sessions() != 1 || datagram.kind() != Kind::kHeartbeat) return false;
    held.push_back(datagram);
    return true;
  };
  while (sessions() < 2) trip->run(1ms);
  trip->run(100ms);
  ASSERT_FALSE(held.empty());
  for (const Datagram& datagram : held) trip->inject(datagram);
  trip->change_port(kSender);
  trip->run(1s);
  lose_a_packet_of_every(5);
  EXPECT_EQ(trip->run_counting_missed(25s), 0);
  EXPECT_EQ(sessions(), 2);
}

TEST_F(Relays, ARelayThatWakesAfterFiveSecondsServesNothingExpired) {
  const SiteId site = kFirst;
  begin();
  lose_a_packet_of_every(3);
  run_until_sent(Kind::kUpload);
  trip->machine(site).paused = true;
  trip->run(2s);
  EXPECT_EQ(trip->run_counting_missed(3s), 0) << "the other relay should have taken over";
  const uint64_t repairs = count(site, Counter::kRepairs);
  trip->machine(site).paused = false;
  trip->run(1ms);
  EXPECT_EQ(count(site, Counter::kRepairs), repairs);
  EXPECT_GT(count(site, Counter::kStale) + count(site, Counter::kRefusedLate), 0);
  EXPECT_EQ(trip->run_counting_missed(6s), 0);
  EXPECT_EQ(trip->car(kSender).relay(), kFirst);
  EXPECT_EQ(trip->car(kFar).relay(), kFirst);
}

TEST_F(Relays, RepairsResumeWithinASecondOfEveryRelayWaking) {
  begin();
  lose_a_packet_of_every(3);
  for (const SiteId site : {kFirst, kSecond}) trip->machine(site).paused = true;
  trip->run(5s);
  for (const SiteId site : {kFirst, kSecond}) trip->machine(site).paused = false;
  trip->run(1s);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
  for (const CarId car : {kSender, kNear, kFar})
    EXPECT_NEAR(to_ms(trip->car(car).last_round_trip()->took), to_ms(2 * kCellularDelay), 0.5);
}

TEST_F(Relays, APauseLongerThanHalfTheRangeOfAStampRevivesNoRepair) {
  begin();
  lose(trip->run_to_next_frame(), 4, 4);
  run_until_sent(Kind::kUpload);
  trip->machine(kFirst).paused = true;
  trip->run(100ms);
  trip->machine(kFirst) = {.clock_offset = 40min};
  trip->run(1ms);
  EXPECT_EQ(count(kFirst, Counter::kRepairs), 0);
  EXPECT_GE(count(kFirst, Counter::kStale), 1);
}

TEST_F(Relays, ADeadRelaysConvoysSpreadOverItsNeighboursAndReturn) {
  const SiteId middle{4};
  const std::vector<CarId> senders = begin_with_convoys(9, 24, middle);
  trip->stop_relay(middle);
  trip->run(2s);
  std::map<SiteId, int> guests;
  std::vector<CarId> receivers;
  for (const CarId sender : senders) {
    ++guests[trip->car(sender).relay().value()];
    EXPECT_EQ(trip->car(receivers.emplace_back(receiver_of(sender))).relay(), trip->car(sender).relay());
  }
  EXPECT_FALSE(guests.contains(middle));
  EXPECT_GE(guests.size(), 6);
  for (const auto& [site, convoys] : guests) EXPECT_LE(convoys, 8) << raw(site);
  lose_a_packet_of_every(10);
  EXPECT_EQ(trip->run_counting_missed(1s, receivers), 0);

  trip->start_relay(middle);
  trip->run(3s);
  for (const CarId sender : senders) {
    EXPECT_EQ(trip->car(sender).relay(), middle);
    EXPECT_EQ(trip->car(receiver_of(sender)).relay(), middle);
  }
  EXPECT_EQ(trip->run_counting_missed(1s, receivers), 0);
}

TEST_F(Relays, StreamsThatOneShedsHaveRepairsThroughAnotherWithinTwoSecondsAndTheRestStay) {
  const std::vector<CarId> senders = begin_with_convoys(2, 24, kFirst);
  std::vector<CarId> receivers(senders.size());
  std::ranges::transform(senders, receivers.begin(), receiver_of);
  lose_a_packet_of_every(10);
  relay::Relay& full = trip->core(kFirst).relay();
  while (full.load(trip->now()).open_share > 0.5) {
    full.note_turn({.work = 10ms, .lag = 10ms}, trip->now());
    trip->run(10ms);
  }
  const auto stay_full = [&](Duration span) {
    size_t missed = 0;
    for (const Instant until = trip->now() + span; trip->now() < until;) {
      full.note_turn({.work = 1s}, trip->now());
      missed += trip->run_counting_missed(500ms, receivers);
    }
    return missed;
  };
  stay_full(1500ms);
  EXPECT_EQ(stay_full(2s), 0);
  const auto stayed =
      std::ranges::count(senders, kFirst, [&](CarId each) { return trip->car(each).relay(); });
  EXPECT_THAT(stayed, testing::AllOf(testing::Ge(4), testing::Le(20)));
}

TEST_F(Relays, ThreeHundredCarsAreAllServedInOneMoment) {
  std::vector<CarId> receivers = begin_with_convoys(2, 150, kFirst);
  std::ranges::transform(receivers, receivers.begin(), receiver_of);
  lose(trip->run_to_next_frame(), 4, 5);
  EXPECT_EQ(trip->run_counting_missed(50ms, receivers), 0);
  EXPECT_EQ(count(kFirst, Counter::kUploads), 2 * 151);
}

TEST_F(Relays, ADrainingRelayEmptiesWithoutCostingAFrame) {
  begin();
  lose_a_packet_of_every(3);
  trip->core(kFirst).relay().drain(trip->now());
  EXPECT_FALSE(trip->core(kFirst).relay().drained(trip->now()));
  EXPECT_EQ(trip->run_counting_missed(3s), 0);
  EXPECT_EQ(trip->car(kSender).relay(), kSecond);
  EXPECT_EQ(trip->car(kNear).relay(), kSecond);
}

}  // namespace
}  // namespace sidelink::test

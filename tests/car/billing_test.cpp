// Cars and relays together: the cap when answers come late, what headers cost, and counts that one end
// forgets.
#include "car/common/config.h"
#include "car/common/counter.h"
#include "car/sending/budget.h"
#include "relay/counter.h"
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using Path = Datagram::Path;

Plan stream_of(double mbps, size_t relays) {
  Plan plan = Trip::plan();
  plan.step = 1ms;
  plan.relays = relays;
  plan.policy->adaptive = false;
  const double bytes_per_s = mbps * 1e6 / 8;
  plan.camera.bytes = [=](FrameNumber) { return static_cast<size_t>(bytes_per_s * 0.033); };
  plan.camera.floor_bytes_per_s = 0.9 * bytes_per_s;
  plan.camera.fixed_bytes_per_s = bytes_per_s;
  return plan;
}

bool is_uplink_of(CarId car, const Datagram& datagram) {
  return wire::is_uplink(datagram.kind()) && Street::car_at(datagram.from) == car;
}

// Rounds alternate between two relays, and every other one has a report. A request can shift that rhythm.
struct ARequestAfter : TripTest, testing::WithParamInterface<int> {};

TEST_P(ARequestAfter, LeavesFramesCountedAtTheSiteWhereTheCarIs) {
  begin(stream_of(4, 2));
  trip->hand_off(kFar, SiteId{0});
  trip->run(3s + GetParam() * 1ms);
  lose(trip->run_to_next_frame(), 0, 0);
  trip->run(4s);
  const auto shown_at = [&](uint16_t site) {
    return trip->core(SiteId{site}).relay().counters()[relay::Counter::kFramesShown];
  };
  const uint64_t here = shown_at(0);
  const uint64_t elsewhere = shown_at(1);
  trip->run(10s);
  EXPECT_NEAR(shown_at(0) - here, 606, 90);
  EXPECT_EQ(shown_at(1), elsewhere);
}

INSTANTIATE_TEST_SUITE_P(Ms, ARequestAfter, testing::Range(0, 1500, 250));

struct Outage {
  double mbps;
  Duration length;
  std::vector<CarId> cars;
};
struct HeldUplinks : TripTest, testing::WithParamInterface<Outage> {};

TEST_P(HeldUplinks, AreAnsweredUnderTheCapAndRepairsResume) {
  begin(stream_of(GetParam().mbps, 9));
  lose_a_packet_of_every(1);
  const Instant healed = trip->now() + GetParam().length;
  trip->extra_delay = [&](const Datagram& datagram) {
    const bool held =
        std::ranges::any_of(GetParam().cars, [&](CarId car) { return is_uplink_of(car, datagram); });
    return held ? std::max(healed - trip->now(), 0us) : 0us;
  };
  trip->run(GetParam().length + 2s);
  EXPECT_EQ(trip->car(kSender).path_state(), car::PathState::kWorking);
  trip->run(11s);
  EXPECT_GT(trip->repairs.back().at, healed);
}
INSTANTIATE_TEST_SUITE_P(, HeldUplinks,
                         testing::Values(Outage{1, 20s, {kSender}}, Outage{0.5, 60s, {kSender}},
                                         Outage{1, 40s, {kSender, kNear, kFar}}),
                         [](const auto& each) { return std::to_string(each.index); });

// The parameter is how many times faster than they were sent the held uplinks come out. Below zero, the
// newest come first.
struct ReleasedUplinks : TripTest, testing::WithParamInterface<int> {};

TEST_P(ReleasedUplinks, AreAnsweredUnderTheCapInAnyOrderAndAtAnyPace) {
  Plan plan = stream_of(0.5, 9);
  plan.camera.floor_bytes_per_s = 25'000;
  begin(plan);
  lose_a_packet_of_every(1);
  const Instant held = trip->now();
  const Instant released = held + 22s;
  std::map<int64_t, int> answers;  // in each second
  trip->extra_delay = [&](const Datagram& datagram) {
    if (datagram.kind() == wire::Kind::kAttached) ++answers[(trip->now() - held) / 1s];
    const Instant out = released + (trip->now() - (GetParam() > 0 ? held : released)) / GetParam();
    return is_uplink_of(kSender, datagram) ? std::max(out - trip->now(), 0us) : 0us;
  };
  trip->run(24s + (GetParam() > 0 ? 22000ms / (GetParam() - 1) : 0s));
  EXPECT_EQ(trip->car(kSender).path_state(), car::PathState::kWorking);
  const Instant healed = trip->now();
  trip->run(11s);
  // What a car can send in a second, and four more from each relay.
  for (const auto& [second, count] : answers) EXPECT_LE(count, 19 + 4 * 9) << second;
  EXPECT_GT(trip->repairs.back().at, healed);
}
INSTANTIATE_TEST_SUITE_P(, ReleasedUplinks, testing::Values(-1000, -2, 2, 3, 8),
                         [](const auto& each) { return std::to_string(each.index); });

TEST(Budget, KeepsAnAnswerInEveryWindowUntilSomethingLaterIsAnswered) {
  car::Budget budget(0.08, 100'000);
  car::Budget untouched = budget;
  Instant now{};
  const auto stream_for = [&](Duration span) {
    for (const Instant end = now + span; now < end; now += 40ms)
      for (car::Budget* each : {&budget, &untouched}) each->on_frame(now, 4000, now);
  };
  stream_for(20s);
  const Instant asked = now;
  ASSERT_TRUE(budget.try_spend(100, 900, now));
  stream_for(30s);
  EXPECT_EQ(untouched.available(now) - budget.available(now), 900);
  budget.note_answered(asked);
  stream_for(11s);
  EXPECT_EQ(untouched.available(now), budget.available(now));
}

// Repairs take what they may for 3 s. The radio then drops 85% of the video, and nothing more is spent.
TEST(KnownBugOfBudgets, AWindowStaysUnderTheCapThoughItsRadioSlowsAfterABurst) {
  constexpr int64_t kFrameBytes = 20'000;
  car::Budget budget(0.08, 450'000);
  int64_t aired = 0;
  int64_t spent = 0;
  for (Instant now{}; now < Instant{22s}; now += 40ms) {
    budget.on_frame(now, kFrameBytes, now);
    if (now < Instant{12s}) continue;
    const bool slow = now >= Instant{15s};
    const int64_t dropped = slow ? kFrameBytes * 85 / 100 : 0;
    if (slow) budget.take_back(dropped);
    aired += kFrameBytes - dropped;
    const int64_t repairs = slow ? 0 : std::clamp<int64_t>(budget.available_for_repairs(now), 0, 4000);
    budget.spend(repairs);
    spent += repairs;
  }
  known_bug([&] { EXPECT_LT(spent, aired * 8 / 100); });
}

// Attaches that are held look like lost ones, and room that was kept for all those would leave none to
// attach.
TEST(Budget, EarnsNothingFromVideoThatNeverLeftTheCar) {
  car::Budget budget(0.08, 90'000);
  Instant now{};
  int64_t spent = 0;
  for (int frame = 0; frame < 750; ++frame, now += 40ms) {
    budget.on_frame(now, 4000, now);
    budget.take_back(3000);
    const int64_t room = std::max<int64_t>(budget.available(now), 0);
    budget.spend(room);
    spent += frame >= 500 ? room : 0;
  }
  EXPECT_TRUE(budget.below_floor());
  EXPECT_LT(spent, 0.08 * 250 * 1000);
}

TEST(Budget, HasNothingToLendWithoutAFloor) { EXPECT_EQ(car::Budget(0.08, 0).lendable(), 0); }

TEST(Credit, IsNotReportedSpentWhileItsAnswerMayYetCome) {
  car::Credit credit;
  const Instant now{};
  credit.renew(2000, now);
  ASSERT_TRUE(credit.try_spend(80, 100, now));
  EXPECT_EQ(std::pair(credit.available(now), credit.spent()), std::pair(1820L, 80L));
  credit.note_answered(now);
  EXPECT_EQ(std::pair(credit.available(now), credit.spent()), std::pair(1820L, 180L));
}

using Billing = TripTest;

TEST_F(Billing, APeersLongHeadersAreForgottenWithItsStream) {
  trip.emplace(stream_of(0.55, 2));
  trip->start_car(trip->car_identities.at(kNear), car::Policy{.overhead_bytes = 48});
  trip->run(2s);
  ASSERT_EQ(trip->car(kSender).path_state(), car::PathState::kThin);
  trip->car(kNear).unwatch(kSender, trip->clock(trip->machine(kNear)));
  trip->camera.on = false;
  trip->run(1s);
  trip->camera.on = true;
  trip->run(3s);
  EXPECT_EQ(trip->car(kSender).path_state(), car::PathState::kWorking);
}

TEST_F(Billing, AStreamHasRepairsOnceTheViewerWhoseHeadersMadeItThinHasLeft) {
  trip.emplace(stream_of(0.55, 2));
  trip->start_car(trip->car_identities.at(kNear), car::Policy{.overhead_bytes = 48});
  trip->run(2s);
  ASSERT_EQ(trip->car(kFar).path_state(), car::PathState::kThin);
  trip->car(kNear).unwatch(kSender, trip->clock(trip->machine(kNear)));
  trip->run(2s);
  EXPECT_EQ(trip->car(kFar).path_state(), car::PathState::kWorking);
  lose_a_packet_of_every(60);
  EXPECT_EQ(trip->run_counting_missed(6s, {kFar}), 0);
}

TEST_F(Billing, FragmentsAreUnderTheCapAndRaiseNoLeastRate) {
  for (const double mbps : {0.55, 12.0}) {
    trip.emplace(stream_of(mbps, 2));
    Bearers narrow;
    for (const SiteId site : {SiteId{0}, SiteId{1}, SiteId{2}})
      narrow.narrow_paths[Street::address_of(site).ip] = {300, 300};
    for (const CarId car : {kSender, kNear, kFar}) trip->car(car).set_bearers(narrow);
    trip->tariff.mtu = 300;
    trip->loses = [](const wire::PacketHeader& header) { return header.index < 2; };
    trip->run(25s);
    EXPECT_EQ(trip->car(kSender).path_state(), car::PathState::kWorking) << mbps;
    EXPECT_THAT(trip->violations(), IsEmpty()) << mbps;
  }
}

TEST_F(Billing, LostDownlinksAreBilledWithTheHeadersThatOnlyTheirCarKnows) {
  trip.emplace(stream_of(4, 1));
  const Tariff translated{kIpv6HeaderBytes};
  trip->car(kNear).set_bearers({.ipv4 = {.translated = true}});
  uint64_t billed = 0;
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.path != Path::kToCar || Street::car_at(datagram.to) != kNear) return false;
    billed += translated.billed(datagram.bytes.size());
    return datagram.kind() == Kind::kRepair && trip->sent[Kind::kRepair] % 3 == 0;
  };
  lose_a_packet_of_every(4);
  trip->run(5s);
  trip->camera.on = false;
  trip->run(4s);
  EXPECT_EQ((trip->outcome().ledger[{kNear, SiteId{0}, Side::kRelay}].second), billed);
}

TEST_F(Billing, ANewSeatAtARelayThatTheCarKnowsIsToldItsHeadersAgain) {
  trip.emplace(stream_of(4, 1));
  trip->car(kNear).set_bearers({.ipv4 = {.translated = true}});
  trip->run(3s);
  trip->start_relay(SiteId{0});
  trip->run(4s);
  const auto billed = [&] { return trip->outcome().ledger[{kNear, SiteId{0}, Side::kRelay}].second; };
  trip->machine(kNear).paused = trip->machine(kSender).paused = true;
  trip->run(500ms);
  const uint64_t before = billed();
  trip->machine(kNear).paused = trip->machine(kSender).paused = false;
  uint64_t sent = 0;
  trip->drops = [&](const Datagram& datagram) {
    if (datagram.path != Path::kToCar || Street::car_at(datagram.to) != kNear) return false;
    sent += datagram.bytes.size() + kIpv6HeaderBytes;
    return datagram.kind() == Kind::kRepair && trip->sent[Kind::kRepair] % 3 == 0;
  };
  lose_a_packet_of_every(4);
  trip->run(5s);
  trip->camera.on = false;
  trip->run(4s);
  EXPECT_EQ(billed() - before, sent);
}

TEST_F(Billing, AnAttachTellsARestartedRelayOfTheUplinksThatItHadNoKeysFor) {
  trip.emplace(stream_of(4, 1));
  uint64_t delivered = 0;
  uint64_t by_last_attach = 0;
  bool deaf = false;
  trip->drops = [&](const Datagram& datagram) {
    if (is_uplink_of(kSender, datagram)) delivered += datagram.bytes.size() + kIpv4HeaderBytes;
    if (datagram.kind() == Kind::kAttach) by_last_attach = delivered;
    return deaf && datagram.path == Path::kToCar;
  };
  lose_a_packet_of_every(1);
  trip->run(4s);
  deaf = true;
  trip->start_relay(SiteId{0});
  trip->run(2s);
  trip->machine(kSender).paused = true;
  trip->run(2s);
  EXPECT_EQ((trip->outcome().ledger[{kSender, SiteId{0}, Side::kCarriedOn}].first), by_last_attach);
}

TEST_F(Billing, AReceiverReportsItsSearchForASenderThatWasSwitchedOff) {
  for (const size_t relays : {2, 3, 9}) {
    trip.emplace(stream_of(4, relays));
    uint64_t sent = 0;
    trip->drops = [&](const Datagram& datagram) {
      if (is_uplink_of(kNear, datagram)) sent += datagram.bytes.size() + kIpv4HeaderBytes;
      return false;
    };
    trip->run(5s);
    trip->camera.on = false;
    trip->machine(kSender).paused = true;
    trip->run(16s);
    auto ledger = trip->outcome().ledger;
    uint64_t billed = 0;
    for (const wire::Site& site : trip->city.sites)
      billed +=
          std::max(ledger[{kNear, site.id, Side::kCar}].first, ledger[{kNear, site.id, Side::kRelay}].first);
    EXPECT_EQ(billed, sent) << relays << " relays";
  }
}

TEST_F(Billing, AReceiverReportsItsTriesAtOtherRelaysWhileItSearches) {
  trip.emplace(stream_of(4, 3));
  uint64_t elsewhere = 0;
  trip->run(5s);
  trip->drops = [&](const Datagram& datagram) {
    if (is_uplink_of(kNear, datagram) && datagram.to != trip->city.sites[0].address)
      elsewhere += datagram.bytes.size() + kIpv4HeaderBytes;
    return false;
  };
  trip->machine(kSender).paused = true;
  trip->run(1500ms);
  const uint64_t early = elsewhere;
  ASSERT_GT(early, 0);
  trip->run(2500ms);
  auto ledger = trip->outcome().ledger;
  EXPECT_GE((ledger[{kNear, SiteId{1}, Side::kCar}].first + ledger[{kNear, SiteId{2}, Side::kCar}].first),
            early);
}

// The sender's relay stops hearing it, so only the sender has the count of what it then sends there.
struct BillingAtADeadRelay : TripTest {
  void SetUp() override {
    trip.emplace(stream_of(4, 2));
    trip->drops = [&](const Datagram& datagram) {
      if (!is_uplink_of(kSender, datagram)) return false;
      if (datagram.to != trip->city.sites[0].address) {
        if (trip->now() > ignored_at) sent_elsewhere.emplace(datagram.kind(), sent_there);
        return false;
      }
      sent_there += datagram.bytes.size() + kIpv4HeaderBytes;
      if (dead) ignored_at = std::min(ignored_at, trip->now());
      return dead;
    };
    trip->run(4s);
    dead = true;
  }

  // Gives what had been sent to the dead relay by then.
  uint64_t run_until_another_relay_is_sent(Kind kind) {
    for (const Instant end = trip->now() + 2s; !sent_elsewhere.contains(kind) && trip->now() < end;)
      trip->run(1ms);
    return sent_elsewhere.at(kind);
  }

  uint64_t reported() { return trip->outcome().ledger[{kSender, SiteId{0}, Side::kCar}].first; }

  bool dead = false;
  Instant ignored_at = kNever;  // the first time
  uint64_t sent_there = 0;
  std::map<Kind, uint64_t> sent_elsewhere;
};

TEST_F(BillingAtADeadRelay, TheFirstCallToTheNextRelayTellsOfIt) {
  const uint64_t sent = run_until_another_relay_is_sent(Kind::kHeartbeat);
  trip->machine(kSender).paused = true;
  trip->run(2s);
  EXPECT_EQ(reported(), sent);
}

TEST_F(BillingAtADeadRelay, ALastReportIsRepeatedToTheRelayThatHasAnsweredSince) {
  run_until_another_relay_is_sent(Kind::kHeartbeat);
  trip->camera.on = false;
  trip->car(kSender).stop_streaming(trip->now());
  trip->run(4s);
  EXPECT_EQ(reported(), sent_there);
}

TEST_F(BillingAtADeadRelay, ALastReportIsRepeatedToTheOtherRelay) {
  dead = false;
  for (const uint64_t before = sent_there; sent_there == before;) trip->run(1ms);
  trip->run(100ms);  // so its last round was at the relay that now dies
  dead = true;
  const uint64_t sent = sent_there;
  trip->camera.on = false;
  trip->car(kSender).stop_streaming(trip->now());
  trip->run(4s);
  EXPECT_GT(sent_there, sent);
  EXPECT_EQ(reported(), sent_there);
}

TEST_F(Billing, NoRepairOvertakesAGreetingThatIsHeldUp) {
  trip.emplace(stream_of(4, 1));
  size_t overtakers = 0;
  uint64_t billed = 0;
  const auto to_near = [](const Datagram& each) {
    return each.path == Path::kToCar && Street::car_at(each.to) == kNear;
  };
  const Instant restart = trip->now() + 4s;
  const Instant greeted = restart + 1500ms;
  trip->extra_delay = [&](const Datagram& datagram) {
    if (is_uplink_of(kNear, datagram) || to_near(datagram))
      billed += datagram.bytes.size() + kIpv4HeaderBytes;
    if (!to_near(datagram) || trip->now() < restart || trip->now() >= greeted) return 0us;
    lose_a_packet_of_every(2);  // only once the greeting is on its way, or repairs would have stopped by then
    if (datagram.kind() != Kind::kRepair) return greeted - trip->now();
    ++overtakers;
    return 0us;
  };
  trip->run(4s);
  trip->start_relay(SiteId{0});
  lose(trip->camera.next, 0, 0);  // so that the sender notices before the receiver gives its path up
  trip->run(3s);
  trip->camera.on = false;
  trip->run(4s);
  EXPECT_EQ(overtakers, 0);
  EXPECT_EQ(trip->car(kNear).counters()[car::Counter::kCellularBytes], billed);
}

// A window that begins just before a repair has only the video that follows. See
// journal/bugs/J35-dark-source.md.
TEST(KnownBug, ASourceThatGoesDarkAfterRepairsBreaksTheCap) {
  Trip trip(stream_of(4, 2));
  trip.loses = [](const wire::PacketHeader& header) { return header.index == 0; };
  trip.run(12s);
  ASSERT_THAT(trip.violations(), IsEmpty());
  trip.camera.bytes = [](FrameNumber) { return 400; };
  trip.run(11s);
  known_bug([&] { EXPECT_THAT(trip.violations(), IsEmpty()); });
}

TEST(Tariff, CountsEachFragmentAsIpv4CutsThem) {
  for (size_t mtu = kMtuMin; mtu < 1300; mtu += 7) {
    for (size_t payload = 0; payload <= wire::kDatagramBytesMax; ++payload) {
      size_t bytes = 0;
      size_t left = payload + 8;
      for (const size_t most = (mtu - 20) & ~size_t{7}; left + 20 > mtu; left -= most) bytes += 20 + most;
      ASSERT_EQ(Tariff::of(false, kIpv4HeaderBytes, mtu).billed(payload), bytes + 20 + left)
          << mtu << " " << payload;
    }
  }
}

}  // namespace
}  // namespace sidelink::test

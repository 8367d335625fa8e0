// What a car keeps in case the ledger or another car forgets it.
#include "car/usage/spare_copies.h"

#include "car/common/config.h"
#include "car/usage/usage_log.h"
#include "relay/counter.h"
#include "support/known_bug.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using car::SpareCopies;

std::vector<LedgerEntry> due(const SpareCopies& spares, WallTime time) {
  std::vector<wire::ReportEntry> entries;
  spares.add_due(entries, SIZE_MAX, time);
  std::vector<LedgerEntry> named(entries.size());
  std::ranges::transform(entries, named.begin(), [](const auto& each) { return each.of(kSender, {}); });
  return named;
}

LedgerEntry total(uint64_t stream, uint64_t up) {
  return {{kSender, StreamId{stream}, {}, Side::kCar, WriterId{4}}, up};
}

TEST(SpareCopies, EachFinalTotalIsToldOnceMoreAndNoSoonerThanADayLaterAcrossRestarts) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SeededEntropy dice(seed);
    SpareCopies spares(kSender, {});
    Bytes disk;
    std::map<EntryKey, std::pair<uint64_t, WallTime>> owed;
    WallTime time = kStart;
    for (uint64_t step = 1; step <= 400; ++step, time += std::chrono::hours(dice.next() % 3)) {
      if (const LedgerEntry grown = total(dice.next() % 40, step); step < 300) {
        spares.note_acknowledged(grown, time);
        owed[grown.key] = {step, time};
      }
      for (const LedgerEntry& entry : due(spares, time)) {
        ASSERT_EQ(entry.up, owed.at(entry.key).first);
        ASSERT_GE(time - owed.at(entry.key).second, 24h);
        if (dice.next() % 2 == 0) continue;  // that report is lost
        spares.note_acknowledged(entry, time);
        owed.erase(entry.key);
      }
      if (dice.next() % 10 != 0) continue;
      disk = spares.to_store(true, {}).value_or(disk);
      spares = SpareCopies(kSender, {});
      spares.restore(disk);
    }
    EXPECT_TRUE(owed.empty()) << "seed " << seed;
  }
}

TEST(SpareCopies, AreBoundedAndNeverPassToAnotherCarOrFleet) {
  SpareCopies spares(kSender, {});
  for (uint64_t stream = 0; stream < car::kTotalsKeptMax + 10; ++stream)
    spares.note_acknowledged(total(stream, 1), kStart + std::chrono::seconds(stream));
  const std::vector<LedgerEntry> kept = due(spares, kStart + 48h);
  ASSERT_EQ(kept.size(), car::kTotalsKeptMax);
  EXPECT_EQ(kept.front(), total(10, 1));
  const Bytes stored = spares.to_store(true, {}).value();
  for (SpareCopies other : {SpareCopies(kNear, {}), SpareCopies(kSender, {1})}) {
    other.restore(stored);
    EXPECT_THAT(due(other, kStart + 48h), IsEmpty());
  }
}

struct Spares : TripTest {
  static Plan plan() {
    Plan plan = Trip::plan();
    plan.step = 1ms;
    return plan;
  }

  static constexpr CarId kGone{9};
  wire::Deposit left{kGone, WriterId{5}, 1, {{make_stream_id(day_of(kStart), 7 << 16), SiteId{1}, {}, 900}}};

  // Of a deposit by that car, which a viewer has kept since an earlier drive.
  uint64_t billed_of_deposit(const wire::Identity& gone) {
    SpareCopies disk(kNear, trip->city.trust.root().key);
    disk.keep(left, wire::sign_deposit(left, gone), {});
    trip->car(kNear).restore_spares(disk.to_store(true, {}).value());
    trip->run(6s);
    return trip->outcome().ledger[{kGone, SiteId{1}, Side::kCar}].first;
  }
};

TEST_F(Spares, ACarStoresThemUnderItsOwnFleetsKey) {
  begin(plan());
  trip->run(10s);
  SpareCopies read(kSender, trip->city.trust.root().key);
  read.restore(trip->car(kSender).spares_to_store(true, {}).value());
  EXPECT_FALSE(due(read, kStart + 48h).empty());
}

TEST_F(Spares, NoneIsDepositedWhileRelaysWorkOrHandedInAfterAnOutageThatEveryCarOutlives) {
  begin(plan());
  size_t handed_in = 0;
  bool outage = false;
  trip->drops = [&](const Datagram& datagram) {
    if (wire::carries_heartbeat(datagram.kind()))
      handed_in += wire::parse_up_message(*wire::parse_cellular(datagram.bytes))->heartbeat.deposit.size();
    return outage && wire::is_uplink(datagram.kind());
  };
  trip->run(10s);
  EXPECT_EQ(trip->sent[Kind::kDeposit], 0);
  outage = true;
  trip->run(3s);
  outage = false;
  trip->run(5s);
  const size_t deposits = trip->sent[Kind::kDeposit];
  EXPECT_GT(deposits, 0);
  trip->run(5s);
  EXPECT_EQ(trip->sent[Kind::kDeposit], deposits);
  EXPECT_EQ(handed_in, 0);
}

TEST_F(Spares, ACarDepositsMoreOftenOnlyInABurst) {
  begin(plan());
  std::map<CarId, std::set<uint32_t>> made;
  SeededEntropy dice(1);
  bool burst = false;
  trip->drops = [&](const Datagram& datagram) {
    if (!wire::is_direct(datagram.kind())) return wire::is_uplink(datagram.kind());
    if (const auto deposit =
            wire::check_deposit(wire::parse_direct(datagram.bytes)->body, trip->city.trust, kStart))
      made[deposit->car].insert(deposit->number);
    return burst && dice.next() % 7 != 0;
  };
  for (const bool bad : {false, true, false}) {
    burst = bad;
    trip->run(2s);
    made.clear();
    trip->run(2s);
    for (const CarId car : {kSender, kNear, kFar}) {
      EXPECT_GE(made[car].size(), bad ? 60 : 4);
      EXPECT_LE(made[car].size(), bad ? 80 : 5);
    }
  }
}

// Entries of another day and run are long, so fourteen cost more than is kept for a last report.
TEST_F(Spares, LegsThatALastReportCannotPayForAreLeftWithAnotherCar) {
  for (const uint16_t legs : {0, 14}) {
    begin(plan());
    car::Car& sender = trip->car(kSender);
    const StreamId stream = sender.own_stream().value();
    std::set<SiteId> reported, deposited;
    trip->drops = [&](const Datagram& datagram) {
      if (datagram.kind() == Kind::kDeposit) {
        const auto deposit =
            wire::check_deposit(wire::parse_direct(datagram.bytes)->body, trip->city.trust, kStart);
        deposited.clear();
        for (const wire::ReportEntry& entry : deposit.value().entries) deposited.insert(entry.site);
      } else if (wire::carries_heartbeat(datagram.kind())) {
        const auto report = wire::parse_up_message(*wire::parse_cellular(datagram.bytes))->heartbeat.report;
        for (const wire::ReportEntry& entry : report.value_or(wire::UsageReport()).entries)
          reported.insert(entry.site);
      }
      return false;
    };
    trip->camera.on = false;
    sender.stop_streaming(trip->now());
    for (uint16_t site = 10; site < 10 + legs; ++site)
      sender.restore({{{kSender, on_day(stream, day_of(kStart - 24h)), SiteId{site}, Side::kCar, WriterId{4}},
                       230,
                       200,
                       {.due = 90000, .shown = 80000, .rescued = 20000, .stream_bytes = 9000000}}},
                     {});
    trip->run(4s);
    for (uint16_t site = 10; site < 10 + legs; ++site)
      EXPECT_NE(reported.contains(SiteId{site}), deposited.contains(SiteId{site})) << site;
    EXPECT_EQ(deposited.empty(), legs == 0);
  }
}

TEST_F(Spares, ADepositIsBilledThoughItsCredentialHasExpiredSince) {
  for (const bool repair : {true, false}) {
    trip.emplace(plan());
    trip->start_car(trip->car_identities.at(kSender), car::Policy{.repair = repair});
    EXPECT_EQ(billed_of_deposit(trip->fleet.issue(wire::Role::kCar, raw(kGone), trip->entropy, kStart - 48h)),
              900);
    SpareCopies disk(kNear, trip->city.trust.root().key);
    disk.restore(trip->car(kNear).spares_to_store(true, {}).value());
    EXPECT_THAT(disk.orphan(trip->now()), IsEmpty()) << "its keeper has let go of it";
  }
}

TEST_F(Spares, AViewerOfASlowStreamHandsADepositInToo) {
  Plan slow = plan();
  slow.camera.bytes = [](FrameNumber) { return 2100; };
  slow.camera.fixed_bytes_per_s = 2100 / 0.033;
  slow.camera.floor_bytes_per_s = 0.4 * slow.camera.fixed_bytes_per_s;
  trip.emplace(slow);
  trip->add_car(CarId{4}, kSender, SiteId{0});
  trip->run(4s);
  for (uint16_t site = 10; site < 16; ++site)
    left.entries.push_back({left.entries[0].stream, SiteId{site}, {}, 900});
  EXPECT_EQ(billed_of_deposit(trip->fleet.issue(wire::Role::kCar, raw(kGone), trip->entropy)), 900);
  EXPECT_EQ(trip->car(kNear).path_state(), car::PathState::kWorking);
}

TEST_F(Spares, ADepositThatTheThiefOfARevokedKeyHasSignedIsNotBilled) {
  begin(plan());
  const wire::Identity gone = trip->fleet.issue(wire::Role::kCar, raw(kGone), trip->entropy);
  trip->fleet.revoke(wire::Role::kCar, raw(kGone));
  trip->publish();
  EXPECT_EQ(billed_of_deposit(gone), 0);
  const auto refused_at = [&](SiteId site) {
    return trip->core(site).relay().counters()[relay::Counter::kUnauthentic];
  };
  EXPECT_EQ(refused_at(SiteId{0}) + refused_at(SiteId{1}), 1);
}

using KnownBugOfRevokedDeposits = Spares;

// Its own car signed the very bytes that the thief above does.
TEST_F(KnownBugOfRevokedDeposits, OneWhoseKeyHasBeenRevokedSinceIsNotBilled) {
  begin(plan());
  const wire::Identity gone = trip->fleet.issue(wire::Role::kCar, raw(kGone), trip->entropy);
  trip->fleet.revoke(wire::Role::kCar, raw(kGone));
  trip->publish();
  const auto billed = billed_of_deposit(gone);
  known_bug([&] { EXPECT_EQ(billed, left.entries[0].up); });
}

TEST_F(Spares, ADepositIsKeptAndSeldomOfferedWhileRelaysAcknowledgeOnlyItsReport) {
  trip.emplace();
  car::Context context{.config = {.identity = trip->car_identities.at(kNear)},
                       .entropy = trip->entropy,
                       .wall = kStart,
                       .bearers = Bearers()};
  car::UsageLog usage(context);
  Instant now = trip->now();
  usage.spares().keep(left, Bytes{1, 2, 3}, now);
  const auto offers_in_an_hour = [&](bool saved) {
    int offers = 0;
    for (const Instant end = now + 1h; now < end; usage.advance(now += 1s)) {
      const ByteView deposit = usage.spares().orphan(now);
      if (deposit.empty()) continue;
      usage.note_reported({.number = 4, .entries = {{}}}, {}, deposit);
      usage.note_reply({.saved_report = 4, .deposit_saved = saved});
      ++offers;
    }
    return offers;
  };
  EXPECT_THAT(offers_in_an_hour(false), testing::AllOf(testing::Gt(5), testing::Lt(20)));
  EXPECT_EQ(offers_in_an_hour(true), 1);
}

TEST_F(Spares, ADepositThatIsAlteredOrNotACarsOfTheFleetIsRefused) {
  trip.emplace();
  const wire::Deposit deposit{kNear, WriterId{5}, 1, {{StreamId{7}, SiteId{1}, {}, 900}}};
  const auto check = [&](const Bytes& bytes) { return wire::check_deposit(bytes, trip->city.trust, kStart); };
  const Bytes genuine = wire::sign_deposit(deposit, trip->car_identities.at(kSender));
  EXPECT_EQ(check(genuine).value().car, kSender) << "a car speaks only for itself";
  EXPECT_EQ(check(genuine).value().entries.at(0).up, 900);
  for (size_t place = 0; place < genuine.size(); ++place) {
    Bytes altered = genuine;
    altered[place] ^= 1;
    EXPECT_FALSE(check(altered)) << place;
    altered.resize(place);
    EXPECT_FALSE(check(altered)) << place;
  }
  EXPECT_FALSE(check(wire::sign_deposit(deposit, trip->relay_identities.at(0))));
  EXPECT_FALSE(check(
      wire::sign_deposit(deposit, wire::Fleet(trip->entropy).issue(wire::Role::kCar, 1, trip->entropy))));
}

TEST_F(Spares, AViewerOfASenderWithoutRepairsPilesUpNoEntriesAndStopsAtOnce) {
  trip.emplace(plan());
  trip->start_car(trip->car_identities.at(kSender), car::Policy{.repair = false});
  trip->run(120s);
  ASSERT_GT(trip->sent[Kind::kAttach], 20);
  std::map<SiteId, size_t> held;
  for (const LedgerEntry& entry : trip->car(kNear).held_entries()) EXPECT_LE(++held[entry.key.site], 5);
  EXPECT_LE(trip->car(kNear).held_entries().size(), 10);
  EXPECT_EQ(trip->sent[Kind::kDeposit], 0);
  trip->car(kNear).unwatch(kSender, trip->now());
  EXPECT_TRUE(trip->car(kNear).closed());
}

// It asks every relay in reach in turn.
TEST_F(Spares, AViewerOfASenderWithoutRepairsHoldsNoMoreAmongManyRelays) {
  Plan crowded = plan();
  crowded.relays = 12;
  crowded.all_neighbours = true;
  trip.emplace(crowded);
  trip->start_car(trip->car_identities.at(kSender), car::Policy{.repair = false});
  trip->run(120s);
  ASSERT_GT(trip->sent[Kind::kAttach], 20);
  EXPECT_LE(trip->car(kNear).held_entries().size(), 10);
}

TEST_F(Spares, ACarThatNeverHasRepairsReportsALongBacklog) {
  trip.emplace(plan());
  trip->start_car(trip->car_identities.at(kSender), car::Policy{.repair = false});
  for (uint64_t stream = 1; stream <= 560; ++stream)
    trip->car(kNear).restore(
        {{{kNear, make_stream_id(day_of(kStart), stream << 16), {}, Side::kCar, WriterId{4}}, 208}}, {});
  trip->run(60s);
  EXPECT_LE(trip->car(kNear).held_entries().size(), 515);
}

}  // namespace
}  // namespace sidelink::test

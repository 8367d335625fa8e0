// Renewed credentials reach cars in the middle of a stream, and cars tell the ledger how they are doing.
#include "ledger/billing/stream_costs.h"
#include "ledger/query/standings.h"
#include "relay/counter.h"
#include "support/reports_test.h"

namespace sidelink::test {
namespace {

constexpr std::array kCars{kSender, kNear, kFar};

class Renewal : public Reports {
 protected:
  // The cars start again with credentials that have a day left.
  void SetUp() override {
    trip.emplace();
    for (const CarId id : kCars) {
      wire::Identity& identity = trip->car_identities.at(id);
      identity.credential = trip->fleet.renew(identity.credential, kStart + 24h);
      trip->start_car(identity);
    }
    trip->run(4s);
  }

  void hand_to_relays(const wire::Fleet& fleet, WallTime expiry) {
    const auto list = std::make_shared<wire::CredentialList>();
    for (const CarId id : kCars) list->add(fleet.renew(trip->car_identities.at(id).credential, expiry));
    for (const SiteId site : {SiteId{0}, SiteId{1}}) trip->core(site).relay().set_credentials(list);
  }

  // As a driver does once the renewal is on its disk.
  void adopt(CarId id, WallTime expiry) {
    ASSERT_TRUE(trip->car(id).renewal()) << "car " << raw(id);
    wire::Identity& identity = trip->car_identities.at(id);
    identity.credential = trip->car(id).renewal().value();
    EXPECT_EQ(identity.credential.expiry, expiry);
    trip->car(id).set_identity(identity);
  }

  uint64_t count(relay::Counter counter) { return trip->core(SiteId{0}).relay().counters()[counter]; }
};

TEST_F(Renewal, UnderANewFleetKeyIsTakenAndAwaitedThoughItIsShorter) {
  trip->fleet.rotate_key(trip->entropy);
  trip->publish();
  wire::CredentialList list;
  for (const CarId id : kCars)
    list.add(trip->fleet.renew(trip->car_identities.at(id).credential, kStart + 12h));
  const auto awaited = [&] {
    const auto standings = ledger::read_standings(ledger::layout_of(trip->city), ask()).value();
    return std::ranges::count_if(ledger::expiring_cars(list, standings, trip->fleet.trust(), kStart + 100h),
                                 [](const ledger::ExpiringCar& car) { return car.renewal.has_value(); });
  };
  EXPECT_EQ(awaited(), 3);
  hand_to_relays(trip->fleet, kStart + 12h);
  trip->run(8s);
  EXPECT_EQ(count(relay::Counter::kRenewalsSent) +
                trip->core(SiteId{1}).relay().counters()[relay::Counter::kRenewalsSent],
            3);
  for (const CarId id : kCars) adopt(id, kStart + 12h);
  trip->run(8s);
  EXPECT_EQ(awaited(), 0);
}

TEST_F(Renewal, ReachesEveryCarOnceAndCostsNoFrame) {
  const auto sent_by_both = [&] {
    return count(relay::Counter::kRenewalsSent) +
           trip->core(SiteId{1}).relay().counters()[relay::Counter::kRenewalsSent];
  };
  for (const WallTime expiry : {kStart + 2000h, kStart + 4000h}) {
    const uint64_t sent = sent_by_both();
    hand_to_relays(trip->fleet, expiry);
    EXPECT_EQ(trip->run_counting_missed(4s), 0);
    for (const CarId id : kCars) adopt(id, expiry);
    EXPECT_EQ(trip->run_counting_missed(5s), 0);
    EXPECT_EQ(sent_by_both() - sent, kCars.size());
    const ledger::Standings standings = ledger::read_standings(ledger::layout_of(trip->city), ask()).value();
    for (const CarId id : kCars) {
      EXPECT_EQ(standings.at(id).expiry, expiry);
      EXPECT_EQ(standings.at(id).version, this_version());
    }
  }
}

// The stream's cars know each other by the credentials with which they joined, so they join again.
TEST_F(Renewal, AStreamThatOutlastsTheOldCredentialsGoesOnWithRepairs) {
  hand_to_relays(trip->fleet, kStart + 2000h);
  trip->run(4s);
  for (const CarId id : kCars) adopt(id, kStart + 2000h);
  trip->run(3s);
  trip->wall = kStart + 100h;
  EXPECT_EQ(trip->run_counting_missed(3s), 0);
  lose_a_packet_of_every(10);
  EXPECT_EQ(trip->run_counting_missed(3s), 0);
}

TEST_F(Renewal, UnderANewFleetKeyFollowsTheRecordThatAnnouncesIt) {
  trip->fleet.rotate_key(trip->entropy);
  trip->publish();
  hand_to_relays(trip->fleet, kStart + 2000h);
  trip->run(6s);
  for (const CarId id : kCars) adopt(id, kStart + 2000h);
}

TEST_F(Renewal, ThatAnotherFleetSignedIsNotSent) {
  hand_to_relays(wire::Fleet(trip->entropy), kStart + 2000h);
  trip->run(6s);
  for (const CarId id : kCars) EXPECT_FALSE(trip->car(id).renewal());
  EXPECT_EQ(count(relay::Counter::kRenewalsSent), 0);
  EXPECT_EQ(count(relay::Counter::kRenewalsFaulty), kCars.size());
}

TEST_F(Reports, FramesMissedWithTheModemDownAreReportedOnceItIsUp) {
  begin();
  trip->car(kNear).set_modem_up(false, trip->now());
  trip->run(200ms);
  lose_a_packet_of_every(10);
  const size_t missed = trip->run_counting_missed(4s, {kNear});
  trip->loses = [](const wire::PacketHeader&) { return false; };
  trip->run(1s);
  trip->car(kNear).set_modem_up(true, trip->now());
  trip->run(6s);
  EXPECT_GE(missed, 10);
  EXPECT_NEAR(video_of(kNear).missed_no_relay, missed, 1);
  EXPECT_EQ(video_of(kFar).missed_no_relay, 0);
}

TEST_F(Reports, FramesThatTheBudgetCannotRepairAreLaidToTheCap) {
  begin();
  trip->loses = [](const wire::PacketHeader& header) { return header.index % 3 == 1; };
  trip->run(6s);
  const Video video = video_of(kNear);
  EXPECT_GT(video.missed_cap, (video.due - video.shown) * 2 / 3);
}

TEST_F(Reports, FramesWhoseRepairsWouldBeLateAreLaidToTheCell) {
  begin();
  trip->extra_delay = [](const Datagram& datagram) {
    return datagram.path == Datagram::Path::kDirect ? 0ms : 40ms;
  };
  lose_a_packet_of_every(5);
  trip->run(8s);
  const Video video = video_of(kNear);
  EXPECT_GT(video.missed_slow_cell, (video.due - video.shown) * 2 / 3);
}

struct CapUsed : Reports {
  double counted_over_billed(Duration span, bool lossy = false, FrameNumber damaged = UINT32_MAX) {
    begin();
    trip->drops = [lossy, count = 0](const Datagram& datagram) mutable {
      return lossy && datagram.path == Datagram::Path::kToRelay && !wire::is_backhaul(datagram.kind()) &&
             ++count % 11 == 0;
    };
    lose_a_packet_of_every(damaged);
    trip->run(span);
    ledger::StreamCosts costs({.stream = false, .site = false, .day = false}, kSender);
    uint64_t billed = 0;
    const auto lines = ledger::read_bill(ledger::layout_of(trip->city), {}, costs.grouping(), ask()).value();
    for (const ledger::BillLine& line : lines) {
      costs.add(line);
      billed += line.billed.total();
    }
    costs.finish();
    return costs.total().of_video.value() / static_cast<double>(billed);
  }
};

TEST_F(CapUsed, ByASenderIsItsStreamsBill) {
  EXPECT_EQ(counted_over_billed(150s), 1);
  EXPECT_EQ(counted_over_billed(20s), 1) << "in a short stream";
  EXPECT_EQ(counted_over_billed(100s, true), 1) << "though uplinks are lost";
  EXPECT_EQ(counted_over_billed(20s, false, 2), 1) << "with repairs";
}

}  // namespace
}  // namespace sidelink::test

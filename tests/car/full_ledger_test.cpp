// A relay that has all but run out of room for entries that it cannot save.
#include "relay/counter.h"
#include "support/trip_test.h"

namespace sidelink::test {
namespace {

using FullLedger = TripTest;

TEST_F(FullLedger, BeginsNoSessionUntilItsEntriesAreSaved) {
  Plan plan = Trip::plan();
  plan.entries_held_max = 800;
  begin(plan);
  ledger::RelayWithLedger& core = trip->core(SiteId{0});
  const auto refusals = [&] { return core.relay().counters()[relay::Counter::kLimitReached]; };
  const auto restart_sender = [&] {
    trip->start_car(wire::Identity(trip->car_identities.at(kSender)));
    trip->run(4s);
  };
  trip->drops = [](const Datagram& datagram) { return wire::is_backhaul(datagram.kind()); };
  for (uint32_t car = 100; car < 800; ++car) {
    const EntryKey key{CarId{car}, make_stream_id(day_of(kStart), 1), SiteId{0}, Side::kRelay, WriterId{1}};
    core.outbox().submit({.entries = {{key, 1, 1}}}, trip->now());
  }
  trip->run(1s);
  EXPECT_EQ(refusals(), 0);

  restart_sender();
  EXPECT_GT(refusals(), 0);
  lose_a_packet_of_every(10);
  EXPECT_EQ(trip->run_counting_missed(3s), 0);  // through the other relay
  EXPECT_EQ(core.ledger_status().counters.entries_refused, 0);

  trip->drops = [](const Datagram&) { return false; };
  trip->run(10s);
  const uint64_t before = refusals();
  restart_sender();
  EXPECT_EQ(refusals(), before);
}

}  // namespace
}  // namespace sidelink::test

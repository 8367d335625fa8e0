// Failovers among more slow relays than a sender has time to try.
#include "car/recovery.h"

namespace sidelink::test {
namespace {

// With frames to repair, the sender doubts its relay at once, and the first answer comes before it is silent.
TEST_F(Recovery, AFailoverDoesNotWaitForEachOfManySlowNeighbours) {
  Plan plan = Trip::plan();
  plan.relays = 40;
  plan.all_neighbours = true;
  begin(plan);
  lose_a_packet_of_every(1);
  trip->run(200ms);
  const SiteId used = trip->car(kSender).relay().value();
  trip->extra_delay = [=](const Datagram& datagram) {
    return is_cellular(datagram) && !touches(datagram, used) ? 25ms : 0ms;
  };
  trip->stop_relay(used);
  EXPECT_LE(time_to_round_trip(kNear), 2s);
}

struct ManySlowNeighbours : Recovery {
  // Gives the relay in use, which is the only quick one.
  SiteId begin_among(size_t relays) {
    Plan plan = Trip::plan();
    plan.relays = relays;
    plan.all_neighbours = true;
    begin(plan);
    const SiteId used = trip->car(kSender).relay().value();
    trip->extra_delay = [this, used](const Datagram& datagram) {
      return !is_cellular(datagram) ? 0ms : touches(datagram, used) ? lag : 32ms;
    };
    lag = 0ms;
    return used;
  }

  void blind_from(Instant from) {
    trip->hears = [this, from](CarId car, const Datagram&) { return car != kNear || trip->now() < from; };
  }

  Duration time_to_leave(SiteId site) {
    const Instant began = trip->now();
    while (trip->car(kFar).relay().value_or(site) == site && trip->now() < began + 6s) trip->run(1ms);
    return trip->now() - began;
  }

  // The relay in use dies, and so long afterwards the first one that has answered a try, or as soon as one
  // has. From that answer on, the legs to all others are `further` longer.
  Duration failover_if_the_standby_dies(Duration after, std::chrono::milliseconds further = {},
                                        Duration phase = {}) {
    const SiteId used = begin_among(20);
    trip->run(2500ms + phase);
    trip->stop_relay(used);
    const Instant fault = trip->now();
    std::optional<SiteId> first;
    trip->after_delivery = [&](const Datagram& datagram) {
      if (datagram.kind() != Kind::kAttached || !goes_down(datagram, kSender)) return;
      for (uint16_t site = 0; site < 20 && !first; ++site)
        if (SiteId{site} != used && touches(datagram, SiteId{site})) first = SiteId{site};
    };
    const auto usual = trip->extra_delay;
    trip->extra_delay = [&](const Datagram& datagram) {
      return usual(datagram) + (first && is_cellular(datagram) && !touches(datagram, *first) ? further : 0ms);
    };
    trip->run(after);
    while (!first && trip->now() < fault + 2s) trip->run(1ms);
    if (first) trip->stop_relay(*first);
    const Duration until_second_fault = trip->now() - fault;
    const Duration took = until_second_fault + time_to_round_trip(kFar);
    trip->extra_delay = usual;
    return took;
  }

  std::chrono::milliseconds lag{};
};

TEST_F(ManySlowNeighbours, ARelayThatDiesOrLagsJustAfterARoundIsLeftInTime) {
  for (const bool dies : {false, true}) {
    const SiteId used = begin_among(30);
    const size_t rounds = trip->sent[Kind::kAnswerDown];
    while (trip->sent[Kind::kAnswerDown] == rounds) trip->run(1ms);
    if (dies) trip->stop_relay(used);
    lag = 60ms;
    EXPECT_LE(time_to_leave(used), 2s) << dies;
  }
}

TEST_F(ManySlowNeighbours, ARelayThatDropsRepairsIsLeftInTime) {
  for (const size_t relays : {9, 30}) {
    const SiteId used = begin_among(relays);
    trip->run(1s);
    trip->drops = [](const Datagram& datagram) { return datagram.kind() == Kind::kRepair; };
    lose_a_packet_of_every(5);
    while (trip->sent[Kind::kUpload] == 0) trip->run(1ms);
    EXPECT_LE(time_to_leave(used), 2s) << relays;
  }
}

// It asks for every frame over cellular, so its sender doubts the relay at once and leads in the search.
TEST_F(ManySlowNeighbours, AReceiverThatIsBlindAtTheFaultOrSoonAfterMeetsItsSenderInTime) {
  for (const Duration blind_after : {-800ms, 1200ms}) {
    const SiteId used = begin_among(24);
    const Instant fault = trip->now() + 2500ms;
    blind_from(fault + blind_after);
    trip->run(fault - trip->now());
    trip->stop_relay(used);
    EXPECT_LE(time_to_round_trip(kNear), 2s) << to_ms(blind_after);
  }
}

TEST_F(ManySlowNeighbours, AStandbyThatDiesWhileTheOthersAreTriedIsNotMovedTo) {
  for (const Duration dies_after : {750ms, 1100ms})
    for (const Duration phase : phases_of_a_round(6))
      EXPECT_LE(failover_if_the_standby_dies(dies_after, 0ms, phase), 2s)
          << to_ms(dies_after) << ", phase " << to_ms(phase);
}

TEST_F(ManySlowNeighbours, ABlindReceiverMeetsASenderThatWasAlreadySearching) {
  Duration took{};
  for (Duration blind = 1s; blind < 3s && took <= 2s; blind += 100ms) {
    const SiteId used = begin_among(30);
    lag = 32ms;
    trip->run(4360ms);
    blind_from(trip->now());
    trip->run(blind);
    trip->stop_relay(trip->car(kSender).relay().value_or(used));
    took = time_to_round_trip(kNear);
  }
  EXPECT_LE(took, 2s);
}

TEST_F(ManySlowNeighbours, TheNextRelayMayDieTooThoughItWasQuickerThanTheOthers) {
  for (const Duration phase : phases_of_a_round(6))
    EXPECT_LE(failover_if_the_standby_dies(750ms, 15ms, phase), 2s) << "phase " << to_ms(phase);
}

TEST_F(ManySlowNeighbours, TheNextRelayMayDieAtTheEndOfTheFailoversTime) {
  Duration took{};
  for (Duration after = 1250ms; after < 1600ms && took <= 2s; after += 100ms)
    took = failover_if_the_standby_dies(after);
  EXPECT_LE(took, 2s);
}

}  // namespace
}  // namespace sidelink::test

// A car from before 0.5.0 is neither watched nor let in, and is served as soon as it has been upgraded.
#include "support/trip_test.h"
#include "wire/joining.h"
#include "wire/noise.h"

namespace sidelink::test {
namespace {

using car::WatchState;

struct OldReleases : TripTest {
  OldReleases() { trip.emplace(); }

  uint64_t refusals() { return trip->car(kSender).counters()[car::Counter::kOldVersion]; }

  void hear(CarId from, const Bytes& bytes) {
    trip->inject({Datagram::Path::kDirect, Street::address_of(from), {}, bytes});
  }
};

TEST_F(OldReleases, ASenderIsNotWatchedUntilItIsUpgraded) {
  const wire::Identity identity = trip->car_identities.at(kSender);
  bool outdated = true;
  trip->before_delivery = [&](Datagram& datagram) {
    std::optional<wire::Offer> offer = wire::parse_offer(datagram.bytes);
    if (!offer) return;
    offer->outdated = outdated;
    datagram.bytes = wire::sign_offer(*offer, identity);
  };
  trip->run(2s);
  EXPECT_EQ(trip->car(kNear).watch_state(kSender), WatchState::kOutdated);
  EXPECT_EQ(trip->sent[Kind::kJoin], 0);

  trip->drops = [](const Datagram&) { return true; };
  trip->run(7s);
  EXPECT_EQ(trip->car(kNear).watch_state(kSender), WatchState::kWaiting);

  outdated = false;
  trip->drops = [](const Datagram&) { return false; };
  trip->start_car(identity);
  trip->run(2s);
  EXPECT_EQ(trip->run_counting_missed(1s), 0);
}

TEST_F(OldReleases, AViewerWhoseOwnOffersGiveItAwayIsNotLetIn) {
  for (uint32_t number = 1; number < 10; ++number, trip->run(250ms)) {
    hear(kFar, wire::sign_offer({.stream = StreamId{9}, .number = number, .outdated = true},
                                trip->car_identities.at(kFar)));
  }
  EXPECT_EQ(trip->frames_shown(kFar), 0);
  EXPECT_GT(refusals(), 0);
  EXPECT_EQ(trip->car(kNear).watch_state(kSender), WatchState::kWatching);
}

TEST_F(OldReleases, AJoinWithoutFlagsGetsNoWelcome) {
  wire::Offer offer;
  trip->after_delivery = [&](const Datagram& each) { offer = wire::parse_offer(each.bytes).value_or(offer); };
  trip->run(2s);
  const wire::Identity viewer = trip->fleet.issue(wire::Role::kCar, 4, trip->entropy);
  for (const bool outdated : {true, false}) {
    wire::Initiator initiator(viewer, offer.credential.exchange_key, trip->entropy);
    Bytes join = wire::begin_direct(Kind::kJoin, offer.stream, CarId{4});
    initiator.write_first(join, wire::encode(wire::Join{.offer_number = offer.number, .outdated = outdated}),
                          join);
    const std::vector<Datagram> answers =
        trip->inject({Datagram::Path::kDirect,
                      Street::address_of(kFar),
                      {},
                      wire::stamp_join(join, initiator.first_key(), wire::stamp(trip->now()))});
    EXPECT_EQ(std::ranges::count(answers, Kind::kWelcome, &Datagram::kind), outdated ? 0 : 1);
    EXPECT_EQ(refusals(), 1);
  }
}

}  // namespace
}  // namespace sidelink::test

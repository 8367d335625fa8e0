// Which offers a car believes, and how many it checks.
#include <gtest/gtest.h>

#include "car/car.h"
#include "car/common/config.h"
#include "car/common/counter.h"
#include "wire/fleet.h"
#include "wire/joining.h"

namespace sidelink::car {
namespace {

TEST(Offers, ThatWereRecordedInEarlierRunsAreEachBelievedOnce) {
  SeededEntropy entropy(1);
  const wire::Fleet fleet(entropy);
  const wire::Identity sender = fleet.issue(wire::Role::kCar, 1, entropy);
  Instant now{1h};
  Car car({.identity = fleet.issue(wire::Role::kCar, 2, entropy),
           .city = std::make_shared<const wire::City>(wire::City{.trust = fleet.trust()})},
          entropy, WallTime{1'800'000'000s}, now);
  const auto hear = [&](uint64_t run, uint32_t number) {
    const wire::Offer offer{.stream = StreamId{run}, .writer = WriterId{run}, .number = number};
    car.on_direct(wire::sign_offer(offer, sender), now, now);
  };
  constexpr uint64_t kPresentRun = 100;
  for (uint32_t second = 0; second < 30; ++second, now += 1s) {
    hear(kPresentRun, second);
    for (uint64_t run = 1; run <= 20; ++run) hear(run, 7);
    if (second > 6) {
      EXPECT_EQ(car.offers(now).at(0).stream, StreamId{kPresentRun}) << second;
    }
  }
}

TEST(Offers, ThatOnlyBringAPositionAreCheckedAtABoundedRateUnlessTheirCarIsWatched) {
  SeededEntropy entropy(1);
  const wire::Fleet fleet(entropy);
  std::vector<wire::Identity> identities;
  for (uint32_t id = 0; id <= 100; ++id) identities.push_back(fleet.issue(wire::Role::kCar, id, entropy));
  Instant now{1h};
  Car car({.identity = identities[0],
           .city = std::make_shared<const wire::City>(wire::City{.trust = fleet.trust()})},
          entropy, WallTime{1'800'000'000s}, now);
  ASSERT_TRUE(car.watch(CarId{1}, now));
  for (uint32_t round = 1; round <= 16; ++round) {
    for (uint32_t id = 1; id <= 100; ++id, now += 1250us) {
      const wire::Offer offer{.stream = StreamId{id},
                              .number = round,
                              .full = id == 2 && round == 16,
                              .pose = Pose{50, round * 1.0}};
      car.on_direct(wire::sign_offer(offer, identities[id]), now, now);
    }
  }
  EXPECT_LT(car.counters()[Counter::kOffersChecked], 550) << "of 1,600 in 2 s";
  const std::vector<HeardOffer> heard = car.offers(now);
  ASSERT_EQ(heard.size(), 100);
  EXPECT_NEAR(heard[0].pose.value().longitude, 16, 1e-6);
  EXPECT_TRUE(heard[1].full);
  for (const HeardOffer& offer : heard) EXPECT_LT(now - offer.pose.value().at, 800ms);
}

}  // namespace
}  // namespace sidelink::car

// What viewers tell a sender that waits for a place on the channel.
#include "car/common/config.h"
#include "support/trip_test.h"
#include "wire/joining.h"

namespace sidelink::test {
namespace {

using wire::Standing;

struct Queue : TripTest {
  // Another car's stream takes the whole channel meanwhile.
  void run_on_full_channel(Duration span) {
    for (const Instant end = trip->now() + span; trip->now() < end; trip->run(100ms)) {
      const wire::Offer offer{
          .stream = StreamId{9}, .number = ++offers, .claim = {Standing::kSending, 10s, {0.095, 0.3, 33ms}}};
      trip->car(kSender).on_direct(wire::sign_offer(offer, neighbour), trip->now(), trip->now());
    }
  }
  Standing standing() { return trip->car(kSender).channel(trip->now()).standing; }

  void SetUp() override {
    Plan plan = Trip::plan();
    plan.policy->channel.share = 0.1;  // one place
    trip.emplace(plan);
    neighbour = trip->fleet.issue(wire::Role::kCar, 9, trip->entropy);
  }

  wire::Identity neighbour;
  uint32_t offers = 0;
};

TEST_F(Queue, AStreamLeavesItAsSoonAsItsLastViewerStopsAsking) {
  run_on_full_channel(2s);
  ASSERT_EQ(standing(), Standing::kWaiting);
  trip->car(kNear).unwatch(kSender, trip->now());
  for (int look = 0; look < 120; ++look) {
    run_on_full_channel(100ms);
    ASSERT_EQ(standing(), Standing::kWaiting);
  }
  trip->car(kFar).unwatch(kSender, trip->now());
  run_on_full_channel(200ms);
  EXPECT_EQ(standing(), Standing::kIdle);
  ASSERT_TRUE(trip->car(kFar).watch(kSender, trip->now()));
  run_on_full_channel(500ms);
  EXPECT_EQ(standing(), Standing::kWaiting);
}

}  // namespace
}  // namespace sidelink::test

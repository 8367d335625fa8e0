// What a car makes of its round trips to the relay.
#include "car/path/round_trip.h"

#include <gtest/gtest.h>

namespace sidelink::car {
namespace {

TEST(RoundTrip, ASlowSpellCountsWhileItLastsAndIsForgottenAfterTwoQuickSamples) {
  RoundTrip trip;
  const auto observe = [&](int samples, Duration took) {
    while (samples-- > 0) trip.observe({{}, took});
  };
  observe(3, 18ms);
  observe(15, 250ms);
  observe(1, 20ms);
  EXPECT_GT(trip.mean(), kFrameDeadline);
  observe(1, 20ms);
  EXPECT_EQ(trip.mean(), 20ms);
}

TEST(RoundTrip, SoIsOneThatWasTooQuickToBeTakenForASpike) {
  RoundTrip trip;
  for (int sample = 0; sample < 60; ++sample) trip.observe({{}, 80ms});
  trip.observe({{}, 6ms});
  EXPECT_GT(trip.mean(), kFrameDeadline);
  trip.observe({{}, 6ms});
  EXPECT_EQ(trip.mean(), 6ms);
}

}  // namespace
}  // namespace sidelink::car

// What the fuzzers have found, each cut down to its cause.
#include <gtest/gtest.h>

#include "car/loss/frame_clock.h"

namespace sidelink::car {
namespace {

// One such packet from a member of the fleet kept its receivers busy for seconds.
TEST(FuzzFinding, ACaptureTimeFarInThePastImpliesFewLostFrames) {
  const Instant start{1h};
  FrameClock clock(0, wire::timestamp_of(start));
  clock.observe_capture(1, wire::timestamp_of(start + 33ms));
  clock.observe_end({.capture = wire::timestamp_of(start + 33ms)}, start + 45ms, 0us);
  clock.observe_capture(2, wire::timestamp_of(start - 30min));
  int guesses = 0;
  while (clock.take_overdue(start + 80ms)) ++guesses;
  EXPECT_LT(guesses, 100);
}

}  // namespace
}  // namespace sidelink::car

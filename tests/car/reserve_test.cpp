// What a stream's budget keeps back from ordinary repairs.
#include <gtest/gtest.h>

#include "car/sending/budget.h"

namespace sidelink::test {
namespace {

TEST(Reserve, OrdinaryRepairsLeaveOneForAReceiverThatIsOverdue) {
  car::Budget budget(0.08, 56'000);
  budget.set_upkeep(1600, 1700);
  Instant now{1h};
  for (int frame = 0; frame < 600; ++frame, now += 33ms) budget.on_frame(now, 2'060, now);
  budget.spend(budget.available_for_repairs(now));
  EXPECT_GE(budget.spare(now), 2500);
}

}  // namespace
}  // namespace sidelink::test

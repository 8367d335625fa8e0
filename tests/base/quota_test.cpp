#include "base/quota.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

namespace sidelink {
namespace {

// Four threads work for half a millisecond between looks, beside others that use `serving` cores. Gives the
// cores that the four used.
double used_by_those_that_wait(double quota, double serving) {
  QuotaPace pace(quota);
  const Instant start{1h};
  std::array<Instant, 4> next_look{start, start, start, start};
  Duration used{};
  for (Instant now = start; now < start + 10s; now = std::ranges::min(next_look)) {
    used += 500us;
    const Duration pause = pace.pause(used + from_seconds(serving * to_seconds(now - start)), now);
    *std::ranges::min_element(next_look) = now + pause + 500us;
  }
  return to_seconds(used) / 10;
}

TEST(QuotaPace, LeavesWaitingThreadsWhatTheOthersDoNotUseLessAMargin) {
  EXPECT_NEAR(used_by_those_that_wait(0.5, 0.05), 0.3, 0.02);
  EXPECT_NEAR(used_by_those_that_wait(2, 0.5), 0.9, 0.02);
  EXPECT_NEAR(used_by_those_that_wait(16, 1), 4, 0.02);
}

TEST(QuotaPace, LetsThemGoOnSlowlyWhileTheOthersUseAll) {
  EXPECT_NEAR(used_by_those_that_wait(2, 1.8), 0.1, 0.02);
}

}  // namespace
}  // namespace sidelink

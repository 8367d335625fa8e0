#include "node/car/health/key_monitor.h"

#include <gtest/gtest.h>

namespace sidelink::node {
namespace {

constexpr Instant kStart{1h};

TEST(KeyMonitor, OffersThatStayUnreadableAreASignUntilTheyAreLongPast) {
  KeyMonitor monitor;
  monitor.look(1, false, kStart);
  monitor.look(1, false, kStart + 5s);
  EXPECT_FALSE(monitor.missed_rotation(kStart + 5s)) << "one datagram is no sign";
  monitor.look(2, false, kStart + 6s);
  EXPECT_TRUE(monitor.missed_rotation(kStart + 9min));
  EXPECT_FALSE(monitor.missed_rotation(kStart + 11min));
}

TEST(KeyMonitor, TheyAreNoneOnceTheCarsOwnKeysHaveWorked) {
  KeyMonitor monitor;
  monitor.look(0, true, kStart);
  for (int second = 1; second < 10; ++second) monitor.look(second, false, kStart + second * 1s);
  EXPECT_FALSE(monitor.missed_rotation(kStart + 10s));
}

}  // namespace
}  // namespace sidelink::node

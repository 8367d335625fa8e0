#include "node/car/links/air_log.h"

#include <gtest/gtest.h>

namespace sidelink::node {
namespace {

TEST(AirLog, VideoWaitsUntilOneCopyHasLeftAndIsDroppedOnlyWithItsLast) {
  AirLog log;
  for (int peer = 0; peer < 2; ++peer) {
    log.add_copy(1, 1000);
    log.add_copy(2, 200);
    log.add_copy(3, 30);
  }
  log.settle_copy(1, true);
  log.settle_copy(2, false);
  log.settle_copy(3, false);
  EXPECT_EQ(log.waiting_bytes(), 230);
  EXPECT_EQ(log.take_dropped_bytes(), 0);
  log.settle_copy(1, false);
  log.settle_copy(2, true);
  log.settle_copy(3, false);
  EXPECT_EQ(log.waiting_bytes(), 0);
  EXPECT_EQ(log.take_dropped_bytes(), 30);
}

}  // namespace
}  // namespace sidelink::node

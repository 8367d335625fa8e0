#include "node/car/health/vanishing_repairs.h"

#include <gtest/gtest.h>

namespace sidelink::node {
namespace {

struct VanishingRepairsTest : testing::Test {
  bool vanish_after(int looks, uint64_t granted_each, uint64_t came_each) {
    for (int look = 0; look < looks; ++look) {
      totals.granted += granted_each;
      totals.came += came_each;
      repairs.look(totals, false);
    }
    return repairs.vanish();
  }

  car::Troubles::Repairs totals;
  VanishingRepairs repairs;
};

TEST_F(VanishingRepairsTest, TheWarningEndsSoonAfterTheLosses) {
  for (const uint64_t later : {0, 1}) {
    ASSERT_TRUE(vanish_after(1, 18, 0));
    EXPECT_FALSE(vanish_after(5, later, later));
  }
}

TEST_F(VanishingRepairsTest, TheWarningStaysWhileRepairsAreLost) {
  ASSERT_TRUE(vanish_after(12, 1, 0));
  for (int turn = 0; turn < 30; ++turn) {
    EXPECT_TRUE(vanish_after(3, 0, 0));
    EXPECT_TRUE(vanish_after(1, 1, 0));
  }
}

}  // namespace
}  // namespace sidelink::node

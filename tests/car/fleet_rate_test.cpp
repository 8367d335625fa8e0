// Which of the fleet's rates a car takes.
#include <gtest/gtest.h>

#include "car/common/config.h"
#include "car/sides/fleet_settings.h"

namespace sidelink::test {
namespace {

using enum wire::Setting;

TEST(FleetRate, IsPassedOverIfTheCarsCapCouldNotPayForQuestions) {
  car::Policy own;
  const auto takes = [&](const wire::Settings& given) {
    return car::without_pinned(given, own).contains(kBitrateMbps);
  };
  EXPECT_TRUE(takes({{kBitrateMbps, 0.4}}));
  own.budget_share = 0.02;
  EXPECT_FALSE(takes({{kBitrateMbps, 0.4}}));
  EXPECT_TRUE(takes({{kBitrateMbps, 0.8}}));
  EXPECT_TRUE(takes({{kBitrateMbps, 0.4}, {kBudgetPercent, 4}}));
  own.pinned = {kBudgetPercent};
  EXPECT_FALSE(takes({{kBitrateMbps, 0.4}, {kBudgetPercent, 4}}));
}

}  // namespace
}  // namespace sidelink::test

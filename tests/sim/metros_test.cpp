// One fleet in several metros.
#include <gmock/gmock.h>

#include "lab/link/backhaul.h"
#include "lab/scenario/plan.h"
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

Scenario ten_metros(const std::string& city, const std::string& rest) {
  return scenario_from("duration_s = 14\n[video]\nbitrate_mbps = 1\n[city]\nsites = 20\nmetros = 10\n" +
                       city + "\n[[convoys]]\ncount = 6\nsites = [0, 1, 0, 1, 7, 19]\n" + rest);
}

void expect_a_whole_bill(const Scenario& scenario) {
  const check::Judgement judgement = judged_run(scenario, 1);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_EQ(judgement.summary["ledger"]["bill_closed"], true);
  EXPECT_GT(judgement.summary["ledger"]["acknowledgements_checked"], 24);
}

TEST(Metros, OneOfTenIsDestroyedWithItsDisksAndCarsAndNoAcknowledgedByteIsLost) {
  const Scenario scenario = ten_metros("", R"(
[[events]]
at_s = 8
do = "kill"
metro = 0
disk = "empty"
[[events]]
at_s = 8
do = "kill_car"
metro = 0
)");
  EXPECT_EQ(std::ranges::count(scenario.events, Fault::kKillCar, &Event::fault), 16);
  expect_a_whole_bill(scenario);
}

TEST(Metros, OneIsCutOffWhileDaysAreClosedAndAllItsCarsReturnAtOnce) {
  expect_a_whole_bill(ten_metros("day_s = 3", R"(
[[events]]
at_s = 2
do = "cut"
metro = 0
from = "outside"
for_s = 8
[[events]]
at_s = 7
do = "cell_outage"
metro = 0
for_s = 3
)"));
}

// Six metros have a majority of most shards' homes, unless those have moved.
TEST(Metros, SixThatWereRetiredInOverlappingChangesMayBeDestroyed) {
  expect_a_whole_bill(ten_metros("", R"(
[[events]]
at_s = 1
do = "retire"
site = [2, 3, 4, 5, 8, 9]
[[events]]
at_s = 1.3
do = "retire"
site = [10, 11, 12, 13, 14, 15]
[[events]]
at_s = 13.9
do = "kill"
site = [2, 3, 4, 5, 8, 9, 10, 11, 12, 13, 14, 15]
disk = "empty"
)"));
}

TEST(Metros, CarsThatDriveToAnotherAreBilledInFull) {
  const Scenario scenario = ten_metros("", "handoff_every_s = [3, 4]\ntrip_share = 1");
  const CarPlan car = plan_convoy(scenario, 0).cars.front();
  EXPECT_NE(scenario.city.metro_of(car.handoffs.at(0).site), 0);
  EXPECT_GE(car.handoffs.at(0).outage.until - car.handoffs.at(0).outage.from, 1s);
  expect_a_whole_bill(scenario);
}

TEST(Metros, EachPairHasItsOwnDelayAndNoCarReachesAcross) {
  const Scenario scenario = ten_metros("metro_delay_ms = [10, 50]", "");
  const BackhaulModel backhaul(scenario);
  const auto delay = [&](uint16_t from, uint16_t to) {
    return backhaul.carry(SiteId{from}, SiteId{to}, {}, 0).value();
  };
  EXPECT_EQ(delay(0, 1), 1ms);
  EXPECT_THAT(delay(1, 2),
              testing::AllOf(testing::Ge(11ms), testing::Le(51ms), delay(3, 0), testing::Ne(delay(1, 4))));
  EXPECT_FALSE(backhaul.reach(SiteId{1}, SiteId{2}));
}

}  // namespace
}  // namespace sidelink::lab::sim

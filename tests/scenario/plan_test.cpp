#include "lab/scenario/plan.h"

#include <gmock/gmock.h>

#include "lab/scenario/draw.h"

namespace sidelink::lab {
namespace {

using testing::ElementsAre;

std::vector<int> convoys_by_site(const Scenario& scenario) {
  std::vector<int> counts(scenario.city.sites);
  for (uint32_t convoy = 0; convoy < scenario.convoy_count(); ++convoy)
    ++counts[raw(plan_convoy(scenario, convoy).cars[0].site_first)];
  return counts;
}

TEST(Plan, PlacesConvoysEvenlyByZipfOrByList) {
  Scenario scenario;
  scenario.groups[0].count = 66;
  EXPECT_THAT(convoys_by_site(scenario), ElementsAre(22, 22, 22));
  scenario.groups[0].placement = Placement::kZipf;
  EXPECT_THAT(convoys_by_site(scenario), ElementsAre(36, 18, 12));
  scenario.groups[0].placement = Placement::kListed;
  scenario.groups[0].sites = {SiteId{2}, SiteId{0}};
  EXPECT_THAT(convoys_by_site(scenario), ElementsAre(33, 0, 33));
}

TEST(Plan, SitesThatTouchAreNeighbours) {
  const CitySpec city{.sites = 7};
  EXPECT_THAT(city.neighbours(SiteId{2}), ElementsAre(SiteId{1}, SiteId{4}, SiteId{5}));
  EXPECT_THAT(city.neighbours(SiteId{3}), ElementsAre(SiteId{0}, SiteId{1}, SiteId{4}, SiteId{6}));
}

TEST(Plan, ADetourGoesToANeighbourAndBack) {
  const Scenario scenario{.events = {{.fault = Fault::kDetour, .at = 1s, .until = 1060ms, .car = 1}}};
  const ConvoyPlan plan = plan_convoy(scenario, 0);
  EXPECT_TRUE(scenario.city.are_neighbours(plan.cars[1].site_at(1030ms), SiteId{0}));
  EXPECT_EQ(plan.cars[1].site_at(1060ms), SiteId{0});
  EXPECT_THAT(plan.cars[0].handoffs, testing::IsEmpty());
}

TEST(Plan, NumbersCarsThroughAllGroups) {
  Scenario scenario;
  scenario.groups = {{.count = 2}, {.count = 0}, {.count = 3, .receivers = 1, .cars = 2}};
  uint32_t expected = 1;
  for (uint32_t convoy = 0; convoy < 5; ++convoy) {
    const ConvoyPlan plan = plan_convoy(scenario, convoy);
    for (uint32_t position = 0; position < plan.cars.size(); ++position) {
      EXPECT_EQ(plan.cars[position].id, CarId{expected++});
      const CarPlace place = place_of(scenario, plan.cars[position].id);
      EXPECT_EQ(std::tie(place.group, place.convoy, place.position), std::tie(plan.group, convoy, position));
    }
  }
  EXPECT_EQ(expected - 1, scenario.car_count());
}

TEST(Plan, CarsFollowTheirLeaderToNeighbouringSites) {
  Scenario scenario;
  scenario.city.sites = 9;
  scenario.groups[0].handoff_every_s = {3, 5};
  const ConvoyPlan plan = plan_convoy(scenario, 4);
  const CarPlan& leader = plan.cars[0];
  ASSERT_GE(leader.handoffs.size(), 11);
  RunTime moved{};
  for (size_t i = 0; i < leader.handoffs.size(); ++i) {
    const Handoff& handoff = leader.handoffs[i];
    EXPECT_TRUE(scenario.city.are_neighbours(leader.site_at(moved), handoff.site));
    EXPECT_NEAR(to_seconds(handoff.outage.from - std::exchange(moved, handoff.outage.from)), 4, 1);
    EXPECT_EQ(plan.cars[1].handoffs[i].site, handoff.site);
    EXPECT_NEAR(to_seconds(plan.cars[1].handoffs[i].outage.from - moved), 0.45, 0.35);
  }
}

TEST(Plan, InAChainEveryCarButTheLastStreams) {
  Scenario scenario;
  scenario.groups = {{.receivers = 2, .chain = true, .cars = 4}};
  const ConvoyPlan plan = plan_convoy(scenario, 0);
  EXPECT_EQ(plan.cars[1].sessions.at(0).joins.size(), 2);
  EXPECT_EQ(plan.cars[2].sessions.at(0).joins.size(), 1);
  EXPECT_TRUE(plan.cars[3].sessions.empty());
  EXPECT_EQ(watch_spans(plan, 3, 1).size(), 1);
  EXPECT_TRUE(watch_spans(plan, 3, 0).empty());
}

TEST(Plan, AReceiverWatchesEachSessionFromItsJoinWhileItIsAlive) {
  Scenario scenario{.duration_s = 20};
  scenario.groups = {{.join_s = {1, 1}, .session_s = {8, 8}, .idle_s = {2, 2}}};
  scenario.events = {{.fault = Fault::kKillCar, .at = 3s, .until = 4s, .car = 1}};
  const ConvoyPlan plan = plan_convoy(scenario, 0);
  std::vector<int64_t> ends;
  for (const Span& span : watch_spans(plan, 1, 0)) ends.insert(ends.end(), {span.from / 1s, span.until / 1s});
  EXPECT_THAT(ends, ElementsAre(1, 3, 4, 8, 11, 18));
}

TEST(Plan, AClockNamesTheFirstTimeThatItGivesAReading) {
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    const Dice dice(seed);
    const CarClock clock{from_ms(dice[0].within({-1e6, 1e6})), dice[1].within({-500, 500})};
    const Instant reading = clock.read({}) + Duration(1 + dice[2].below(4'000'000'000));
    ASSERT_GE(clock.read(clock.when(reading)), reading);
    ASSERT_LT(clock.read(clock.when(reading) - 1us), reading);
  }
  const CarClock fast{.drift_ppm = 80};
  EXPECT_NEAR(to_ms(fast.read(1000s) - fast.read(0s)), 1'000'080, 0.002);
  EXPECT_EQ(fast.when(kNever), kEndOfTime);
}

}  // namespace
}  // namespace sidelink::lab

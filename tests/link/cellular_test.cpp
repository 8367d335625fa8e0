// The cellular legs, cells and backhaul, measured from outside, have the conditions that their scenario
// states.
#include "lab/link/cellular.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "lab/link/backhaul.h"
#include "lab/link/site.h"

namespace sidelink::lab {
namespace {

class Leg : public testing::Test {
 protected:
  CellularSpec& spec() { return scenario_.groups[0].cellular; }
  Scenario& scenario() { return scenario_; }
  const CarPlan& car() const { return plan_.cars[0]; }
  CellularLeg leg() {
    plan_ = plan_convoy(scenario_, 0);
    return {scenario_, plan_, 0};
  }

 private:
  Scenario scenario_;
  ConvoyPlan plan_;
};

TEST_F(Leg, AStallHoldsTheUplinkAndASlowLegAddsToBothWays) {
  spec() = {.leg_delay_ms = {5, 5}, .spike_share = 0};
  scenario().events = {{.fault = Fault::kStallUplink, .at = 1s, .until = 1400ms},
                       {.fault = Fault::kSlowLeg, .at = 2s, .until = 3s, .ms = 40}};
  CellularLeg slowed = leg();
  EXPECT_NEAR(to_ms(slowed.delay(Way::kUp, 1100ms)), 305, 0.01);
  EXPECT_EQ(slowed.delay(Way::kDown, 1100ms), 5ms);
  EXPECT_EQ(slowed.delay(Way::kDown, 2500ms), 45ms);
  EXPECT_EQ(slowed.least_delay(Way::kUp, {2s, 3s}), 45ms);
  EXPECT_EQ(slowed.least_delay(Way::kUp, {2900ms, 3100ms}), 5ms);
}

TEST_F(Leg, DelaysAreUniformAndHeldAsStated) {
  spec().spike_share = 0;
  CellularLeg measured = leg();
  double sum_ms = 0, samples = 0, changes = 0, equal_ways = 0;
  Duration least = 1h, most{}, last{};
  for (RunTime time{}; time < 1000s; time += 1ms, ++samples) {
    const Duration delay = measured.delay(Way::kUp, time);
    sum_ms += to_ms(delay);
    least = std::min(least, delay);
    most = std::max(most, delay);
    changes += std::exchange(last, delay) == delay ? 0 : 1;
    equal_ways += measured.delay(Way::kDown, time) == delay ? 1 : 0;
  }
  EXPECT_NEAR(sum_ms / samples, 10.75, 0.25);
  EXPECT_NEAR(to_ms(least), 1.5, 0.02);
  EXPECT_NEAR(to_ms(most), 20, 0.02);
  EXPECT_GE(least, spec().leg_delay_min());
  EXPECT_NEAR(samples / changes, 100, 4);
  EXPECT_LT(equal_ways / samples, 0.01);
}

TEST_F(Leg, SpikesHaveTheStatedShareAndLengthsInBothDirections) {
  spec().hold_ms = 0;
  CellularLeg measured = leg();
  std::vector<Duration> lengths{Duration{}};
  Duration total{};
  for (RunTime time{}; time < 10h; time += 10ms) {
    if (measured.delay(Way::kUp, time) == 120ms) {
      ASSERT_EQ(measured.delay(Way::kDown, time), 120ms);
      lengths.back() += 10ms;
      total += 10ms;
    } else if (lengths.back() > 0ms) {
      lengths.emplace_back();
    }
  }
  lengths.pop_back();
  EXPECT_NEAR(to_seconds(total) / 36e3, 0.01, 0.001);
  EXPECT_NEAR(to_ms(total) / static_cast<double>(lengths.size()), 200, 8);
  EXPECT_NEAR(to_ms(std::ranges::min(lengths)), 50, 10);
}

TEST_F(Leg, ABatchIsLostCopiedAndOvertakenOneDatagramAtATime) {
  spec().hold_ms = spec().spike_share = 0;
  spec().duplicate_share = 0.05;
  CellularLeg measured = leg();
  double lost = 0, copied = 0, overtaking = 0;
  for (uint32_t turn = 0; turn < 200'000; ++turn) {
    lost += measured.lost(Way::kUp, 1s, turn) ? 1 : 0;
    copied += measured.duplicated(Way::kUp, 1s, turn) ? 1 : 0;
    overtaking += measured.delay(Way::kUp, 1s, turn + 1) < measured.delay(Way::kUp, 1s, turn) ? 1 : 0;
  }
  EXPECT_NEAR(lost / 200e3, 0.001, 0.0003);
  EXPECT_NEAR(copied / 200e3, 0.05, 0.002);
  EXPECT_NEAR(overtaking / 200e3, 0.5, 0.01);
}

TEST_F(Leg, ATraceReplacesDelaysAndSpikes) {
  spec().traces = {std::make_shared<Trace>(Trace{{}, {0ms, 750ms, 1000ms}, {8, 48}})};
  CellularLeg measured = leg();
  Duration sum{};
  for (RunTime time{}; time < 100s; time += 1ms) sum += measured.delay(Way::kDown, time);
  EXPECT_EQ(sum / 100'000, 18ms);
  EXPECT_EQ(spec().leg_delay_min(), 8ms);
}

TEST_F(Leg, OutagesTakeTheModemDownAndAHandoffChangesTheAddress) {
  scenario().groups[0].handoff_every_s = {10, 10};
  spec().handoff_outage_ms = {30, 30};
  spec().handoff_new_address = true;
  scenario().events = {{.fault = Fault::kCellOutage, .at = 2s, .until = 3s, .sites = {SiteId{0}}},
                       {.fault = Fault::kCellOutage, .at = 12s, .until = 13s, .sites = {SiteId{0}}}};
  const CellularLeg measured = leg();
  EXPECT_TRUE(measured.modem_up(1999ms));
  EXPECT_TRUE(measured.in_cell_outage(2s) && !measured.modem_up(2s));
  EXPECT_TRUE(!measured.in_cell_outage(10'029ms) && !measured.modem_up(10'029ms));
  EXPECT_TRUE(measured.modem_up(10'030ms));
  EXPECT_TRUE(measured.modem_up(12'500ms));  // it has left that site
  EXPECT_EQ(measured.address_at(9s), 0);
  EXPECT_EQ(measured.address_at(21s), 2);
}

TEST(CellQueue, ServesAtItsRateAndDropsWhatWouldWaitTooLong) {
  CellQueue queue;
  RunTime last{};
  int admitted = 0;
  for (int i = 0; i < 1000; ++i) {
    if (const auto passed = queue.admit(1s, 1250, 10)) {
      last = *passed;
      ++admitted;
    }
  }
  EXPECT_EQ(admitted, 201);
  EXPECT_EQ(last, 1201ms);
  EXPECT_EQ(queue.admit(2s, 1250, 10), 2001ms);
}

TEST(BackhaulModel, ReachesOnlyNeighboursAndLosesAsStated) {
  Scenario scenario;
  scenario.city = {.sites = 9, .backhaul_delay_ms = 2, .backhaul_loss = 0.1};
  const BackhaulModel backhaul(scenario);
  EXPECT_EQ(backhaul.reach(SiteId{0}, SiteId{0}), 0ms);
  EXPECT_EQ(backhaul.reach(SiteId{0}, SiteId{4}), 2ms);
  EXPECT_EQ(backhaul.reach(SiteId{2}, SiteId{3}), std::nullopt);
  double arrived = 0;
  for (uint32_t turn = 0; turn < 20'000; ++turn)
    arrived += backhaul.carry(SiteId{0}, SiteId{8}, 1s, turn) == 1002ms ? 1 : 0;
  EXPECT_NEAR(arrived / 20e3, 0.9, 0.01);
}

TEST(BackhaulModel, AHeldCutDelaysWhatAnotherWouldLose) {
  Scenario scenario;
  scenario.events = {{.fault = Fault::kCut, .at = 1s, .until = 3s, .sites = {SiteId{0}}, .held = true},
                     {.fault = Fault::kCut, .at = 1s, .until = 2s, .sites = {SiteId{2}}}};
  const BackhaulModel backhaul(scenario);
  EXPECT_EQ(backhaul.carry(SiteId{0}, SiteId{1}, 1s, 0), 3001ms);
  EXPECT_EQ(backhaul.carry(SiteId{0}, SiteId{2}, 1s, 0), std::nullopt);
}

TEST(BackhaulModel, CutsStopExactlyTheDirectionsThatTheyName) {
  // Whether site 0 hears cars, reaches cars, hears site 1, reaches site 1, and reaches site 2.
  const auto ways = [](CutFrom from, bool one_way) {
    Scenario scenario;
    scenario.events = {{.fault = Fault::kCut,
                        .at = 1s,
                        .until = 2s,
                        .sites = {SiteId{0}},
                        .from = from,
                        .from_sites = {SiteId{1}},
                        .one_way = one_way}};
    const BackhaulModel backhaul(scenario);
    const auto connects = [&](SiteId source, SiteId to, RunTime time) {
      return backhaul.carry(source, to, time, 0).has_value();
    };
    EXPECT_TRUE(connects(SiteId{1}, SiteId{2}, 1s) && connects(SiteId{0}, SiteId{1}, 2s));
    return fmt::format("{:d}{:d}{:d}{:d}{:d}", backhaul.hears_cars(SiteId{0}, 1s),
                       backhaul.reaches_cars(SiteId{0}, 1s), connects(SiteId{1}, SiteId{0}, 1s),
                       connects(SiteId{0}, SiteId{1}, 1s), connects(SiteId{0}, SiteId{2}, 1s));
  };
  EXPECT_EQ(ways(CutFrom::kAll, false), "00000");
  EXPECT_EQ(ways(CutFrom::kAll, true), "10100");
  EXPECT_EQ(ways(CutFrom::kCars, false), "00111");
  EXPECT_EQ(ways(CutFrom::kRelays, false), "11000");
  EXPECT_EQ(ways(CutFrom::kListed, false), "11001");
}

}  // namespace
}  // namespace sidelink::lab

// The direct link, measured from outside, has the conditions that its scenario states.
#include "lab/link/direct.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "lab/link/site.h"

namespace sidelink::lab {
namespace {

Scenario many_convoys() {
  Scenario scenario;
  scenario.groups[0].count = 100'000;
  return scenario;
}

double mean(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / static_cast<double>(values.size());
}

// The lengths, in ms, of the whole runs of samples for which `inside` holds.
std::vector<double> run_lengths(Duration step, RunTime end, const auto& inside) {
  std::vector<double> lengths;
  RunTime began = kEndOfTime;
  bool was_inside = true;
  for (RunTime time{}; time < end; time += step) {
    const bool is_inside = inside(time);
    if (is_inside && !was_inside) began = time;
    if (!is_inside && was_inside && began != kEndOfTime) lengths.push_back(to_ms(time - began));
    was_inside = is_inside;
  }
  return lengths;
}

struct LossShares {
  double first = 0;  // of the first receiver
  double both = 0;   // of the first two at once
};

LossShares measure_loss(const Scenario& scenario, uint32_t convoys, RunTime end, Duration step) {
  LossShares lost;
  double samples = 0;
  for (uint32_t convoy = 0; convoy < convoys; ++convoy) {
    const ConvoyPlan plan = plan_convoy(scenario, convoy);
    DirectConditions conditions(scenario, plan);
    for (RunTime time{}; time < end; time += step, ++samples) {
      const bool first = conditions.lost(0, 1, time);
      lost.first += first ? 1 : 0;
      lost.both += first && conditions.lost(0, 2, time) ? 1 : 0;
    }
  }
  return {lost.first / samples, lost.both / samples};
}

TEST(DirectLink, LosesFourPercentAndHalfOfItTogether) {
  const LossShares lost = measure_loss(many_convoys(), 2000, 40s, 97ms);
  EXPECT_NEAR(lost.first, 0.0396, 0.003);
  EXPECT_NEAR(lost.both, 0.02, 0.003);
}

TEST(DirectLink, IsInItsSteadyStateFromTheFirstInstant) {
  EXPECT_NEAR(measure_loss(many_convoys(), 40'000, 1us, 1us).first, 0.0396, 0.003);
}

TEST(DirectLink, SharedSaysHowMuchLossHitsReceiversTogether) {
  Scenario scenario = many_convoys();
  scenario.groups[0].direct.shared = 1;
  const LossShares together = measure_loss(scenario, 300, 40s, 97ms);
  EXPECT_EQ(together.both, together.first);
  scenario.groups[0].direct.shared = 0;
  EXPECT_LT(measure_loss(scenario, 300, 40s, 97ms).both, 0.004);
}

TEST(DirectLink, FadesHaveTheStatedMeanLength) {
  Scenario scenario = many_convoys();
  scenario.groups[0].direct.burst_loss = 0;
  const ConvoyPlan plan = plan_convoy(scenario, 0);
  DirectConditions conditions(scenario, plan);
  const auto fades = run_lengths(20us, 100s, [&](RunTime time) { return conditions.lost(0, 1, time); });
  EXPECT_NEAR(mean(fades), 1.0, 0.08);
  EXPECT_NEAR(mean(fades) * static_cast<double>(fades.size()) / 100e3, 0.02, 0.002);
}

TEST(DirectLink, BurstsHaveTheStatedLengthsAndLevels) {
  Scenario scenario = many_convoys();
  scenario.groups[0].direct.fade_loss = 0;
  scenario.groups[0].direct.shared = 1;
  const ConvoyPlan plan = plan_convoy(scenario, 0);
  DirectConditions conditions(scenario, plan);
  std::vector<double> levels;
  const auto bursts = run_lengths(50ms, 24h, [&](RunTime time) {
    if (conditions.in_burst(0, 1, time)) levels.push_back(conditions.loss_chance(0, 1, time));
    return conditions.in_burst(0, 1, time);
  });
  EXPECT_NEAR(mean(bursts), 2500, 100);
  EXPECT_NEAR(std::ranges::min(bursts), 1000, 60);
  EXPECT_NEAR(mean(levels), 0.6, 0.03);
  EXPECT_NEAR(std::ranges::min(levels), 0.2, 0.01);
  EXPECT_NEAR(std::ranges::max(levels), 1.0, 0.01);
}

TEST(DirectLink, DependsOnTimeAloneAndIsTheSameBothWays) {
  const Scenario scenario = many_convoys();
  const ConvoyPlan plan = plan_convoy(scenario, 7);
  DirectConditions busy(scenario, plan);
  std::vector<double> chances;
  for (RunTime time{}; time < 60s; time += 1ms) chances.push_back(busy.loss_chance(0, 2, time));
  DirectConditions sparse(scenario, plan);
  for (size_t i = 0; i < 2000; ++i) {
    const size_t ms = Dice(i).below(chances.size());  // in any order
    ASSERT_EQ(sparse.loss_chance(2, 0, ms * 1ms), chances[ms]);
  }
}

TEST(DirectLink, ATraceReplacesFadesAndBursts) {
  Scenario scenario = many_convoys();
  scenario.groups[0].direct.traces = {std::make_shared<Trace>(Trace{{}, {0ms, 800ms, 1000ms}, {0, 0.5}})};
  const LossShares lost = measure_loss(scenario, 200, 10s, 7ms);
  EXPECT_NEAR(lost.first, 0.1, 0.003);
  EXPECT_NEAR(lost.both, 0.01, 0.004);  // each link has an offset of its own
}

TEST(DirectLink, ABlackoutHitsOnlyItsSiteGroupAndTime) {
  Scenario scenario;
  scenario.groups[0].direct.fade_loss = scenario.groups[0].direct.burst_loss = 0;
  scenario.groups.push_back(scenario.groups[0]);
  scenario.events = {{.at = 1s, .until = 2s, .sites = {SiteId{0}}, .level = 0.6, .group = 0}};
  const auto chance = [&](uint32_t convoy, RunTime time) {
    const ConvoyPlan plan = plan_convoy(scenario, convoy);
    return DirectConditions(scenario, plan).loss_chance(0, 1, time);
  };
  EXPECT_DOUBLE_EQ(chance(0, 1500ms), 0.6);
  EXPECT_EQ(chance(0, 999ms) + chance(0, 2s) + chance(1, 1500ms) + chance(20, 1500ms), 0);
  EXPECT_NEAR(measure_loss(scenario, 1, 2s, 50us).first, 0.3, 0.01);
  scenario.events[0].car = 2;
  EXPECT_EQ(chance(0, 1500ms), 0);
  scenario.events[0].car = 1;
  EXPECT_DOUBLE_EQ(chance(0, 1500ms), 0.6);
}

class LosslessChannel : public testing::Test {
 protected:
  LosslessChannel() { spec().fade_loss = spec().burst_loss = 0; }
  DirectSpec& spec() { return scenario_.groups[0].direct; }

  // What becomes of full datagrams handed to the radio at that interval.
  std::vector<DirectChannel::Reception> send(size_t count, Duration interval, double airtime_excess = 0) {
    const ConvoyPlan plan = plan_convoy(scenario_, 0);
    DirectChannel channel(scenario_, plan);
    std::vector<DirectChannel::Reception> receptions;
    for (size_t i = 0; i < count; ++i)
      receptions.push_back(channel.receive(0, 1, channel.transmit(0, i * interval, 1172), airtime_excess));
    return receptions;
  }

 private:
  Scenario scenario_;
};

TEST_F(LosslessChannel, DatagramsLeaveAtTheRadiosRateAndKeepTheirOrder) {
  spec().reorder_share = 0;
  const auto receptions = send(100, 0us);
  EXPECT_TRUE(std::ranges::is_sorted(receptions, {}, &DirectChannel::Reception::arrival));
  EXPECT_NEAR(to_ms(receptions.back().arrival), 40 + 2.25, 0.75);
}

TEST_F(LosslessChannel, WhatWouldWaitPastTheDeadlineIsDroppedAndHoldsUpNothing) {
  spec().reorder_share = 0;
  const auto receptions = send(10'000, 200us);
  size_t carried = 0;
  for (size_t i = 0; i < receptions.size(); ++i) {
    if (receptions[i].arrival == kEndOfTime) continue;
    ++carried;
    EXPECT_LT(receptions[i].arrival - i * 200us, 60ms);
  }
  EXPECT_NEAR(carried, 5'000, 150);
}

TEST_F(LosslessChannel, DelaysReorderingAndCopiesAreAsStated) {
  spec().reorder_ms = {4, 6};
  spec().duplicate_share = 0.1;
  std::vector<double> plain, held;
  double copies = 0;
  RunTime sent{};
  for (const auto& reception : send(50'000, 20ms)) {
    const double delay_ms = to_ms(reception.arrival - std::exchange(sent, sent + 20ms)) - 0.4;
    (delay_ms <= 3 ? plain : held).push_back(delay_ms);
    copies += reception.duplicate == kEndOfTime ? 0 : 1;
  }
  EXPECT_NEAR(mean(plain), 2.25, 0.02);
  EXPECT_NEAR(std::ranges::min(plain), 1.5, 0.01);
  EXPECT_NEAR(mean(held), 7.25, 0.1);
  EXPECT_NEAR(static_cast<double>(held.size()) / 50e3, 0.02, 0.002);
  EXPECT_NEAR(copies / 50e3, 0.1, 0.005);
}

TEST_F(LosslessChannel, CrowdingLosesInProportionToOtherAirtime) {
  spec().crowding = 0.5;
  const auto lost =
      std::ranges::count(send(50'000, 1ms, 0.2), kEndOfTime, &DirectChannel::Reception::arrival);
  EXPECT_NEAR(static_cast<double>(lost) / 50e3, 0.1, 0.005);
}

TEST(Airtime, AnswersForTheLastSecond) {
  Airtime airtime;
  for (RunTime time{}; time < 5s; time += 10ms) {
    airtime.count(time, 1000, true);
    airtime.count(time, time < 4s ? 900 : 100, false);
  }
  EXPECT_DOUBLE_EQ(airtime.excess(5s), 0.1);
  EXPECT_DOUBLE_EQ(airtime.excess(4500ms), 0.5);
  EXPECT_EQ(airtime.excess(6600ms), 0);
}

}  // namespace
}  // namespace sidelink::lab

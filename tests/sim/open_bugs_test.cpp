// Runs of the whole product that break a promise today. The README's known issues name each test.
#include <gmock/gmock.h>

#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {
namespace {

// Some seed, from the first on, is expected to break that clause.
void expect_known_breach(const std::string& text, const std::string& clause, uint64_t seeds = 1) {
  const auto kept = testing::Not(testing::HasSubstr("[" + clause + "]"));
  Scenario scenario = scenario_from(text);
  std::string verdict;
  for (scenario.seed = 1; scenario.seed <= seeds && testing::Value(verdict, kept); ++scenario.seed)
    verdict = judged_run(scenario, 1).verdict;
  known_bug([&] { EXPECT_THAT(verdict, kept); });
}

TEST(KnownBug, DeliveredBytesGoUnbilledIfTheCarsAndTheirLoneRelayAllLoseTheirCounts) {
  expect_known_breach(R"(
    duration_s = 12
    city.sites = 3
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 4, do = "kill", site = [1, 2], for_s = 5},
              {at_s = 8, do = "kill", site = [0], for_s = 1, disk = "empty"},
              {at_s = 8, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 4000},
              {at_s = 8, do = "kill_car", convoy = 0, car = 1, for_s = 1, disk = "old", ms = 4000}])",
                      "ledger.incomplete");
}

TEST(KnownBug, AStreamOnACrowdedChannelNeitherStartsNorSaysThatItWaits) {
  expect_known_breach(R"(
    duration_s = 8
    city.sites = 4
    events = [{at_s = 0, do = "pause", site = [3], for_s = 8}]
    video = {bitrate_mbps = 2, adaptive = true, built_in = true}
    convoys = [{count = 3, channel = 3, cars = 5, receivers = 3, chain = true, session_s = [0.2, 4], idle_s = [0, 0.5]}])",
                      "failover.stream_did_not_start", 60);
}

}  // namespace
}  // namespace sidelink::lab::sim

// One stream that is alone on its channel, where loss is scattered, the cell is slow, or strangers crowd the
// air.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "lab/check/convoy.h"
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

constexpr const char* kRealCamera = R"(
  video = {adaptive = true, built_in = true, capture_ms = 8, encode_ms = 6, decode_ms = 2.5}
)";

auto summary_of(const std::string& text, bool adaptive = true) {
  Scenario scenario = scenario_from(kRealCamera + text);
  scenario.groups.front().video.adaptive = adaptive;
  const check::Judgement judgement = judged_run(scenario, 1);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  return judgement.summary;
}

TEST(HardStreets, BehindASlowCellSmallerFramesAreMissedLess) {
  const std::string street = R"(
    duration_s = 20
    direct.burst_loss = 0
    cellular.leg_delay_ms = [15, 40]
    convoys = [{count = 3, receivers = 1}])";
  const auto shrunk = summary_of(street);
  EXPECT_LT(shrunk["frames"]["missed_share"],
            0.75 * summary_of(street, false)["frames"]["missed_share"].get<double>());
  EXPECT_LT(shrunk["frames"]["shrunk_without_trouble"], shrunk["frames"]["due"].get<int>() / 100);
}

TEST(HardStreets, BehindASlowCellFewRepairsAreBoughtThatComeLate) {
  const auto cellular = summary_of(R"(
    duration_s = 30
    direct.burst_loss = 0
    cellular.leg_delay_ms = [3, 40]
    convoys = [{count = 4, receivers = 1}])",
                                   false)["cellular"];
  const double repairs = cellular["share"].get<double>() - cellular["control_share"].get<double>();
  EXPECT_LT(repairs * cellular["late_share"].get<double>(), 0.004);
}

TEST(HardStreets, FramesHaveTheirFullSizeAgainOnceTheCellIsQuick) {
  const ScratchFolder folder;
  const Scenario scenario = scenario_from(kRealCamera + std::string(R"(
    duration_s = 22
    direct = {fade_loss = 0.04, burst_loss = 0}
    cellular = {leg_delay_ms = [1, 5], spike_share = 0}
    convoys = [{count = 1, receivers = 1}]
    events = [{at_s = 1, do = "slow_leg", convoy = 0, car = 0, ms = 40, for_s = 10}])"));
  ASSERT_TRUE(simulate(scenario, {folder / "out", 1}));
  const auto onlooker = [](const check::Convoy& convoy) {
    const auto shrunk = [&](Duration from, Duration until) {
      const auto frames = convoy.streams().front().frames_in(Instant{from}, Instant{until});
      return std::ranges::count_if(frames, &check::Frame::shrunk);
    };
    EXPECT_GT(shrunk(8s, 11s), 80);
    EXPECT_EQ(shrunk(20s, 22s), 0);
  };
  EXPECT_TRUE(check::judge(folder / "out", 1, onlooker).value().passed);
}

TEST(HardStreets, OneWeakViewerLeavesMostOfTheOthersFramesWholeInShortStreamsToo) {
  const auto summary = summary_of(R"(
    duration_s = 40
    direct.burst_loss = 0
    convoys = [{count = 1, sites = [0], session_s = [6, 10]}]
    events = [{at_s = 0, do = "blackout", site = 0, car = 3, level = 0.3}])");
  EXPECT_LT(summary["frames"]["small_share"], 0.4);
  EXPECT_LE(summary["frames"]["softened_share_max"], 0.25);
}

TEST(HardStreets, AmongStrangersAStreamSendsFewerShortMessagesAndKeepsItsSize) {
  const auto among = [](double crowding) {
    return summary_of(fmt::format(R"(
      duration_s = 8
      direct = {{burst_loss = 0, crowding = {}}}
      convoys = [{{count = 2}}])",
                                  crowding));
  };
  const auto crowded = among(0.5);
  EXPECT_LT(crowded["direct"]["extra_airtime_share"],
            0.7 * among(0)["direct"]["extra_airtime_share"].get<double>());
  EXPECT_GT(crowded["video"]["mbps_mean"], 3.5);
}

// The rounds alone take 0.19% of the stream.
TEST(HardStreets, LittleIsSpentOnRelaysThatAreAllTooFarForAnyRepair) {
  const auto summary = summary_of(R"(
    duration_s = 30
    direct.burst_loss = 0
    cellular.leg_delay_ms = [30, 37]
    convoys = [{count = 1}])",
                                  false);
  EXPECT_LT(summary["cellular"]["share"], 0.003);
}

}  // namespace
}  // namespace sidelink::lab::sim

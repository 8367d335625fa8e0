// The whole product where credit is scarce: a stream at the least rate, and a channel that drops notices.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "lab/sim/random_scenario.h"
#include "sim/judged_run.h"

namespace sidelink::lab::sim {
namespace {

TEST(ThinStream, IsStillRescuedWithinTheCap) {
  for (int seed = 1; seed <= 5; ++seed) {
    const std::string text = fmt::format(R"(
      seed = {}
      duration_s = 12
      city.sites = 4
      [[convoys]]
      count = 1
      cars = 4
      receivers = 3
      handoff_every_s = [100, 100]
      video.bitrate_mbps = 1
      direct = {{fade_loss = 0.05, burst_loss = 0}}
      cellular = {{overhead_bytes = 100, leg_delay_ms = [1, 5]}})",
                                         seed);
    const check::Judgement judgement = judged_run(scenario_from(text));
    EXPECT_EQ(judgement.summary["violations"]["budget"], 0) << judgement.verdict;
    EXPECT_EQ(judgement.summary["violations"]["failover"], 0) << judgement.verdict;
    EXPECT_GE(judgement.summary["frames"]["rescued"], 1) << "seed " << seed;
  }
}

TEST(ThinStream, FailsOverInTimeWhenThreeRelaysFailTogether) {
  expect_no_breach(R"(
    duration_s = 8
    city.sites = 5
    video.bitrate_mbps = 0.5
    direct = {burst_loss = 0.1, shared = 1}
    cellular.leg_delay_ms = [1, 5]
    convoys = [{count = 8, sites = [4, 3], start_s = [0, 3]}]
    events = [{at_s = 0.4, do = "pause", site = [0], for_s = 2.8},
              {at_s = 0.9, do = "lag", site = [1], for_s = 3.5, ms = 52},
              {at_s = 1.4, do = "lag", site = [3], for_s = 3, ms = 215}])",
                   "failover.no_repair_path", 20);
}

// Such legs make every relay seem poor. With no ration on tries, the path took over 5% of the video's bytes.
TEST(ThinStream, LeavesHalfItsBudgetToRescuesThoughEveryRelaySeemsSlow) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    duration_s = 20
    city.sites = 5
    video.bitrate_mbps = 0.5
    direct.fade_loss = 0.05
    cellular.leg_delay_ms = [3, 40]
    convoys = [{count = 20}])"));
  EXPECT_LT(judgement.summary["cellular"]["control_share"], 0.04);
}

// The others' rescues leave nothing spare, and it has had no money for a second relay.
TEST(ThinStream, AReceiverLeavesARelayThatLosesTheOthersRepairs) {
  expect_no_breach(R"(
    duration_s = 8
    city.sites = 3
    video.bitrate_mbps = 1
    direct = {fade_loss = 0.05, burst_loss = 0.3, shared = 0}
    cellular.overhead_bytes = 100
    convoys = [{count = 30, sites = [0]}]
    events = [{at_s = 0, do = "kill", site = [1, 2], for_s = 4},
              {at_s = 4.5, do = "drop_repairs", site = [0], for_s = 3.5}])",
                   "failover.no_repair_path", 1);
}

// Bursts take its summonses, and the gaps between its tries have grown while the other relays were down.
TEST(AnyStream, EveryReceiverGetsPastARelayThatLosesRepairsJustAfterTheOthersRestart) {
  for (const auto& [mbps, overhead] : {std::pair{4.0, 28}, {1.0, 100}, {0.5, 28}}) {
    const std::string text = fmt::format(R"(
      duration_s = 8
      city.sites = 3
      video.bitrate_mbps = {}
      direct = {{fade_loss = 0.05, burst_loss = 0.3, shared = 0}}
      cellular.overhead_bytes = {}
      convoys = [{{count = 30, sites = [0]}}]
      events = [{{at_s = 0, do = "kill", site = [1, 2], for_s = 4}},
                {{at_s = 4.5, do = "drop_repairs", site = [0], for_s = 3.5}}])",
                                         mbps, overhead);
    expect_no_breach(text, "failover.no_repair_path", 4);
  }
}

// In this seed, answers go out at a relay that loses repairs just as the other relay is being called.
TEST(ThinStream, RoundsAlternateThoughACallToTheOtherRelayIsUnderWay) {
  const check::Judgement judgement = judged_run(random_scenario(810000638), 1);
  EXPECT_EQ(judgement.summary["violations"]["failover"], 0) << judgement.verdict;
}

// The search must leave enough to use that relay, which must keep tries that have reports in them.
TEST(ThinStream, FailsOverInTimeToARelayThatHasJustRestarted) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    seed = 4
    duration_s = 15
    city.sites = 5
    video.bitrate_mbps = 0.5
    direct.fade_loss = 0.1
    cellular.spike_share = 0.05
    convoys = [{count = 16, sites = [0], handoff_every_s = [2, 5]}]
    events = [{at_s = 8, do = "kill", site = [0, 1, 2], for_s = 6},
              {at_s = 8, do = "kill", site = [3, 4], for_s = 1.5}])"));
  EXPECT_LE(judgement.summary["failover_ms_max"], 2000);
}

// While a failover's bytes were kept from overdue receivers too, these streams had 37 rescues.
TEST(ThinStream, HasMoreThanOneRescueInItsFirstThreeSecondsOnAverage) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    duration_s = 3
    video.bitrate_mbps = 0.5
    direct = {fade_loss = 0.15, burst_loss = 0}
    convoys = [{count = 40}])"));
  EXPECT_GE(judgement.summary["frames"]["rescued"], 44);
}

// In this seed both relays wake from a pause and say that they are unfit, while an old echo is still graded.
TEST(UnfitRelays, AreUsedAtOnceByAReceiverThatHasNoOther) {
  const check::Judgement judgement = judged_run(random_scenario(830001287), 1);
  EXPECT_EQ(judgement.summary["violations"]["failover"], 0) << judgement.verdict;
}

// Nothing is lost but in short fades, and no packet is overtaken, so jitter alone makes a request needless.
TEST(ThinStream, LearnsHowLateTheSecondOfTwoPacketsCanBe) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    duration_s = 10
    video.bitrate_mbps = 0.5
    direct = {fade_loss = 0.05, burst_loss = 0, reorder_share = 0}
    convoys = [{count = 20}])"));
  EXPECT_LT(judgement.summary["cellular"]["spurious_share"], 0.07);
}

// The welcome's credit goes on tries that no relay hears, and then the direct link fails altogether.
TEST(SwampedChannel, ReceiversGetTheirCreditThoughTheEndOfEachFrameIsDropped) {
  for (int seed = 1; seed <= 2; ++seed) {
    const check::Judgement judgement = judged_run(scenario_from(fmt::format(R"(
      seed = {}
      duration_s = 6
      city.sites = 3
      [[convoys]]
      count = 7
      channel = 7
      cars = 3
      receivers = 2
      handoff_every_s = [100, 100]
      video = {{bitrate_mbps = 6, adaptive = false}}
      direct = {{burst_loss = 0.3, burst_s = [3, 4], burst_level = [1, 1]}}
      cellular.overhead_bytes = 100
      [[events]]
      at_s = 0
      do = "cut"
      for_s = 2
      site = [0, 1, 2]
      from = "cars")",
                                                                            seed)));
    EXPECT_TRUE(judgement.passed) << judgement.verdict;
  }
}

// Three streams and their beacons need more than all of the air, so radios drop what follows a frame. How
// many frames get through is chance, so every run must keep the promises, and some must show hardly any.
TEST(SwampedChannel, ReceiversHaveAPathThoughNoFrameArrivesWhole) {
  int swamped = 0;
  for (int seed = 1; seed <= 10; ++seed) {
    const check::Judgement judgement = judged_run(scenario_from(fmt::format(R"(
      seed = {}
      duration_s = 6
      city.sites = 3
      events = [{{at_s = 0, do = "cut", for_s = 2, site = [0, 1, 2], from = "cars"}},
                {{at_s = 2, do = "blackout", for_s = 4, site = [0, 1, 2], level = 1}}]
      [[convoys]]
      count = 7
      channel = 7
      cars = 3
      receivers = 2
      beacons = true
      handoff_every_s = [100, 100]
      video = {{bitrate_mbps = 6, adaptive = false}}
      direct = {{channel_share = 1, burst_loss = 0}}
      cellular.overhead_bytes = 100)",
                                                                            seed)));
    EXPECT_TRUE(judgement.passed) << judgement.verdict;
    swamped += judgement.summary["frames"]["shown"] < 30 ? 1 : 0;
  }
  EXPECT_GE(swamped, 2);
}

}  // namespace
}  // namespace sidelink::lab::sim

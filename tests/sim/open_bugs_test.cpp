// Runs of the whole product that break a promise today. docs/known-issues.md names each test.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "lab/sim/healed.h"
#include "lab/sim/random_scenario.h"
#include "sim/known_breach.h"

namespace sidelink::lab::sim {
namespace {

// That scenario of the fault search is expected to break that clause. Any change of timing moves the bug to
// other seeds of the scenario, so those are tried next.
void expect_known_breach_in_search(uint64_t seed, const std::string& clause) {
  const auto kept = testing::Not(testing::HasSubstr("[" + clause + "]"));
  Scenario scenario = random_scenario(seed);
  std::string verdict = judged_run(scenario, 1).verdict;
  for (scenario.seed = 1; scenario.seed <= 60 && testing::Value(verdict, kept); ++scenario.seed)
    verdict = judged_run(scenario, 1).verdict;
  known_bug([&] { EXPECT_THAT(verdict, kept); });
}

void expect_no_breach_in_search(uint64_t seed, const std::string& clause) {
  EXPECT_THAT(judged_run(random_scenario(seed), 1).verdict,
              testing::Not(testing::HasSubstr("[" + clause + "]")));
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

// No relay runs to count its tries, and no other car hears the counts that it would leave with them.
TEST(KnownBug, TriesAtDeadRelaysGoUnbilledIfNoCarHearsTheirCarAndItLosesItsDisk) {
  expect_known_breach(R"(
    duration_s = 10
    city.sites = 3
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 3, do = "kill", site = [0, 1, 2], for_s = 4},
              {at_s = 3, do = "blackout", site = 0, for_s = 4, level = 1},
              {at_s = 6.5, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 3500}])",
                      "ledger.incomplete");
}

TEST(Downlinks, ToARestartingCarAreBilledThoughTheirRelayCanSaveNothingAndDies) {
  expect_no_breach(R"(
    duration_s = 10
    city.sites = 1
    video.bitrate_mbps = 0.5
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 3, do = "full_disk", site = [0], for_s = 4},
              {at_s = 4, do = "kill_car", convoy = 0, car = 0, for_s = 0.1},
              {at_s = 6, do = "kill", site = [0], for_s = 2}])",
                   "ledger.incomplete", 20);
}

// Viewers join while their relay is dead, and the radio loses that share of datagrams.
std::string joins_in_a_blackout(double level) {
  return fmt::format(R"(
    duration_s = 6
    city.sites = 3
    video.bitrate_mbps = 2
    convoys = [{{count = 8, sites = [0]}}]
    events = [{{at_s = 0, do = "kill", site = [0], for_s = 6}},
              {{at_s = 0, do = "blackout", site = [0], for_s = 5, level = {}}}])",
                     level);
}

TEST(KnownBug, AReceiverThatHearsItsSenderTooBadlyToJoinHasNoRepairPath) {
  expect_known_breach(joins_in_a_blackout(0.93), "failover.no_path_before_joining", 100);
}

TEST(LateJoins, AReceiverThatLosesMostOfItsSendersDatagramsHasARepairPath) {
  expect_no_breach(joins_in_a_blackout(0.85), "failover.no_path_before_joining", 8);
  expect_no_breach_in_search(840002932, "failover.no_path_before_joining");
}

// It has heard some of the stream, and then loses the offers for most of its 2 s.
TEST(KnownBug, AViewerThatJoinsInABurstHasItsPathLate) {
  expect_known_breach_in_search(840000516, "failover.no_path_before_joining");
}

// It restarts 39 ms before the radio goes out for 2.5 s, and its relay is paused meanwhile.
TEST(KnownBug, AViewerOfASlowStreamThatRestartsIntoABlackoutHasItsPathLate) {
  expect_known_breach_in_search(857001111, "failover.no_repair_path");
}

// Every message that could have bounded the clocks was slow, so the viewer cannot know the frame to be in
// time.
TEST(KnownBug, AWholeFrameIsWithheldWhileTheClocksAreInDoubt) {
  expect_known_breach_in_search(77000001436, "failover.withheld_in_doubt");
}

TEST(KnownBug, OneOfAThinStreamsReceiversGoesSecondsWithoutARescue) {
  expect_known_breach(R"(
    duration_s = 25
    city.sites = 9
    video.bitrate_mbps = 0.5
    direct.fade_loss = 0.15
    convoys = [{count = 4, sites = [4], start_s = [0, 3]}])",
                      "failover.rescues_stopped", 80);
}

TEST(KnownBug, BriefStreamsAtTheLeastRateEndBeforeTheyHaveEarnedARescue) {
  expect_known_breach(R"(
    duration_s = 20
    city.sites = 3
    video.bitrate_mbps = 0.5
    direct.fade_loss = 0.05
    convoys = [{count = 6, sites = [0], session_s = [0.2, 2], idle_s = [0.5, 1]}]
    events = [{at_s = 1, do = "kill", site = [0], for_s = 19}])",
                      "failover.no_rescues", 5);
}

TEST(KnownBug, AStreamAtTheLeastRateRunsOutOfBudgetInAFailoverAmidHandoffsAndSpikes) {
  expect_known_breach(R"(
    duration_s = 13
    city.sites = 5
    video.bitrate_mbps = 0.5
    direct.fade_loss = 0.1
    cellular = {leg_delay_ms = [3, 40], hold_ms = 1000, spike_share = 0.1}
    convoys = [{count = 20, sites = [0], handoff_every_s = [1, 3]}]
    events = [{at_s = 8, do = "kill", site = [0, 1, 2], for_s = 5},
              {at_s = 8, do = "kill", site = [3, 4], for_s = 1.5}])",
                      "failover.no_repair_path", 40);
}

// The sender's uplinks are held for 22 s, and its only relay restarts meanwhile.
TEST(Attaches, ALostOneIsSoonRepeatedAfterAModemHasHeldTheOthers) {
  Scenario scenario = random_scenario(830001527);
  scenario.midnight_at = 100s;  // a midnight delays the answers, which hides the bug in this seed
  EXPECT_THAT(judged_run(scenario, 1).verdict, testing::Not(testing::HasSubstr("[failover.no_repair_path]")));
}

TEST(Places, AStreamMayBeginBetweenTwoThatFollowEachOther) {
  expect_no_breach_in_search(770001745, "failover.started_on_full_channel");
}

TEST(KeyFrames, LargeOnesKeepNoStreamWaitingWhileItsChannelHasRoom) {
  expect_no_breach_in_search(770000225, "failover.waited_though_channel_had_room");
}

// Fourteen receivers each miss a few frames after the fault, and none misses many.
TEST(FoundSeed, ThinStreamsHaveRescuesSoonAfterAFailover) {
  expect_no_breach_in_search(43, "failover.no_rescues");
}

// A sender restarts on a road of six streams.
TEST(FoundSeed, AStreamDoesNotWaitBecauseANeighboursChannelIsFull) {
  Scenario scenario = random_scenario(78000000173);
  for (const uint64_t seed : {20, 33, 36}) {
    scenario.seed = seed;
    EXPECT_THAT(judged_run(scenario, 1).verdict,
                testing::Not(testing::HasSubstr("[failover.waited_though_channel_had_room]")));
  }
}

// Narrowing takes what its windows had counted on, just as its relay fails.
TEST(KnownBugOfTheSearch, ANarrowedStreamHasNoRescuesAfterAFault) {
  expect_known_breach_in_search(883002013, "failover.no_rescues");
}

TEST(KnownBugOfTheSearch, AFailoverAtTheFullRateTakesJustOverTwoSeconds) {
  expect_known_breach_in_search(93000001794, "failover.no_repair_path");
}

TEST(KnownBugOfTheSearch, ASlowCameraOnSlotsNeverStarts) {
  expect_known_breach_in_search(93000006200, "failover.stream_did_not_start");
}

TEST(KnownBugOfTheSearch, AStreamThatSharesItsChannelHasNoRescues) {
  expect_known_breach_in_search(93000000706, "failover.no_rescues");
}

TEST(KnownBugOfTheSearch, ALoneFastStreamOnSlotsHasNoRescues) {
  expect_known_breach_in_search(93000003781, "failover.rescues_stopped");
}

// Its frames have two packets, which may wait 20 ms for their slot.
TEST(KnownBugOfTheSearch, ASlowStreamBehindALongWindowNoticesItsLossesTooLate) {
  expect_known_breach_in_search(84000000346, "failover.no_rescues");
}

// The ledger and the cars have every count. The checker takes those of the receiver's first run for a part of
// what its second still holds, which it avoids only for a car that is barred itself.
TEST(KnownBugOfTheChecker, ItMissesFramesOfAReceiverThatRestartsBeforeItsSenderIsBarred) {
  const std::string verdict = judged_run(with_drawn_limits(random_scenario(8716), 1), 1).verdict;
  known_bug([&] { EXPECT_THAT(verdict, testing::Not(testing::HasSubstr("[ledger.video_figures]"))); });
}

void expect_known_breach_with_limits(uint64_t seed, const std::string& clause) {
  const std::string verdict = judged_run(with_drawn_limits(random_scenario(seed), kLimitedShare), 1).verdict;
  known_bug([&] { EXPECT_THAT(verdict, testing::Not(testing::HasSubstr("[" + clause + "]"))); });
}

TEST(KnownBugOfTheSearch, TheLedgerCountsTooManyFramesAsRescued) {
  expect_known_breach_with_limits(84000001068, "ledger.video_figures");
}

TEST(KnownBugOfTheSearch, ABillIsShortAfterBothCarsAndTheirCutOffRelayLoseTheirDisks) {
  expect_known_breach_with_limits(84000000703, "ledger.incomplete");
}

TEST(KnownBugOfTheSearch, AReceiverWhoseSenderHasStoppedHearsOfItsOwnStopLate) {
  expect_known_breach_with_limits(84000001086, "budget.not_barred");
}

std::vector<std::string> stalls_of(const Scenario& scenario) {
  const ScratchFolder folder;
  std::vector<std::string> stalls;
  EXPECT_TRUE(simulate(scenario, {folder / "out", 1}));
  EXPECT_TRUE(check::judge(folder / "out", 1, [&](const check::Convoy& convoy) {
    std::ranges::move(find_stalls(scenario, convoy), std::back_inserter(stalls));
  }));
  return stalls;
}

void expect_no_stall(const Scenario& scenario) {
  EXPECT_THAT(stalls_of(scenario), testing::IsEmpty()) << "seed " << scenario.seed;
}

// Its journeys happen to average 30 ms, so each repair is likelier to be late than not, and is refused.
TEST(KnownBugOfTheSearch, ASoundCellWhoseJourneysHappenToBeSlowHasNoRepairForSeconds) {
  Scenario scenario = random_scenario(83000001386);
  std::vector<std::string> stalls;
  for (uint64_t other = 1; other <= 200 && stalls.empty(); scenario.seed = other++)
    stalls = stalls_of(scenario);
  known_bug(
      [&] { EXPECT_THAT(stalls, testing::Not(testing::Contains(testing::HasSubstr("gets no repair")))); });
}

TEST(FoundSeed, AStreamAtTheLeastRateOnSlotsGetsRepairsOnceAllHasHealed) {
  Scenario scenario = random_scenario(77000000686);
  for (uint64_t other = 1; other <= 12; scenario.seed = other++) expect_no_stall(scenario);
}

// Its sender stops first. The relay that it then asks is dead in one seed, and has no news in the other.
TEST(FoundSeed, AStoppedReceiverHearsOfItInTime) {
  for (const uint64_t seed : {83000001005, 84000000344})
    EXPECT_THAT(judged_run(with_drawn_limits(random_scenario(seed), 1), 1).verdict,
                testing::Not(testing::HasSubstr("[budget.not_barred]")));
}

TEST(ShortStreams, NoneWaitsWhileOnlyOneOtherIsOnTheAir) {
  expect_no_breach_in_search(991000770, "failover.waited_though_channel_had_room");
}

// One car leaves its place, a second sends one frame in it, and the first is back within 350 ms.
TEST(ShortStreams, OneThatTakesAPlaceJustLeftDoesNotBeginOnAFullChannel) {
  expect_no_breach_in_search(840001665, "failover.started_on_full_channel");
}

TEST(Deposits, GetThroughABurstOnASharedChannel) {
  expect_no_breach(R"(
    duration_s = 12
    city.sites = 3
    convoys = [{count = 2, channel = 2, cars = 2, sites = [0]}]
    events = [{at_s = 3, do = "kill", site = [0, 1, 2], for_s = 4},
              {at_s = 3, do = "blackout", site = 0, for_s = 4, level = 0.86},
              {at_s = 6.5, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 3500}])",
                   "ledger.incomplete", 10);
}

// Two senders are killed within half a second, and their disks go back by about two seconds.
TEST(Deposits, ReachAKeeperThroughABurstBeforeTwoCarsArePutBackAmidRelayFaults) {
  expect_no_breach_in_search(840000369, "ledger.incomplete");
}

TEST(Greetings, NoRepairGoesUnbilledIfAnAnswerIsLostAndItsRelayThenLosesPower) {
  expect_no_breach_in_search(857000219, "ledger.incomplete");
}

// The sender reports to five relays in turn, and the one at site 4 can save nothing.
TEST(ShortReports, ToManyRelaysLeaveOutNoLegForLong) {
  for (const check::Judgement& each : judged_seeds(random_scenario(861000489), 6))
    EXPECT_THAT(each.verdict, testing::Not(testing::HasSubstr("[ledger.incomplete]")));
}

// The cut that took the sender's answer now takes the greeting.
TEST(Greetings, NoRepairGoesUnbilledIfOneIsLostAndItsRelayThenLosesPower) {
  Scenario scenario = random_scenario(857000219);
  const auto cut = std::ranges::find(scenario.events, RunTime{5768ms}, &Event::at);
  ASSERT_NE(cut, scenario.events.end());
  cut->one_way = true;
  EXPECT_THAT(judged_run(scenario, 1).verdict, testing::Not(testing::HasSubstr("[ledger.incomplete]")));
}

TEST(Tries, TellOfTheDayBefore) { expect_no_breach_in_search(857002273, "ledger.incomplete"); }

TEST(Pauses, TheCheckerDemandsNoFramesOfAViewingWithinOne) {
  expect_no_breach_in_search(857002164, "ledger.video_figures");
}

TEST(Invitations, ALateOneForAnEndedRunUnseatsNoViewer) { expect_no_stall(random_scenario(857001278)); }

// The lab charges up to twice `decode_ms` for a dense frame.
TEST(DenseFrames, TheCheckerBlamesNoCarForAFrameThatTheLabDecodedSlowly) {
  expect_no_breach(R"(
    duration_s = 5
    video = {bitrate_mbps = 0.25, built_in = true, capture_ms = 10, encode_ms = 29, decode_ms = 4}
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 4}])",
                   "failover.direct_video_interrupted", 20);
}

TEST(KnownBugOfTheSearch, AWholeFrameIsNotShown) {
  expect_known_breach_in_search(660001041, "failover.direct_video_interrupted");
}

TEST(KnownBug, AFrameIsWithheldThatTheBestClockBoundWouldJustAllow) {
  expect_known_breach(R"(
    duration_s = 10
    video = {bitrate_mbps = 0.25, encode_ms = 45}
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 4}])",
                      "failover.direct_video_interrupted", 10);
}

// About one seed in 100.
TEST(KnownBug, AFrameThatIsJustInTimeAfterAStallIsNowAndThenWithheld) {
  expect_known_breach(R"(
    duration_s = 3
    video = {bitrate_mbps = 0.25, built_in = true, decode_ms = 8}
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1}]
    events = [{at_s = 2, do = "pause_car", convoy = 0, car = 0, for_s = 0.07}])",
                      "failover.direct_video_interrupted", 2000);
}

constexpr const char* kSwampedRoad = R"(
  duration_s = 10
  video = {keyframe_every = 30, keyframe_on_request = false}
  convoys = [{count = 7, channel = 7, road_spacing_m = 469}])";

TEST(KnownBug, AViewerGetsNoFirstFrameOnARoadThatFixedStreamsSwamp) {
  expect_known_breach(kSwampedRoad, "failover.stream_did_not_start", 40);
}

// The checker's clause sees only a few of these viewers.
TEST(KnownBug, MostSeedsOfThatRoadHaveViewingsWithoutAFrame) {
  int without = 0;
  for (const check::Judgement& each : judged_seeds(scenario_from(kSwampedRoad), 4))
    without += each.summary["frames"]["viewings_without_a_frame"].get<int>();
  known_bug([&] { EXPECT_EQ(without, 0); });
}

// Each stream has three receivers that lose a quarter of the packets, and earns a repair every second or two.
TEST(KnownBugOfRoads, AStreamOfFixedSizeWaitsBesideRoom) {
  expect_known_breach(R"(
    duration_s = 25
    direct.delay_ms = [0.3, 0.9]
    [[convoys]]
    count = 16
    receivers = 1
    channel = 16
    road_spacing_m = 150
    road_speed_kmh = [60, 100]
    beacons = true
    start_s = [0, 3]
    session_s = [4, 10]
    idle_s = [1, 4])",
                      "failover.waited_though_channel_had_room", 20);
}

// Three streams fill the channel as the radio goes out, and their viewers then leave.
TEST(KnownBugOfBlackouts, ACarThatHearsNothingWaitsForStreamsThatHaveEnded) {
  expect_known_breach(R"(
    duration_s = 9
    city.sites = 1
    video = {bitrate_mbps = 2, adaptive = true}
    direct = {channel_share = 0.3, fade_loss = 0, burst_loss = 0}
    convoys = [{count = 6, channel = 6, sites = [0], session_s = [3, 8], idle_s = [5, 5]}]
    events = [{at_s = 3, do = "blackout", site = [0], for_s = 6, level = 1}])",
                      "failover.waited_though_channel_had_room", 40);
}

}  // namespace
}  // namespace sidelink::lab::sim

// The whole product on a lossy network, with a relay that dies with seconds of its counts unsaved.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "lab/record/archive.h"
#include "lab/sim/random_scenario.h"
#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {
namespace {

using LostCounts = testing::TestWithParam<const char*>;

TEST_P(LostCounts, HideNoLostDownlinkAndNoneIsBilledTwice) {
  for (int seed = 1; seed <= 3; ++seed) {
    const std::string text = fmt::format(R"(
      seed = {}
      duration_s = 14
      city.sites = 1
      convoys = [{{count = 1, cars = 2, receivers = 1, cellular.loss = 0.1}}]
      events = [{}])",
                                         seed, GetParam());
    const check::Judgement judgement = judged_run(scenario_from(text));
    EXPECT_EQ(judgement.summary["violations"]["ledger"], 0) << judgement.verdict;
    EXPECT_EQ(judgement.summary["ledger"]["short_bytes"], 0) << "seed " << seed;
    EXPECT_EQ(judgement.summary["ledger"]["over_bytes"], 0) << "seed " << seed;
  }
}

TEST(LostUplinks, AreBilledThoughTheirCarForgetsThemASecondAfterItsRelayIsBack) {
  expect_no_breach(R"(
    duration_s = 8
    city.sites = 1
    video.bitrate_mbps = 1
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 1, do = "cut", site = [0], from = "cars", for_s = 4},
              {at_s = 6.1, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 5100},
              {at_s = 6.1, do = "kill_car", convoy = 0, car = 1, for_s = 1, disk = "old", ms = 5100}])",
                   "ledger.incomplete", 30);
}

TEST(LostUplinks, ToDeadRelaysAreBilledThoughTheirCarForgetsThemBeforeOneIsBack) {
  expect_no_breach(R"(
    duration_s = 10
    city.sites = 3
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 3, do = "kill", site = [0, 1, 2], for_s = 4},
              {at_s = 6.5, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 3500}])",
                   "ledger.incomplete", 10);
}

// The relay that is back answers an attach, and is gone again before it has had a report.
TEST(LostUplinks, OfASearchAreBilledThoughOneAnswerInterruptsIt) {
  for (int gone_ms = 1850; gone_ms <= 1950; gone_ms += 20) {
    const std::string text = fmt::format(R"(
      duration_s = 7
      city.sites = 5
      video.bitrate_mbps = 1
      direct = {{fade_loss = 0, burst_loss = 0}}
      convoys = [{{count = 1, cars = 2, sites = [0], cellular.loss = 0, start_s = [0, 0], join_s = [0, 0]}}]
      events = [{{at_s = 1.1, do = "kill", site = [0, 1, 2, 3, 4], for_s = 0.7}},
                {{at_s = {}, do = "cut", site = [0, 1, 2, 3, 4], from = "cars", for_s = 1.2}},
                {{at_s = 2.6, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 2500}}])",
                                         gone_ms / 1e3);
    EXPECT_EQ(judged_run(scenario_from(text), 1).summary["ledger"]["short_bytes"], 0) << gone_ms;
  }
}

TEST(Tries, AreBilledThoughNoRelayHasSeatedTheirCarAndItForgetsThem) {
  expect_no_breach(R"(
    duration_s = 10
    city.sites = 3
    video.bitrate_mbps = 1
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 0, do = "cut", site = [0, 1, 2], from = "cars", for_s = 2},
              {at_s = 2, do = "kill_car", convoy = 0, car = 0, for_s = 6},
              {at_s = 6.5, do = "kill_car", convoy = 0, car = 1, for_s = 1, disk = "old", ms = 6500}])",
                   "ledger.incomplete", 10);
}

TEST(Tries, ThatWereLostBeforeMidnightAreBilledThoughTheirLoneCarForgetsThem) {
  for (const int midnight : {5, 6}) {
    expect_no_breach(fmt::format(R"(
      duration_s = 14
      midnight_at_s = {}
      city.sites = 3
      video.bitrate_mbps = 1
      direct = {{fade_loss = 0, burst_loss = 0}}
      convoys = [{{count = 1, cars = 2, sites = [0], cellular.loss = 0}}]
      events = [{{at_s = 4, do = "cut", site = [0, 1, 2], from = "cars", for_s = 2}},
                {{at_s = 4, do = "kill_car", convoy = 0, car = 0, for_s = 9}},
                {{at_s = 9, do = "kill_car", convoy = 0, car = 1, for_s = 1, disk = "old", ms = 9000}}])",
                                 midnight),
                     "ledger.incomplete", 5);
  }
}

// By site, for a viewer that loses its sender and relay 0 at 8 s, and then its disk. The relays of odd seeds
// have no list of credentials.
std::vector<int64_t> unbilled_after_a_search(int sites, const std::string& events, int seed = 1,
                                             double search_s = 4.5, double mbps = 1) {
  const ScratchFolder folder;
  EXPECT_TRUE(simulate(scenario_from(fmt::format(R"(
    seed = {}
    duration_s = {}
    city.sites = {}
    video.bitrate_mbps = {}
    direct = {{fade_loss = 0, burst_loss = 0}}
    convoys = [{{count = 1, cars = 2, sites = [0], cellular.loss = 0}}]
    events = [{}
              {{at_s = 8, do = "kill", site = [0], for_s = {}}},
              {{at_s = 8, do = "kill_car", convoy = 0, car = 0, for_s = {}}},
              {{at_s = {}, do = "kill_car", convoy = 0, car = 1, for_s = 1, disk = "old", ms = {}}}])",
                                                 seed, search_s + 13.5, sites, mbps, events, search_s + 0.5,
                                                 search_s + 5.5, 8 + search_s, 1000 * (8 + search_s))),
                       {folder / "out", 1}));
  const auto records = record::Archive::open(folder / "out").value().read_convoy(0).value();
  constexpr CarId kViewer{2};
  std::vector<int64_t> unbilled(sites);
  for (const auto& datagram : records.all<record::MeteredDatagram>())
    if (datagram.car == kViewer) unbilled.at(raw(datagram.relay)) += datagram.bytes;
  for (const auto& answer : records.all<record::LedgerAnswer>()) {
    if (!answer.settled || answer.car != kViewer) continue;
    for (const record::LedgerRow& row : answer.rows)
      unbilled.at(raw(row.site)) -= static_cast<int64_t>(row.up + row.down);
    break;
  }
  return unbilled;
}

TEST(Tries, OfAStrangerAreBilledThoughItsSenderItsRelayAndItsDiskAreAllLost) {
  for (const int sites : {2, 3, 9}) {
    for (const char* events : {"", R"({at_s = 1, do = "kill", site = [1], for_s = 1},)"}) {
      for (const int seed : {1, 3, 5}) {
        const std::vector<int64_t> unbilled = unbilled_after_a_search(sites, events, seed);
        EXPECT_THAT(std::vector(unbilled.begin() + 1, unbilled.end()), testing::Each(0))
            << sites << " sites, seed " << seed << events;
      }
    }
  }
}

TEST(KnownBugOfTries, WhatALoneViewerSendsWhileNoRelayWorksGoesUnbilledIfItThenLosesItsDisk) {
  const int64_t unbilled = unbilled_after_a_search(1, "")[0];
  EXPECT_THAT(unbilled, testing::AllOf(testing::Ge(0), testing::Lt(2000)));
  known_bug([&] { EXPECT_EQ(unbilled, 0); });
}

TEST(Tries, AtARelayThatNobodyCouldTellOfAStrangerAreBilledByTheOthers) {
  const char* cut =
      R"({at_s = 0, do = "cut", site = [4], from = "relays", for_s = 9},)";  // its sender never uses it
  for (const int seed : {1, 3, 5})
    EXPECT_THAT(unbilled_after_a_search(9, cut, seed), testing::Each(0)) << "seed " << seed;
}

TEST(Tries, OfALoneViewerTellSoundRelaysWhatItSentToADeadOne) {
  for (const int sites : {2, 3, 9}) {
    for (const int seed : {1, 2, 3})
      EXPECT_LT(unbilled_after_a_search(sites, "", seed)[0], 200) << sites << " sites, seed " << seed;
  }
}

TEST(Tries, OfALoneViewerAreAllBilledOnceItsSearchHasEnded) {
  for (const int sites : {2, 3, 9}) {
    for (const int seed : {1, 2, 3})
      EXPECT_THAT(unbilled_after_a_search(sites, "", seed, 12), testing::Each(0))
          << sites << " sites, seed " << seed;
  }
}

TEST(Tries, OfALoneViewerAreBilledThoughItLosesItsDiskAmidItsSearch) {
  for (const int sites : {2, 3, 9}) {
    for (const int seed : {1, 2, 3})
      EXPECT_THAT(unbilled_after_a_search(sites, "", seed), testing::Each(0))
          << sites << " sites, seed " << seed;
  }
}

// Its search is still under way, and the credit that is left is for its own relay.
TEST(KnownBugOfTries, ALoneViewersLastAtItsDeadRelayGoUnbilledIfItThenLosesItsDisk) {
  EXPECT_EQ(unbilled_after_a_search(9, "", 1, 9)[0], 0) << "at 1 Mbps its credit lasts";
  int64_t unbilled = 0;
  for (double search_s = 5; search_s < 12 && unbilled == 0; search_s += 0.5)
    unbilled = unbilled_after_a_search(9, "", 1, search_s, 0.8)[0];
  known_bug([&] { EXPECT_EQ(unbilled, 0); });
}

TEST(Deposits, AreNotLeftBehindForTheSakeOfARecordThatNobodyHas) {
  expect_no_breach(R"(
    duration_s = 14
    cellular.overhead_bytes = 48
    city.sites = 1
    video = {bitrate_mbps = 0.25, built_in = true}
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 0.1, do = "kill", site = [0], for_s = 7},
              {at_s = 7, do = "kill_car", convoy = 0, car = 0, for_s = 0.2, disk = "old", ms = 7000}])",
                   "ledger.incomplete", 5);
}

TEST(Deposits, OfEitherCarGetThroughARadioThatLosesSixDatagramsInSeven) {
  for (const int car : {0, 1}) {
    expect_no_breach(fmt::format(R"(
      duration_s = 12
      city.sites = 3
      convoys = [{{count = 1, cars = 2, sites = [0]}}]
      events = [{{at_s = 3, do = "kill", site = [0, 1, 2], for_s = 4}},
                {{at_s = 3, do = "blackout", site = 0, for_s = 4, level = 0.86}},
                {{at_s = 6.5, do = "kill_car", convoy = 0, car = {}, for_s = 1, disk = "old", ms = 3500}}])",
                                 car),
                     "ledger.incomplete", 10);
  }
}

// A few datagrams of each car still arrive, but no deposit need be among them.
TEST(KnownBugOfDeposits, ABurstThatLosesEveryDepositLeavesNoCount) {
  const auto runs = judged_seeds(scenario_from(R"(
    duration_s = 12
    city.sites = 3
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 3, do = "kill", site = [0, 1, 2], for_s = 4},
              {at_s = 3, do = "blackout", site = 0, for_s = 4, level = 0.98},
              {at_s = 6.5, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 3500}])"),
                                 10);
  known_bug([&] {
    for (const check::Judgement& run : runs) EXPECT_EQ(run.summary["ledger"]["short_bytes"], 0);
  });
}

// The counts are billed once the sender is back, so a run of 20 s passes.
TEST(KnownBugOfDeposits, ThoseThatAThinStreamsViewerKeepsWaitForItsNextQuestion) {
  const Scenario scenario = scenario_from(R"(
    duration_s = 9
    cellular.overhead_bytes = 48
    city.sites = 1
    video = {bitrate_mbps = 0.25, built_in = true}
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 0.1, do = "kill", site = [0], for_s = 7},
              {at_s = 7, do = "kill_car", convoy = 0, car = 0, for_s = 3, disk = "old", ms = 7000}])");
  const std::string verdict = judged_seeds(scenario, 1).front().verdict;
  EXPECT_THAT(verdict, testing::Not(testing::HasSubstr("[ledger.acknowledged_entry_lost]")));
  known_bug([&] { EXPECT_THAT(verdict, testing::Not(testing::HasSubstr("[ledger.incomplete]"))); });
}

TEST(Deposits, OutliveTwoCarsThatLoseTheirDisksOneAfterTheOther) {
  for (const int first : {0, 1}) {
    expect_no_breach(fmt::format(R"(
      duration_s = 14
      city.sites = 3
      direct = {{fade_loss = 0, burst_loss = 0}}
      convoys = [{{count = 1, cars = 2, sites = [0]}}]
      events = [{{at_s = 2, do = "kill", site = [0, 1, 2], for_s = 7}},
                {{at_s = 6, do = "kill_car", convoy = 0, car = {}, for_s = 0.1, disk = "old", ms = 5000}},
                {{at_s = 8, do = "kill_car", convoy = 0, car = {}, for_s = 0.1, disk = "old", ms = 7000}}])",
                                 first, 1 - first),
                     "ledger.incomplete", 3);
  }
}

TEST(Deposits, GoWithAThinStreamsOnlyQuestionOnceTheirCarHasMissedARepeat) {
  expect_no_breach(R"(
    duration_s = 5.6
    city.sites = 1
    video.bitrate_mbps = 0.25
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0], join_s = [0, 0]}]
    events = [{at_s = 0.1, do = "kill", site = [0], for_s = 3},
              {at_s = 3.7, do = "kill_car", convoy = 0, car = 1, for_s = 0.2, disk = "old", ms = 3700}])",
                   "ledger.incomplete", 5);
}

TEST(HeldAttaches, AreAnsweredUnderTheNewDayByARelayThatHasJustStartedWithAWrongClock) {
  expect_no_breach(R"(
    duration_s = 26
    midnight_at_s = 13
    city.sites = 3
    video.bitrate_mbps = 0.25
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 1, do = "relay_clock_step", site = [0], ms = 86400000},
              {at_s = 1, do = "stall_uplink", convoy = 0, car = 1, for_s = 22.5},
              {at_s = 20, do = "kill", site = [0], for_s = 3.5}])",
                   "ledger.wrong_day", 5);
}

// A modem holds uplinks over midnight, and their relay restarts meanwhile. In the last two it has peers, and
// starts just as the attaches come.
TEST(HeldAttaches, AreAnsweredUnderTheNewDayByARelayThatHasHeardNoOtherClockYet) {
  for (const uint64_t seed : {840002607UL, 830000812UL, 11200001979UL, 10000100166UL, 11200001822UL}) {
    EXPECT_THAT(judged_run(random_scenario(seed), 1).verdict,
                testing::Not(testing::HasSubstr("[ledger.wrong_day]")));
  }
}

// The lab adds their delays.
TEST(SlowDisks, ThatOverlapAreJudgedAsOneOfTheirSum) {
  const auto ledger = [](const std::string& slow) {
    return judged_run(scenario_from(fmt::format(R"(
      duration_s = 10
      city.sites = 1
      convoys = [{{count = 1, cars = 2, sites = [0]}}]
      events = [{}
                {{at_s = 2.2, do = "cut", site = [0], from = "cars", one_way = true, for_s = 3}},
                {{at_s = 3.7, do = "kill", site = [0], for_s = 0.2, disk = "power_loss"}}])",
                                                slow)),
                      1)
        .summary["ledger"];
  };
  const auto slow = [](int ms) {
    return fmt::format(R"({{at_s = 2.2, do = "slow_disk", site = [0], for_s = 3, ms = {}}},)", ms);
  };
  const auto one = ledger(slow(1500));
  EXPECT_GT(one["set_aside_bytes"], 0);
  EXPECT_EQ(ledger(slow(600) + slow(900)), one);
}

TEST(SlowDisks, ThatAddUpToUnderASecondExcuseNoLostDownlink) {
  for (const check::Judgement& each : judged_seeds(scenario_from(R"(
      duration_s = 10
      city.sites = 1
      convoys = [{count = 1, cars = 2, sites = [0]}]
      events = [{at_s = 2.2, do = "slow_disk", site = [0], for_s = 4, ms = 150},
                {at_s = 2.2, do = "slow_disk", site = [0], for_s = 4, ms = 250},
                {at_s = 2.2, do = "cut", site = [0], from = "cars", one_way = true, for_s = 4},
                {at_s = 5, do = "kill", site = [0], for_s = 0.2, disk = "power_loss"}])"),
                                                   10))
    EXPECT_THAT(each.verdict, testing::Not(testing::ContainsRegex("ledger.(incomplete|reached_no_disk)")));
}

TEST(FramesDue, IncludeThoseThatAViewerNeverHeardOf) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    duration_s = 10
    convoys = [{count = 1, receivers = 1, cars = 2, sites = [0]}]
    events = [{at_s = 0, do = "blackout", site = 0, for_s = 5, level = 1}])"),
                                                1);
  const auto counted = judgement.summary["ledger"]["frames_due"].get<double>();
  EXPECT_NEAR(counted, judgement.summary["frames"]["due"].get<double>(), 3);
}

TEST(FramesDue, IncludeThoseThatABlackoutHidUntilTheViewerLeft) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    duration_s = 10
    convoys = [{count = 1, receivers = 1, cars = 2, sites = [0], session_s = [6, 6], idle_s = [1, 1]}]
    events = [{at_s = 2, do = "blackout", site = 0, for_s = 4.5, level = 1},
              {at_s = 2, do = "cell_outage", site = 0, for_s = 4.5}])"),
                                                1);
  EXPECT_NEAR(judgement.summary["ledger"]["frames_due"].get<double>(),
              judgement.summary["frames"]["due"].get<double>(), 3);
}

// By the ledger, and by the meter.
std::pair<double, double> frames_due(const std::string& sessions, const std::string& events, int seconds) {
  const check::Judgement judgement = judged_run(scenario_from(fmt::format(R"(
    duration_s = {}
    direct = {{fade_loss = 0, burst_loss = 0}}
    convoys = [{{count = 1, receivers = 1, cars = 2, sites = [0], {}}}]
    events = [{}])",
                                                                          seconds, sessions, events)),
                                                1);
  return {judgement.summary["ledger"]["frames_due"], judgement.summary["frames"]["due"]};
}

std::string pause_of(int car, int seconds) {
  return fmt::format(R"({{at_s = 4.5, do = "pause_car", convoy = 0, car = {}, for_s = {}}},)", car, seconds);
}

TEST(FramesDue, IncludeThoseOfAViewersOwnPauseHoweverLong) {
  for (const int seconds : {5, 13, 16, 25, 40}) {
    const auto [counted, due] =
        frames_due("session_s = [60, 60], idle_s = [1, 1]", pause_of(1, seconds), seconds + 8);
    EXPECT_NEAR(counted, due, 15) << seconds;
  }
}

TEST(FramesDue, CountOnceIfTheViewerIsPausedAsItJoins) {
  for (int at_ms = 2; at_ms < 40; at_ms += 2) {
    const std::string pause =
        fmt::format(R"({{at_s = {}, do = "pause_car", convoy = 0, car = 1, for_s = 0.8}},)", at_ms / 1e3);
    const auto [one, other] = frames_due("session_s = [60, 60], idle_s = [1, 1]", pause, 2);
    EXPECT_NEAR(one, other, 3) << at_ms;
  }
}

TEST(FramesDue, AreNoneWhileBothCarsSleep) {
  EXPECT_LT(frames_due("session_s = [60, 60], idle_s = [1, 1]", pause_of(0, 40) + pause_of(1, 40), 48).first,
            30 * 9);
}

// The program is not running when it would ask, nor when it would stop asking.
TEST(KnownBugOfFramesDue, AWishThatBeginsAndEndsInAPauseIsLikeNoWish) {
  const auto wished = frames_due("session_s = [4, 4], idle_s = [1, 1]", pause_of(1, 5), 12);
  const auto unwished = frames_due("session_s = [4, 4], idle_s = [6, 6]", pause_of(1, 5), 12);
  EXPECT_EQ(wished.first, unwished.first) << "the car can tell them apart, so this has a fix";
  EXPECT_NEAR(unwished.first, unwished.second, 3);
  EXPECT_NEAR(wished.second, unwished.second + 120, 3);
  known_bug([&] { EXPECT_NEAR(wished.first, wished.second, 3); });
}

TEST(FramesDue, IncludeThoseOfASendersStall) {
  expect_no_breach(R"(
    duration_s = 10
    direct.burst_loss = 0
    convoys = [{count = 1, receivers = 1, cars = 2, sites = [0]}]
    events = [{at_s = 3, do = "pause_car", convoy = 0, car = 0, for_s = 4}])",
                   "ledger.video_figures", 5);
}

TEST(LostUplinks, OfAThinStreamAreBilledThoughTheirCarForgetsThem) {
  for (const int cars : {2, 3}) {
    const Scenario scenario = scenario_from(fmt::format(R"(
      duration_s = 20
      city.sites = 3
      video.bitrate_mbps = 0.25
      direct = {{fade_loss = 0, burst_loss = 0}}
      convoys = [{{count = 1, cars = {}, sites = [0]}}]
      events = [{{at_s = 0, do = "cut", site = [0, 1, 2], from = "cars", for_s = 3}},
                {{at_s = 4.3, do = "kill_car", convoy = 0, car = 1, for_s = 1, disk = "old", ms = 4300}}])",
                                                        cars));
    for (const check::Judgement& judgement : judged_seeds(scenario, 5)) {
      EXPECT_TRUE(judgement.passed) << judgement.verdict;
      EXPECT_EQ(judgement.summary["ledger"]["set_aside_bytes"], 0) << judgement.verdict;
    }
  }
}

TEST(LostUplinks, OfAThinSenderAreBilledThoughNoTimerWakesIt) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    duration_s = 20
    city.sites = 3
    video.bitrate_mbps = 0.25
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 0, do = "cut", site = [0, 1, 2], from = "cars", for_s = 3},
              {at_s = 4.3, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 4300}])"));
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_EQ(judgement.summary["ledger"]["set_aside_bytes"], 0) << judgement.verdict;
  EXPECT_GT(judgement.summary["cellular"]["bytes"], 6 * 280) << "both cars ask every 5 s";
}

TEST(UnacknowledgedBytes, AreBilledIfOneCarOfTheirStreamKeepsItsDisk) {
  for (const int lost : {0, 1}) {
    expect_no_breach(fmt::format(R"(
      duration_s = 16
      city.sites = 3
      direct.burst_loss = 0
      convoys = [{{count = 1, cars = 2, sites = [0]}}]
      events = [{{at_s = 3, do = "kill", site = [1, 2], for_s = 6}},
                {{at_s = 8, do = "kill", site = [0], for_s = 1, disk = "empty"}},
                {{at_s = 8, do = "kill_car", convoy = 0, car = {}, for_s = 1, disk = "old", ms = 5000}},
                {{at_s = 8.6, do = "kill_car", convoy = 0, car = {}, for_s = 1}}])",
                                 lost, 1 - lost),
                     "ledger.incomplete", 5);
  }
}

TEST(UnacknowledgedBytes, AreBilledThoughTheirCarAndARelayThatHasJustBeenLeftAloneLoseThem) {
  expect_no_breach(R"(
    duration_s = 12
    city.sites = 3
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 6.2, do = "kill", site = [1, 2], for_s = 3},
              {at_s = 8, do = "kill", site = [0], for_s = 1, disk = "empty"},
              {at_s = 8, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 4000}])",
                   "ledger.incomplete", 10);
}

TEST(LostUplinks, OfAThinStreamAreBilledThoughAllItsCarsForgetThemSoonAfterTheOutage) {
  expect_no_breach(R"(
    duration_s = 12
    city.sites = 3
    video.bitrate_mbps = 0.25
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 0, do = "cut", site = [0, 1, 2], from = "cars", for_s = 3},
              {at_s = 4.3, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 4300},
              {at_s = 4.3, do = "kill_car", convoy = 0, car = 1, for_s = 1, disk = "old", ms = 4300}])",
                   "ledger.incomplete", 5);
}

TEST(UnacknowledgedBytes, OfAThinStreamAreBilledThoughTheirCarAndALoneRelayLoseThem) {
  expect_no_breach(R"(
    duration_s = 22
    city.sites = 3
    video.bitrate_mbps = 0.25
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0], cellular.loss = 0}]
    events = [{at_s = 2, do = "full_disk", site = [0, 1, 2], for_s = 4},
              {at_s = 5, do = "kill", site = [0], for_s = 1, disk = "empty"},
              {at_s = 5, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 5000}])",
                   "ledger.incomplete", 5);
}

// The other car keeps its disk, but hears no deposit.
TEST(KnownBugOfDeposits, UnacknowledgedBytesGoUnbilledIfNoCarHearsTheirCarAndItAndALoneRelayLoseThem) {
  const auto short_bytes = [](double blackout) {
    return judged_run(scenario_from(fmt::format(R"(
      duration_s = 16
      city.sites = 3
      direct.burst_loss = 0
      convoys = [{{count = 1, cars = 2, sites = [0]}}]
      events = [{{at_s = 3, do = "kill", site = [1, 2], for_s = 6}},
                {{at_s = 5, do = "blackout", site = 0, for_s = 3.5, level = {}}},
                {{at_s = 8, do = "kill", site = [0], for_s = 1, disk = "empty"}},
                {{at_s = 8, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 5000}}])",
                                                blackout)),
                      1)
        .summary["ledger"]["short_bytes"];
  };
  EXPECT_EQ(short_bytes(0.05), 0);
  const auto unheard = short_bytes(1);
  known_bug([&] { EXPECT_EQ(unheard, 0); });
}

// The relays are back for a second, but only a message for the bill's sake could have used it.
TEST(KnownBug, AThinStreamsLostQuestionsGoUnbilledIfAllItsCarsForgetThemBeforeTheNext) {
  const check::Judgement judgement = judged_run(scenario_from(R"(
    duration_s = 12
    city.sites = 3
    video.bitrate_mbps = 0.25
    direct = {fade_loss = 0, burst_loss = 0}
    convoys = [{count = 1, cars = 2, sites = [0]}]
    events = [{at_s = 0, do = "cut", site = [0, 1, 2], from = "cars", for_s = 4.8},
              {at_s = 5.95, do = "kill_car", convoy = 0, car = 0, for_s = 1, disk = "old", ms = 5950},
              {at_s = 5.95, do = "kill_car", convoy = 0, car = 1, for_s = 1, disk = "old", ms = 5950}])"));
  EXPECT_LT(judgement.summary["ledger"]["short_bytes"], 1000);
  known_bug([&] { EXPECT_EQ(judgement.summary["ledger"]["short_bytes"], 0); });
}

// No car reads them, and their relay reaches no disk.
TEST(KnownBugOfDownlinks, ThoseToACarThatStaysOffGoUnbilledIfTheirRelayCanSaveNothingAndDies) {
  const auto unbilled = [](const char* trouble) {
    const ScratchFolder folder;
    EXPECT_TRUE(simulate(scenario_from(fmt::format(R"(
      duration_s = 10
      city.sites = 1
      video.bitrate_mbps = 0.5
      direct = {{fade_loss = 0, burst_loss = 0}}
      convoys = [{{count = 1, cars = 2, sites = [0]}}]
      events = [{}
                {{at_s = 4, do = "kill_car", convoy = 0, car = 0, for_s = 60}},
                {{at_s = 8, do = "kill", site = [0], for_s = 1}}])",
                                                   trouble)),
                         {folder / "out", 1}));
    const auto records = record::Archive::open(folder / "out").value().read_convoy(0).value();
    constexpr CarId kSender{1};
    int64_t bytes = 0;
    for (const auto& datagram : records.all<record::MeteredDatagram>())
      if (datagram.car == kSender && datagram.direction == record::Direction::kDown) bytes += datagram.bytes;
    for (const auto& answer : records.all<record::LedgerAnswer>()) {
      if (!answer.settled || answer.car != kSender) continue;
      for (const record::LedgerRow& row : answer.rows) bytes -= static_cast<int64_t>(row.down);
      break;
    }
    return bytes;
  };
  EXPECT_EQ(unbilled(""), 0);
  const int64_t unsaved = unbilled(R"({at_s = 3, do = "full_disk", site = [0], for_s = 5.5},)");
  known_bug([&] { EXPECT_EQ(unsaved, 0); });
}

// The saved losses come after the unsaved counts; before them; and after the last that a car hears of a run.
INSTANTIATE_TEST_SUITE_P(, LostCounts,
                         testing::Values(
                             R"({at_s = 0.5, do = "full_disk", site = 0, for_s = 5},
     {at_s = 5, do = "kill", site = 0, for_s = 0.2, disk = "power_loss"})",
                             R"({at_s = 7, do = "full_disk", site = 0, for_s = 5.1},
     {at_s = 12, do = "kill", site = 0, for_s = 0.2, disk = "power_loss"})",
                             R"({at_s = 0.5, do = "full_disk", site = 0, for_s = 5},
     {at_s = 5, do = "kill", site = 0, for_s = 0.2, disk = "power_loss"},
     {at_s = 9, do = "cell_outage", site = 0, for_s = 2},
     {at_s = 11, do = "kill", site = 0, for_s = 0.2})"),
                         [](const auto& each) { return std::to_string(each.index); });

}  // namespace
}  // namespace sidelink::lab::sim

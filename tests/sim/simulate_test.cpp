// The whole product in virtual time, judged by the checker.
#include "lab/sim/simulate.h"

#include <gmock/gmock.h>

#include <fstream>
#include <numeric>
#include <set>

#include "base/file.h"
#include "lab/check/check.h"
#include "lab/record/archive.h"
#include "lab/scenario/file.h"
#include "lab/sim/healed.h"
#include "lab/sim/random_scenario.h"
#include "lab/sim/thread_team.h"
#include "support/known_bug.h"
#include "support/scratch_folder.h"

namespace sidelink::lab::sim {
namespace {

using testing::HasSubstr;

class Simulate : public testing::Test {
 protected:
  Scenario parse(const std::string& text) {
    std::ofstream(folder_ / "s.toml") << text;
    return load_scenario(folder_ / "s.toml").value();
  }

  check::Judgement judge(const Scenario& scenario, unsigned threads = 1) {
    EXPECT_FALSE(simulate(scenario, {out(), threads}).value().unsettled);
    return check::judge(out(), threads).value();
  }

  std::string record_bytes() const {
    std::string bytes;
    const auto files = record::find_files(out(), record::kRecordsExtension).value();
    for (const auto& file : files) bytes += read_file(file).value();
    return bytes;
  }

  std::filesystem::path out() const { return folder_ / "out"; }

 private:
  ScratchFolder folder_;
};

TEST_F(Simulate, RepairsRescueFramesAndBreakNoPromise) {
  Scenario scenario = parse("duration_s = 12\ndirect.burst_loss = 0\n[[convoys]]\ncount = 3");
  const check::Judgement repaired = judge(scenario);
  scenario.policy.repair = false;
  const check::Judgement plain = judge(scenario);
  EXPECT_TRUE(repaired.passed) << repaired.verdict;
  EXPECT_TRUE(plain.passed) << plain.verdict;
  EXPECT_EQ(plain.summary["cellular"]["bytes"], 0);
  EXPECT_LT(repaired.summary["frames"]["missed_share"].get<double>(),
            0.6 * plain.summary["frames"]["missed_share"].get<double>());
}

TEST_F(Simulate, TheLedgerClaimsNoRescueThatTheDirectResendMade) {
  Scenario scenario = parse(
      "duration_s = 10\nvideo.keyframe_every = 30\ncellular.leg_delay_ms = [1, 2]\n[[convoys]]\ncount = 2");
  scenario.policy.direct_resend = true;
  const check::Judgement judgement = judge(scenario);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_GT(judgement.summary["frames"]["resent"], 100);
  EXPECT_LE(judgement.summary["ledger"]["frames_rescued"].get<int>(),
            judgement.summary["frames"]["rescued"].get<int>() + 30);
}

TEST_F(Simulate, CellularStillRescuesFramesWhenStreamsThatShareAChannelResend) {
  Scenario scenario = parse(R"(duration_s = 10
      direct_resend = true
      video = {bitrate_mbps = 1, built_in = true, encode_ms = 7, capture_ms = 4}
      cellular.leg_delay_ms = [1, 5]
      direct.burst_loss = 0
      convoys = [{count = 7, channel = 7}])");
  // Collisions differ so much between two runs that one seed shows nothing.
  int rescued = 0;
  int resent = 0;
  std::array<std::vector<int>, 2> missed;  // after joining: without cellular, and with it
  for (const bool repair : {false, true}) {
    scenario.policy.repair = repair;
    for (scenario.seed = 1; scenario.seed <= 32; ++scenario.seed) {
      const check::Judgement judgement = judge(scenario);
      EXPECT_TRUE(judgement.passed) << judgement.verdict;
      const auto& frames = judgement.summary["frames"];
      missed.at(repair ? 1 : 0)
          .push_back(frames["due"].get<int>() - frames["shown"].get<int>() -
                     frames["causes"].value("not_joined", 0));
      if (!repair) continue;
      EXPECT_GT(frames["rescued"], 0) << "seed " << scenario.seed;
      rescued += frames["rescued"].get<int>();
      resent += frames["resent"].get<int>();
    }
  }
  // It saves a fifth of the frames that the radio does not, at the least.
  EXPECT_GT(rescued, std::reduce(missed[1].begin(), missed[1].end()) / 4);
  EXPECT_GT(rescued, resent / 50) << "the known issue has grown";
  known_bug([&] { EXPECT_GT(rescued, resent / 25); });
  // Its own messages collide too, so its net gain is within the noise of 32 seeds. It must do no clear harm.
  for (std::vector<int>& each : missed) std::ranges::sort(each);
  EXPECT_LT(missed[1][16], missed[0][16] * 5 / 4);
}

TEST_F(Simulate, ModemsThatSleepCostHardlyAnyRescues) {
  Scenario scenario = parse("duration_s = 12\ndirect.burst_loss = 0\n[[convoys]]\ncount = 3");
  const double awake = judge(scenario).summary["frames"]["rescued"];
  scenario.groups.front().cellular.drx_inactivity_ms = 100;
  const check::Judgement sleepy = judge(scenario);
  EXPECT_TRUE(sleepy.passed) << sleepy.verdict;
  EXPECT_GT(sleepy.summary["frames"]["rescued"].get<double>(), 0.97 * awake);
}

TEST_F(Simulate, AFrameThatIsOnlySlowToLeaveIsNotRepaired) {
  std::string text =
      "duration_s = 10\ndirect = {fade_loss = 0, burst_loss = 0, reorder_share = 0}\n[[convoys]]\ncount = "
      "1\n";
  for (int pause = 0; pause < 30; ++pause)
    text += fmt::format("[[events]]\ndo = 'pause_car'\nconvoy = 0\nat_s = {}\nfor_s = 0.015\n",
                        2 + 0.257 * pause);
  const check::Judgement judgement = judge(parse(text));
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_EQ(judgement.summary["cellular"]["repair_share"], 0);
  EXPECT_EQ(judgement.summary["frames"]["missed_share"], 0);
}

// As at the RTP output, where a player would draw a late reference.
TEST_F(Simulate, AStockPlayerIsShownOnlyFramesOnReferencesThatWereShown) {
  const check::Judgement judgement = judge(parse(R"(duration_s = 20
video = {keyframe_every = 30, keyframe_on_request = true, stock_player = true}
[[convoys]]
count = 1)"));
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  const auto records = record::Archive::open(out()).value().read_convoy(0).value();
  std::set<FrameNumber> keys;
  for (const auto& captured : records.all<record::Captured>())
    if (!captured.reference) keys.insert(captured.number);
  std::map<CarId, FrameNumber> last;
  for (const auto& shown : records.all<record::Shown>()) {
    const FrameNumber before = std::exchange(last[shown.car], shown.number);
    EXPECT_TRUE(keys.contains(shown.number) || shown.number == before + 1) << shown.number;
  }
  EXPECT_EQ(last.size(), 3U);
}

// Six frames are 200 ms, so after five lost ones a decode often spans the moment for blanking.
TEST_F(Simulate, ADecodeDoesNotDelayBlanking) {
  Scenario scenario = parse(R"(duration_s = 20
video = {file = "road", width = 32, height = 18}
direct = {burst_loss = 0.4, burst_level = [0.6, 0.8], delay_ms = [1, 6]}
[[convoys]]
count = 4)");
  scenario.policy.repair = false;
  const check::Judgement judgement = judge(scenario);
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
}

TEST_F(Simulate, GivesTheSameRecordsOnAnyNumberOfThreadsAndOthersForAnotherSeed) {
  Scenario scenario = parse(R"(
    duration_s = 2
    video.bitrate_mbps = 2
    city = {sites = 4, cell_uplink_mbps = 2}
    direct.crowding = 0.5
    convoys = [{count = 48, receivers = 1, handoff_every_s = [0.5, 2]}]
    events = [{at_s = 1, do = "kill", site = 0, for_s = 0.5, disk = "empty"}])");
  const auto summary = judge(scenario, 1).summary;
  const std::string records = record_bytes();
  EXPECT_GT(summary["frames"]["rescued"], 0);
  EXPECT_EQ(judge(scenario, 3).summary, summary);
  EXPECT_TRUE(record_bytes() == records);
  ++scenario.seed;
  EXPECT_NE(judge(scenario, 1).summary["frames"], summary["frames"]);
}

TEST_F(Simulate, StartsDeadRelaysAgainToReadTheLedger) {
  const check::Judgement judgement = judge(parse(R"(
    duration_s = 6
    convoys = [{count = 1}]
    events = [{at_s = 4, do = "kill", site = [1, 2]}])"));
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
}

TEST_F(Simulate, TheLedgerHasWhatWasSentIntoACellOutageAndTheGapsOfHandoffs) {
  const check::Judgement judgement = judge(parse(R"(
    duration_s = 12
    direct = {burst_loss = 0, fade_loss = 0}
    cellular = {handoff_outage_ms = [300, 600], leg_delay_ms = [5, 5], spike_share = 0}
    convoys = [{count = 6, handoff_every_s = [2, 3], handoff_gap_s = [1, 1]}]
    events = [{at_s = 3, do = "cell_outage", site = 0, for_s = 5}])"));
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_EQ(judgement.summary["ledger"]["over_bytes"], 0);
  EXPECT_EQ(judgement.summary["ledger"]["short_bytes"], 0);
}

// In a city this large the relay is no home of most of its cars, so only its outbox has their lost downlinks.
TEST_F(Simulate, ARelayThatWasCutOffSubmitsWhatItKeptAfterARestart) {
  const check::Judgement judgement = judge(parse(R"(
    duration_s = 14
    city.sites = 30
    cellular.loss = 0.1
    convoys = [{count = 3, sites = [0, 0]}]
    events = [{at_s = 2, do = "cut", site = 0, from = "relays", for_s = 7},
              {at_s = 8, do = "kill", site = 0, disk = "power_loss", for_s = 0.5}])"));
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_EQ(judgement.summary["ledger"]["short_bytes"], 0);
}

TEST_F(Simulate, RefusesAnUnknownSetting) {
  const Scenario scenario{.policy = {.settings = {"speed=9"}}};
  EXPECT_THAT(simulate(scenario, {out()}).error().message, HasSubstr("request_copy"));
}

TEST_F(Simulate, TheDemandForProgressNoticesALedgerThatStaysStuck) {
  const std::string quiet = "duration_s = 10\ndirect.burst_loss = 0\nconvoys = [{count = 1}]\n";
  const auto stalls_of = [&](const Scenario& scenario) {
    judge(scenario);
    std::optional<std::vector<std::string>> stalls;
    EXPECT_TRUE(
        check::judge(out(), 1, [&](const check::Convoy& convoy) { stalls = find_stalls(scenario, convoy); }));
    return stalls.value();
  };
  EXPECT_THAT(stalls_of(parse(quiet)), testing::IsEmpty());
  const Scenario stuck =
      parse(quiet + R"(events = [{at_s = 2, do = "full_disk", site = [0, 1, 2], for_s = 9}])");
  EXPECT_THAT(stalls_of(stuck), testing::Contains(HasSubstr("no ledger acknowledgement")));
}

TEST_F(Simulate, DrawnScenariosLoadHealAndLoseOnlyTheDisksThatTheLedgerCovers) {
  std::set<Fault> faults_seen;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    const Scenario scenario = parse(to_toml(random_scenario(seed)));
    std::set<SiteId> disks_lost;
    for (const Event& event : scenario.events) {
      faults_seen.insert(event.fault);
      EXPECT_LE(
          event.fault == Fault::kClockStep || event.fault == Fault::kRelayClockStep ? event.at : event.until,
          scenario.duration() - kHealedTime)
          << seed;
      if (event.disk >= DiskFate::kEmpty) disks_lost.insert(event.sites.begin(), event.sites.end());
    }
    EXPECT_LE(disks_lost.size(), std::min(2U, (scenario.city.sites - 1) / 2)) << seed;
  }
  EXPECT_TRUE(faults_seen.insert(Fault::kFlood).second);  // which only real processes can have
  EXPECT_EQ(faults_seen.size(), raw(Fault::kPauseCar) + 1);
}

// Each is the essence of a fault that the search once found, or of a target for failover.
struct Ordeal {
  const char* name;
  double failover_ms_max;
  const char* scenario;
};

void PrintTo(const Ordeal& ordeal, std::ostream* out) { *out << ordeal.name; }

class Recovers : public Simulate, public testing::WithParamInterface<Ordeal> {};

TEST_P(Recovers, InTimeAndWithEveryPromiseKept) {
  const std::string calm = "duration_s = 12\ndirect.burst_loss = 0\ncellular.spike_share = 0\n";
  const check::Judgement judgement = judge(parse(calm + GetParam().scenario));
  EXPECT_TRUE(judgement.passed) << judgement.verdict;
  EXPECT_GT(judgement.summary["failovers"]["recoveries"], 0);
  EXPECT_LT(judgement.summary["failover_ms_max"], GetParam().failover_ms_max);
}

const std::array kOrdeals = {
    Ordeal{"from_a_kill_in_a_blackout", 1000, R"(
      convoys = [{count = 4, sites = [0]}]
      events = [{at_s = 3, do = "blackout", site = 0, for_s = 6}, {at_s = 5, do = "kill", site = 0, for_s = 6}])"},
    Ordeal{"when_all_fallbacks_but_one_are_dead_too", 2000, R"(
      city.sites = 4
      convoys = [{count = 4, sites = [0]}]
      events = [{at_s = 3, do = "blackout", site = 0, for_s = 6},
                {at_s = 5, do = "kill", site = [0, 1, 2], for_s = 6}])"},
    Ordeal{"in_a_blackout_when_the_fallback_then_dies", 2000, R"(
      video.bitrate_mbps = 2
      convoys = [{count = 4, sites = [0]}]
      events = [{at_s = 2, do = "blackout", site = 0, for_s = 7},
                {at_s = 3, do = "cut", site = 0, from = "cars", for_s = 0.6},
                {at_s = 3.5, do = "kill", site = [1, 2], for_s = 0.2}])"},
    Ordeal{"when_a_sender_drives_across_a_cut_in_a_blackout", 2000, R"(
      cellular.handoff_new_address = true
      convoys = [{count = 6, handoff_every_s = [2, 3], handoff_gap_s = [1, 1]}]
      events = [{at_s = 1.5, do = "blackout", site = [0, 1, 2], for_s = 8},
                {at_s = 1, do = "cut", site = 0, from = [2], for_s = 9}])"},
    Ordeal{"when_a_paused_relay_has_forgotten_a_chain", 1000, R"(
      city.sites = 1
      convoys = [{count = 1, chain = true, cars = 5}]
      events = [{at_s = 2, do = "pause", site = 0, for_s = 5.5}])"},
    Ordeal{"from_a_lag_that_only_another_stream_of_the_chain_has_timed", 2000, R"(
      cellular.leg_delay_ms = [3, 40]
      convoys = [{count = 6, chain = true, cars = 3, receivers = 1, sites = [0]}]
      events = [{at_s = 3, do = "lag", site = 0, ms = 55, for_s = 6}])"},
    Ordeal{"when_a_thin_stream_cannot_pay_for_every_answer_at_once", 2000, R"(
      video.bitrate_mbps = 1
      cellular.overhead_bytes = 100
      city.sites = 5
      convoys = [{count = 20, sites = [0], start_s = [0, 1.5]}]
      events = [{at_s = 1.6, do = "kill", site = [0, 1], for_s = 6},
                {at_s = 2.4, do = "kill", site = [2, 3], for_s = 0.02}])"},
    Ordeal{"and_bills_handshakes_whose_answers_are_cut", 1000, R"(
      direct.fade_loss = 0
      convoys = [{count = 2, sites = [0]}]
      events = [{at_s = 2, do = "cut", site = 0, from = "cars", one_way = true, for_s = 9}])"},
};
INSTANTIATE_TEST_SUITE_P(Simulate, Recovers, testing::ValuesIn(kOrdeals), testing::PrintToStringParamName());

TEST_F(Simulate, RepairsStopOnASlowLegEvenIfAProbeIsAnsweredTwice) {
  for (const int seed : {7, 23, 28}) {
    Scenario scenario = parse(R"(
      duration_s = 12
      city.sites = 4
      convoys = [{count = 4, handoff_every_s = [1, 3]}]
      events = [{at_s = 4, do = "slow_leg", convoy = 0, car = 0, ms = 120, for_s = 4},
                {at_s = 4, do = "slow_leg", convoy = 3, car = 0, ms = 120, for_s = 4}])");
    scenario.seed = seed;
    const check::Judgement judgement = judge(scenario);
    EXPECT_TRUE(judgement.passed) << judgement.verdict;
  }
}

TEST(ThreadTeam, DoesEachJobOnceInEachRound) {
  std::vector<int> done(37);
  ThreadTeam team(4, done.size());
  for (int round = 1; round <= 500; ++round) {
    team.run([&](size_t job) { ++done[job]; });
    ASSERT_THAT(done, testing::Each(round));
  }
}

}  // namespace
}  // namespace sidelink::lab::sim

#include "lab/scenario/file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/scratch_folder.h"

namespace sidelink::lab {
namespace {

using testing::HasSubstr;

class ScenarioFile : public testing::Test {
 protected:
  std::filesystem::path write(const std::string& name, const std::string& text) {
    std::ofstream(folder_.path() / name, std::ios::binary) << text;
    return folder_.path() / name;
  }
  Result<Scenario> load(const std::string& text, const Overrides& overrides = {}) {
    return load_scenario(write("s.toml", text), overrides);
  }
  std::string refusal(const std::string& text, const Overrides& overrides = {}) {
    const Result<Scenario> scenario = load(text, overrides);
    return scenario ? "accepted" : scenario.error().message;
  }

 private:
  ScratchFolder folder_;
};

TEST_F(ScenarioFile, AnEmptyOneHasEveryDefault) { EXPECT_EQ(to_toml(load("").value()), to_toml(Scenario{})); }

TEST_F(ScenarioFile, ACornerSeatsItsCamerasAndIsRefusedIfItMakesNoSense) {
  const auto corner = [](const std::string& keys) { return "[[convoys]]\ncorner = { " + keys + " }\n"; };
  const Scenario scenario = load(corner("layout = 'bend', gnss = 'rough', own_m = 4, cameras = ['stopped', "
                                        "'bridge', 'behind', 'parked']"))
                                .value();
  EXPECT_EQ(scenario.groups[0].cars, 5);
  EXPECT_EQ(scenario.groups[0].corner.value().gnss.scatter_m, 2);
  EXPECT_EQ(scenario.groups[0].corner.value().gnss.own_m, 4);
  EXPECT_EQ(to_toml(load(to_toml(scenario)).value()), to_toml(scenario));
  EXPECT_THAT(refusal(corner("cameras = ['drone']")), HasSubstr("'drone' is none of useful, roadside"));
  EXPECT_THAT(refusal(corner("layout = 'tee', cameras = ['circling']")), HasSubstr("has no place for"));
  EXPECT_THAT(refusal(corner("cameras = []")), HasSubstr("from 1 to 8"));
  EXPECT_THAT(refusal(corner("degrees = [10, 90]")), HasSubstr("from 45 to 135"));
  EXPECT_THAT(refusal(corner("every_s = 8")), HasSubstr("2 s after its corner"));
  EXPECT_THAT(refusal(corner("") + "chain = true"), HasSubstr("does not go with a corner"));
}

TEST_F(ScenarioFile, AGroupInheritsTheTablesAboveItKeyByKey) {
  const Scenario scenario = load(
                                "[direct]\nfade_loss = 0.1\nshared = 1\n[[convoys]]\nreceivers = 1\n"
                                "[convoys.direct]\nshared = 0\n[[convoys]]\nsites = [2]\n")
                                .value();
  EXPECT_EQ(scenario.groups[0].cars, 2);
  EXPECT_EQ(scenario.groups[0].direct.fade_loss, 0.1);
  EXPECT_EQ(scenario.groups[0].direct.shared, 0);
  EXPECT_EQ(scenario.groups[1].direct.shared, 1);
  EXPECT_EQ(scenario.groups[1].sites, std::vector{SiteId{2}});
}

TEST_F(ScenarioFile, ReadsEveryEventInOrderOfTimeAndWritesItBack) {
  const Scenario scenario = load(R"(events = [
    {at_s = 10, do = "pause_car", convoy = 19, car = 3, for_s = 1},
    {at_s = 1, do = "blackout", site = [0, 1], for_s = 2, level = 0.5, group = 0},
    {at_s = 2, do = "cell_outage", site = 0, for_s = 1},
    {at_s = 3, do = "kill", site = 2, disk = "old"},
    {at_s = 4, do = "pause", site = 0, for_s = 1},
    {at_s = 5, do = "cut", site = 0, for_s = 1, from = [1], one_way = true},
    {at_s = 6, do = "slow_disk", site = 0, for_s = 1, ms = 50},
    {at_s = 7, do = "full_disk", site = 0, for_s = 1},
    {at_s = 7.1, do = "lag", site = 0, for_s = 1, ms = 80},
    {at_s = 7.2, do = "drop_repairs", site = 0},
    {at_s = 7.25, do = "flood", site = 0, for_s = 1, load = 4},
    {at_s = 7.3, do = "replace", site = 0, for_s = 1},
    {at_s = 7.4, do = "twin", site = 1, for_s = 1},
    {at_s = 7.45, do = "retire", site = 1, for_s = 1},
    {at_s = 7.5, do = "relay_clock_step", site = 1, ms = -1e12},
    {at_s = 8, do = "clock_step", convoy = 1, car = 1, ms = -30},
    {at_s = 9, do = "kill_car", convoy = 0, car = 0, for_s = 0.5},
    {at_s = 9.1, do = "stall_uplink", convoy = 0, for_s = 0.4},
    {at_s = 9.2, do = "slow_leg", convoy = 0, ms = 40},
    {at_s = 9.3, do = "detour", convoy = 0, for_s = 0.06}])")
                                .value();
  ASSERT_EQ(scenario.events.size(), raw(Fault::kPauseCar) + 1);
  for (size_t i = 0; i < scenario.events.size(); ++i) EXPECT_EQ(raw(scenario.events[i].fault), i);
  EXPECT_EQ(scenario.events[0].until, 3s);
  EXPECT_EQ(scenario.events[2].until, kEndOfTime);
  EXPECT_EQ(scenario.events[2].disk, DiskFate::kOld);
  EXPECT_TRUE(scenario.events[4].cuts_relay(SiteId{1}) && !scenario.events[4].cuts_cars());
  EXPECT_EQ(scenario.events[raw(Fault::kClockStep)].ms, -30);
  EXPECT_EQ(to_toml(load(to_toml(scenario)).value()), to_toml(scenario));
}

TEST_F(ScenarioFile, AnEventCanRepeat) {
  const Scenario scenario =
      load(R"(events = [{at_s = 1, do = "pause", site = 0, for_s = 0.2, every_s = 0.25, times = 3}])")
          .value();
  ASSERT_EQ(scenario.events.size(), 3);
  EXPECT_EQ(scenario.events[2].at, 1500ms);
  EXPECT_EQ(scenario.events[2].until, 1700ms);
}

TEST_F(ScenarioFile, RefusalsNameTheFileLineAndKey) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"\n\nduraton_s = 3", "s.toml:3: duraton_s"},
      {"duration_s = 0", "s.toml:1: duration_s"},
      {"duration_s = nan", "s.toml:1: duration_s"},
      {"[city]\nsites = 0", "sites"},
      {"[city]\nsites = 2.5", "s.toml:2: "},
      {"[video]\nfps = \"30\"", "s.toml:2: "},
      {"[video]\nbitrate_mbps = 900", "gives frames of"},
      {"[video]\nfile = \"nowhere.mp4\"", "there is no file"},
      {"[video]\ndecode_ms = -1", "s.toml:2: "},
      {"[video]\nbuilt_in = true\nkeyframe_every = 30", "chooses its key frames"},
      {"[direct]\ndelay_ms = [3, 1]", "low first"},
      {"[[convoys]]\ncell = 2", "cells_per_site"},
      {"[[convoys]]\nroad_spacing_m = 200", "needs a shared channel"},
      {"[[convoys]]\nchannel = 2\nroad_speed_kmh = [40, 60]", "needs a road"},
      {"[[convoys]]\ncount = 300\nchannel = 300", "1000 cars at most"},
      {"[[convoys]]\nchannel = 2\ndirect.rate_mbps = 54", "27 Mbps at most"},
      {"[direct]\ndelay_ms = 3", "must be a pair"},
      {"[direct]\nburst_loss = 0.7", "above the mean of burst_level"},
      {"[cellular]\nloss = 1.5", "s.toml:2: "},
      {"[cellular]\ntraces = [\"nowhere.csv\"]", "nowhere.csv"},
      {"[[convoys]]\nreceivers = 4", "s.toml:2: "},
      {"[[convoys]]\ncars = 5", "need chain = true"},
      {"[[convoys]]\nsites = [3]", "s.toml:2: "},
      {"[[convoys]]\nsites = \"even\"", "zipf"},
      {"[[convoys]]\ncount = 0", "at least one convoy"},
      {"[[convoys]]\ncount = 900000", "cars at most"},
      {"[[convoys]]\n[convoys.city]\nsites = 1", "city"},
      {"[[events]]\nat_s = 1\ndo = \"explode\"", "s.toml:3: "},
      {"[[events]]\ndo = \"kill\"\nsite = 0", "at_s"},
      {"[[events]]\nat_s = 1\ndo = \"pause\"\nsite = 0\ndisk = \"old\"", "s.toml:5: "},
      {"[[events]]\nat_s = 1\ndo = \"kill_car\"\nconvoy = 20", "s.toml:4: "},
      {"[[events]]\nat_s = 1\ndo = \"kill_car\"\nconvoy = 0\ncar = 4", "s.toml:5: "},
  };
  for (const auto& [text, expected] : cases) EXPECT_THAT(refusal(text), HasSubstr(expected)) << text;
}

TEST_F(ScenarioFile, OverridesReplaceTheFilesValuesAndAreChecked) {
  const Scenario scenario =
      load("seed = 2\n[[events]]\nat_s = 6\ndo = \"kill\"\nsite = 0", {.seed = 9, .duration_s = 5}).value();
  EXPECT_EQ(scenario.seed, 9);
  EXPECT_EQ(scenario.duration(), 5s);
  EXPECT_TRUE(scenario.events.empty());
  EXPECT_TRUE(load("direct_resend = true").value().policy.direct_resend);
  EXPECT_FALSE(load("direct_resend = true", {.direct_resend = false}).value().policy.direct_resend);
  EXPECT_THAT(refusal("", {.duration_s = -1}), HasSubstr("--duration"));
  EXPECT_THAT(refusal("", {.policy = {.budget_percent = -1}}), HasSubstr("--budget-percent"));
}

TEST_F(ScenarioFile, ATraceHoldsEachRowUntilTheNextAndLoops) {
  write("t.csv", "\xef\xbb\xbftime_ms,loss\r\n1000,0\r\n\r\n1200,0.5\r\n1300,1\r\n");
  const Scenario scenario = load("[direct]\ntraces = [\"t.csv\"]").value();
  const Trace& trace = *scenario.groups[0].direct.traces.at(0);
  EXPECT_EQ(trace.at(199ms), 0);
  EXPECT_EQ(trace.at(200ms), 0.5);
  EXPECT_EQ(trace.at(300ms), 0);
  EXPECT_EQ(trace.at(599ms), 0.5);
}

TEST_F(ScenarioFile, ABadTraceIsNamedWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"time_ms,delay_ms\n0,1\n1,1\n", "loss"},
      {"time_ms,loss\n0,0\n", "t.csv:2: time_ms"},
      {"time_ms,loss\n0,0\n5,2\n9,0\n", "t.csv:3: loss"},
      {"time_ms,loss\n0,0\n5,0\n4,0\n", "t.csv:4: time_ms"},
      {"time_ms,loss\n0,low\n5,0\n", "t.csv:2: loss"},
  };
  for (const auto& [text, expected] : cases) {
    write("t.csv", text);
    EXPECT_THAT(refusal("[direct]\ntraces = [\"t.csv\"]"), HasSubstr(expected)) << text;
  }
}

TEST(ShippedScenarios, AllLoad) {
  size_t loaded = 0;
  for (const auto& file : std::filesystem::directory_iterator(SIDELINK_SCENARIOS)) {
    if (file.path().extension() != ".toml") continue;
    const Result<Scenario> scenario = load_scenario(file);
    ASSERT_TRUE(scenario) << scenario.error().message;
    ++loaded;
  }
  EXPECT_GE(loaded, 11);
}

}  // namespace
}  // namespace sidelink::lab

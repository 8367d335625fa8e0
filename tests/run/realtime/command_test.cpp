// `sidelink run` and `sidelink role`, as a user starts them. Nothing here depends on the machine being quick:
// the promises must hold on a slow one too, and the rest is asked only to have happened at all.
#include <gmock/gmock.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/frame.h"
#include "lab/record/archive.h"
#include "lab/record/run_info.h"
#include "lab/run/cores.h"
#include "lab/run/ports.h"
#include "run/realtime/program.h"
#include "support/scratch_folder.h"

namespace sidelink {
namespace {

using testing::HasSubstr;

constexpr const char* kOneConvoy = "duration_s = 600\n[[convoys]]\ncount = 1\n";
constexpr size_t kOneConvoyWorkers = 3 + 1 + 4;  // relays, street and cars

constexpr const char* kPowerLoss = R"(
duration_s = 5
video = { bitrate_mbps = 2 }
convoys = [{ count = 5, receivers = 1, session_s = [2, 2], idle_s = [60, 60] }]
events = [{ at_s = 4.9, do = "kill", site = [0, 1, 2], for_s = 0.1, disk = "power_loss" }]
)";

// A camera that is held up skips frames, which are then not due. Gives the most that the stalls on record can
// explain at 30 frames a second, for one receiver of each convoy.
double frames_in_stalls(const std::filesystem::path& out) {
  using namespace lab::record;
  const RunInfo run = read_run_info(out).value();
  const Archive archive = Archive::open(out).value();
  Duration total{};
  for (const uint32_t convoy : archive.convoys()) {
    const ConvoyRecords records = archive.read_convoy(convoy).value();
    for (const CarFault& fault : records.all<CarFault>()) {
      const Duration length = std::min(fault.until, Instant{run.duration}) - std::max(fault.at, Instant{});
      if (fault.car == run.convoys[convoy].cars.front() && length > 33ms) total += length + 34ms;
    }
  }
  return 30 * to_seconds(total);
}

// Whether the first convoy's camera was held up for so long that its stream ended.
bool stream_was_broken(const std::filesystem::path& out) {
  using namespace lab::record;
  const ConvoyRecords records = Archive::open(out).value().read_convoy(0).value();
  const auto& frames = records.all<Captured>();
  const auto apart = [](Instant one, Instant next) { return next - one > kCaptureGapMax; };
  return std::ranges::adjacent_find(frames, apart, &Captured::at) != frames.end();
}

struct RunCommand : testing::Test {
  void write_scenario(const std::string& text) const {
    ASSERT_TRUE(write_file_atomically(folder / "s.toml", text));
  }

  void expect_exit(const std::string& arguments, int code, const std::string& words = "") const {
    Program program(folder.path(), arguments);
    EXPECT_EQ(program.wait(), code) << program.output();
    EXPECT_THAT(program.output(), HasSubstr(words));
  }

  double figure(const std::string& file, const std::string& pointer) const {
    return nlohmann::json::parse(read_file(folder / file).value()).at(nlohmann::json::json_pointer(pointer));
  }

  // Strikes a run that is under way, and expects every one of its processes to end.
  void expect_clean_stop(const std::string& victim, int signal, int code, const std::string& words) const {
    write_scenario(kOneConvoy);
    Program run(folder.path(), "run s.toml --out out");
    const auto workers = run.await_workers(kOneConvoyWorkers);
    ASSERT_EQ(workers.size(), kOneConvoyWorkers) << run.output();
    kill(workers.at("relay-2"), SIGSTOP);  // a paused process must go too
    kill(victim.empty() ? run.pid() : workers.at(victim), signal);
    EXPECT_EQ(run.wait(), code);
    EXPECT_THAT(run.output(), HasSubstr(words));
    for (const auto& [name, pid] : workers) EXPECT_TRUE(await_end(pid)) << name;
  }

  ScratchFolder folder;
};

TEST_F(RunCommand, CodecsKeepOffTheEmulatorsCores) {
  const lab::run::CoreSplit split = lab::run::split_cores(lab::run::usable_cores());
  write_scenario(std::string("video = {file = 'road', width = 64, height = 36}\n") + kOneConvoy);
  const Program run(folder.path(), "run s.toml --out out");
  const auto workers = run.await_workers(kOneConvoyWorkers);
  ASSERT_EQ(workers.size(), kOneConvoyWorkers) << run.output();
  const auto keeps_to = [&](const char* name, const lab::run::Cores& cores) {
    return await([&] { return lab::run::usable_cores(workers.at(name)) == cores; });
  };
  EXPECT_TRUE(keeps_to("street-0", split.emulator));
  EXPECT_TRUE(keeps_to("car-1", split.codecs));
}

TEST_F(RunCommand, AFloodedRelayShedsStreamsAndEveryPromiseHolds) {
  write_scenario(R"(
duration_s = 7
direct = { burst_loss = 0 }
convoys = [{ count = 6, receivers = 1, sites = [0] }]
events = [{ at_s = 2, do = "flood", site = 0, for_s = 4, load = 4 }]
)");
  expect_exit("sim s.toml --out simulated", 2, "`flood` works only under `sidelink run`");
  expect_exit("run s.toml --out out --workers 1", 0);
  EXPECT_GT(figure("out/counters.json", "/relay.kernel_drops"), 0);
  EXPECT_GT(figure("out/summary.json", "/frames/rescued"), 0);
}

TEST_F(RunCommand, CarsThatArriveWithAFloodWaitInTheLobbyAndEveryPromiseHolds) {
  write_scenario(R"(
duration_s = 5
direct = { burst_loss = 0 }
convoys = [{ count = 8, receivers = 1, sites = [0], start_s = [1, 1.15], join_s = [0, 0] }]
events = [{ at_s = 1, do = "flood", site = 0, for_s = 3, load = 4 }]
)");
  expect_exit("run s.toml --out out --workers 1", 0);
  EXPECT_GT(figure("out/counters.json", "/relay.attaches_delayed"), 0);
  EXPECT_GT(figure("out/summary.json", "/frames/rescued"), 0);
}

TEST_F(RunCommand, CarsInTheirOwnProcessesAreRepairedThroughHandoffs) {
  write_scenario(R"(
duration_s = 6
video = { bitrate_mbps = 2 }
direct = { burst_loss = 0 }
cellular = { leg_delay_ms = [1.5, 6], handoff_outage_ms = [20, 50], handoff_new_address = true }
convoys = [{ count = 1, handoff_every_s = [2, 3], clock_offset_ms = [-500, 500] }]
)");
  expect_exit("run s.toml --out out", 0);
  EXPECT_GT(figure("out/summary.json", "/frames/rescued"), 0);
  EXPECT_GT(figure("out/summary.json", "/relay/datagrams"), 0);
  EXPECT_GT(figure("out/counters.json", "/relay.workers_work_us"), 0) << "as in the packaged relay";
  // A new stream begins at its car's own site, and so may have no move to make.
  EXPECT_TRUE(figure("out/counters.json", "/car.handoffs") > 0 || stream_was_broken(folder / "out"));

  expect_exit("sim s.toml --out simulated", 0);
  EXPECT_GT(figure("simulated/counters.json", "/car.handoffs"), 0);
  EXPECT_FALSE(stream_was_broken(folder / "simulated"));
  const double due = figure("simulated/summary.json", "/frames/due");
  const double skipped = due - figure("out/summary.json", "/frames/due");
  EXPECT_GE(skipped, 0);
  EXPECT_LE(skipped, std::min(0.2 * due, 3 * frames_in_stalls(folder / "out")));
}

TEST_F(RunCommand, EveryKindOfFaultBreaksNoPromise) {
  write_scenario(R"(
duration_s = 14
city = { sites = 5, backhaul_loss = 0.01 }
video = { bitrate_mbps = 2 }
convoys = [{ count = 6, receivers = 2 }]
events = [
  { at_s = 1, do = "slow_disk", site = 3, for_s = 2, ms = 200 },
  { at_s = 1, do = "full_disk", site = 4, for_s = 3 },
  { at_s = 2, do = "kill", site = 0, for_s = 1, disk = "power_loss" },
  { at_s = 2, do = "clock_step", convoy = 1, car = 1, ms = -5000 },
  { at_s = 3, do = "kill_car", convoy = 0, car = 1, for_s = 1 },
  { at_s = 4, do = "pause", site = 1, for_s = 2 },
  { at_s = 5, do = "pause_car", convoy = 0, car = 2, for_s = 0.5 },
  { at_s = 6, do = "kill_car", convoy = 0, car = 0, for_s = 1 },
  { at_s = 6, do = "blackout", site = 3, for_s = 1 },
  { at_s = 7, do = "cut", site = 2, for_s = 2, one_way = true },
  { at_s = 9, do = "cell_outage", site = 4, for_s = 1 },
  { at_s = 11, do = "kill", site = 1, for_s = 1, disk = "old" },
  { at_s = 11, do = "kill", site = 3, for_s = 1, disk = "empty" },
]
)");
  expect_exit("run s.toml --out out", 0);
  EXPECT_GT(figure("out/counters.json", "/car.failovers"), 0);
  EXPECT_GT(figure("out/counters.json", "/relay.ledger_store_failures"), 0);
  EXPECT_GT(figure("out/counters.json", "/relay.ledger_rows_copied"), 0);
}

TEST_F(RunCommand, APowerLossEverywhereLosesNothingThatWasSynced) {
  write_scenario(kPowerLoss);
  expect_exit("run s.toml --out out", 0);
}

TEST_F(RunCommand, APowerLossEverywhereIsCaughtIfSyncsDoNothing) {
  write_scenario(kPowerLoss);
  expect_exit("run s.toml --out out --ignore-syncs", 1);
  EXPECT_GT(figure("out/summary.json", "/violations/ledger"), 0);
}

TEST_F(RunCommand, StalledReceiversKeepEveryPromise) {
  write_scenario("duration_s = 3\nvideo = { bitrate_mbps = 2 }\nconvoys = [{ count = 4 }]\n");
  expect_exit("run s.toml --out out --cars split --stall-ms 60 80", 0);
  // Stalls outlast the deadline for two fifths of the time, so they must show.
  EXPECT_GT(figure("out/summary.json", "/frames/missed_share"), 0.1);
  EXPECT_GT(figure("out/summary.json", "/frames/shown"), 0);
}

TEST_F(RunCommand, RolesStartedApartMakeOneRun) {
  write_scenario("duration_s = 3\nvideo = { bitrate_mbps = 2 }\nconvoys = [{ count = 6, receivers = 1 }]\n");
  // An address of its own keeps these ports from any other program between finding and using them.
  Address own = loopback_address(0);
  own.ip[13] = 77;
  own.ip[14] = static_cast<uint8_t>(getpid() >> 8);
  own.ip[15] = static_cast<uint8_t>(getpid() | 1);
  std::vector<lab::run::RelayPorts> ports;
  std::vector<std::string> addresses;
  for (int i = 0; i < 5; ++i) {
    ports.push_back(lab::run::reserve_ports(own).value());
    addresses.push_back(to_string(ports.back().traffic->local_address()));
  }
  ports.clear();
  const std::string common = fmt::format("s.toml --relays {},{},{} --start {}", addresses[0], addresses[1],
                                         addresses[2], time(nullptr) + 8);
  const std::string streets =
      fmt::format("role streets {} --streets {},{}", common, addresses[3], addresses[4]);
  std::array relays{Program(folder.path(), "role relays --sites 0,2 --out all/a " + common),
                    Program(folder.path(), "role relays --sites 1 --out all/b " + common)};
  std::array convoys{Program(folder.path(), streets + " --index 0 --out all/c"),
                     Program(folder.path(), streets + " --index 1 --out all/d")};
  for (Program& role : convoys) EXPECT_EQ(role.wait(), 0) << role.output();
  for (Program& role : relays) {
    kill(role.pid(), SIGTERM);
    EXPECT_EQ(role.wait(), 0) << role.output();
  }
  std::filesystem::copy(folder / "all/c/run.json", folder / "all");
  expect_exit("check all", 0);
  const double due = figure("all/summary.json", "/frames/due");
  EXPECT_LE(due, 6 * 3 * 30);
  EXPECT_GE(due + std::min(0.2 * 6 * 3 * 30, frames_in_stalls(folder / "all")), 6 * 3 * 30 - 30);
  EXPECT_GT(figure("all/summary.json", "/relay/datagrams"), 0);
}

TEST_F(RunCommand, CtrlCStopsEveryProcess) { expect_clean_stop("", SIGINT, 130, "no verdict"); }

TEST_F(RunCommand, NoProcessOutlivesAKilledSupervisor) { expect_clean_stop("", SIGKILL, -SIGKILL, ""); }

TEST_F(RunCommand, ARelayThatCrashesEndsTheRun) { expect_clean_stop("relay-1", SIGKILL, 2, "relay-1 died"); }

TEST_F(RunCommand, ACarThatCrashesEndsTheRun) { expect_clean_stop("car-3", SIGKILL, 2, "car-3 died"); }

TEST_F(RunCommand, DeletesNoFolderThatNoRunMade) {
  write_scenario(kOneConvoy);
  std::filesystem::create_directories(folder / "out/views/holiday");
  for (int time = 0; time < 2; ++time) expect_exit("run s.toml --out out", 2, "out/views");
  EXPECT_TRUE(std::filesystem::exists(folder / "out/views/holiday"));
}

TEST_F(RunCommand, BadInputIsNamed) {
  write_scenario(kOneConvoy);
  expect_exit("run missing.toml --out out", 2, "missing.toml");
  expect_exit("run s.toml --out s.toml/out", 2, "s.toml/out");
  expect_exit("run s.toml --out out --stall-ms 5 20", 2, "--cars");
  expect_exit("role relays s.toml --out out --sites 0 --start 0 --relays 127.0.0.1:1", 2, "3 sites");
  expect_exit("role relays s.toml --out out --sites 0 --start 0 --relays nowhere", 2, "--relays");
  expect_exit("role worker relay-0 3<&-", 2, "not by hand");
  write_scenario("video = { file = 's.toml' }\nconvoys = [{ count = 1 }]\n");
  expect_exit("run s.toml --out out", 2, "s.toml");
}

}  // namespace
}  // namespace sidelink

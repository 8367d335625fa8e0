#include "lab/cli/real_time.h"

#include <csignal>

#include "base/file.h"
#include "lab/cli/progress_line.h"
#include "lab/report/report.h"
#include "node/io/signals.h"

namespace sidelink::cli {
namespace {

using lab::run::Progress;

std::string describe(Progress progress, bool open_ended) {
  if (!progress.now || *progress.now < 0s) return "starting";
  if (*progress.now > progress.end) return "settling";
  std::string text = fmt::format("{:.0f}{} s", to_seconds(*progress.now),
                                 open_ended ? "" : fmt::format(" of {}", to_seconds(progress.end)));
  if (const uint64_t video = progress.cars["stream_bytes"]; video > 0) {
    text +=
        fmt::format(", {} frames, {} repaired, cellular {:.1f}%, lag {:.1f} ms",
                    progress.cars["frames_received"], progress.cars["frames_repaired"],
                    100.0 * static_cast<double>(progress.cars["cellular_bytes"]) / static_cast<double>(video),
                    to_ms(progress.lag_p99));
  }
  const auto running =
      std::ranges::count(progress.sites, lab::run::RelayState::kRunning, &lab::run::RelayView::state);
  if (!progress.sites.empty()) text += fmt::format(", relays {}/{}", running, progress.sites.size());
  return text;
}

Result<> write_counters(const std::filesystem::path& folder, const Progress& progress) {
  nlohmann::json counters = nlohmann::json::object();
  for (const auto& [name, count] : progress.cars) counters["car." + name] = count;
  for (const auto& [name, count] : progress.relays) counters["relay." + name] = count;
  counters["harness.lag_p99_us"] = progress.lag_p99.count();
  return write_file_atomically(folder / "counters.json", counters.dump(2) + "\n");
}

}  // namespace

void add_run_options(CLI::App& options, RunArguments& arguments) {
  options.add_option("scenario", arguments.scenario, "A scenario file (docs/development/scenarios.md)")
      ->required();
  options.add_option("--out", arguments.options.folder, "The folder for the records and the results")
      ->required();
  options.add_option("--workers", arguments.options.workers, "How many threads of each relay serve cars")
      ->check(CLI::Range(0, 64))
      ->capture_default_str();
  add_scenario_options(options, arguments.overrides);
}

void add_street_options(CLI::App& options, lab::run::Options& layout) {
  using lab::run::Seating;
  static const std::map<std::string, Seating> kSeatings{{"auto", Seating::kAuto},
                                                        {"own", Seating::kOwn},
                                                        {"split", Seating::kSplit},
                                                        {"packed", Seating::kPacked}};
  options
      .add_option_function<std::string>(
          "--cars", [&layout](const std::string& name) { layout.seating = kSeatings.at(name); },
          "Where cars run: each in its own process, split into senders and receivers, or packed into the "
          "emulator")
      ->check(CLI::IsMember(kSeatings))
      ->default_str("auto");
  options.add_option("--processes", layout.streets, "How many emulator processes share the convoys")
      ->check(CLI::Range(1, 1024));
  options
      .add_option_function<std::pair<double, double>>(
          "--stall-ms",
          [&layout](const auto& range) {
            layout.stall_ms = {std::min(range.first, range.second), std::max(range.first, range.second)};
          },
          "Stops the receivers' processes for between these two times, about nine times a second")
      ->check(CLI::Range(0.0, 1000.0));
}

Result<bool> run_in_real_time(const lab::Scenario& scenario, const lab::run::Options& options,
                              const Companion& companion) {
  if (options.stall_ms.high > 0 && options.seating != lab::run::Seating::kOwn &&
      options.seating != lab::run::Seating::kSplit)
    return fail("--stall-ms needs --cars own or --cars split");
  node::EventLoop loop;
  std::optional<Result<lab::run::Outcome>> outcome;
  const auto supervisor = lab::run::Supervisor::start(loop, scenario, options, [&](const auto& ended) {
    outcome = ended;
    loop.stop();
  });
  if (!supervisor) return fail(supervisor.error());

  // A machine of relays has no end of its own, so a signal is its ordinary one.
  const bool only_relays = options.part && !options.part->street;
  const auto on_signal = [&] { only_relays ? (*supervisor)->finish() : loop.stop(); };
  const node::Signals signals(loop, {{SIGINT, on_signal}, {SIGTERM, on_signal}});
  ProgressLine line;
  const node::Task reporter(loop, [&] {
    line.show(describe((*supervisor)->progress(), options.open_ended));
    return node::system_now() + lab::run::kReportEvery;
  });
  const std::shared_ptr<void> company = companion ? companion(loop, **supervisor) : nullptr;
  loop.run();

  line.clear();
  if (!outcome) {
    fmt::print(stderr, "Stopped before the end, so there is no verdict.\n");
    return false;
  }
  if (!*outcome) return fail(outcome->error());
  if (const std::optional<Error>& unsettled = (*outcome)->unsettled)
    fmt::print("The ledger's last query got no answer: {}\n", unsettled->message);
  return write_counters(options.folder, (*supervisor)->progress()).map([] { return true; });
}

Result<int> give_verdict(const std::filesystem::path& folder) {
  return lab::report::judge_and_report(folder).map([](const lab::check::Judgement& judgement) {
    fmt::print("{}", judgement.verdict);
    return judgement.passed ? kExitOk : kExitFailed;
  });
}

}  // namespace sidelink::cli

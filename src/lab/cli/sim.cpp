// `sidelink sim`: one scenario in virtual time, or the fault search.
#include <fmt/format.h>

#include "base/file.h"
#include "cli/lab.h"
#include "lab/cli/progress_line.h"
#include "lab/cli/scenario_options.h"
#include "lab/report/report.h"
#include "lab/sim/search.h"
#include "lab/sim/simulate.h"

namespace sidelink::cli {
namespace {

struct SimArguments {
  std::filesystem::path scenario;
  std::filesystem::path out;
  lab::Overrides overrides;
  unsigned threads = 0;
  uint64_t search = 0;
  bool stop_at_first = false;
  bool limits = false;
};

Result<int> simulate_one(const SimArguments& arguments) {
  const Result<lab::Scenario> scenario = lab::load_scenario(arguments.scenario, arguments.overrides);
  if (!scenario) return fail(scenario.error());
  ProgressLine progress;
  const auto show = [&](lab::RunTime now) {
    progress.show(now > scenario->duration()
                      ? "settling"
                      : fmt::format("{:.0f} of {} s", to_seconds(now), scenario->duration_s));
  };
  const auto outcome = lab::sim::simulate(*scenario, {arguments.out, arguments.threads, show});
  if (!outcome) return fail(outcome.error());
  const double simulating_s = progress.elapsed_s();
  progress.show("checking");
  const auto judgement = lab::report::judge_and_report(arguments.out, arguments.threads);
  if (!judgement) return fail(judgement.error());
  const Result<> written = write_file_atomically(arguments.out / "counters.json",
                                                 nlohmann::json(outcome->counters).dump(2) + "\n");
  if (!written) return fail(written.error());

  progress.clear();
  fmt::print("{}", judgement->verdict);
  if (outcome->unsettled)
    fmt::print("The ledger's last query got no answer: {}\n", outcome->unsettled->message);
  fmt::print("Simulated {} cars for {} s in {:.1f} s, and checked them in {:.1f} s.\n", scenario->car_count(),
             scenario->duration_s, simulating_s, progress.elapsed_s() - simulating_s);
  return judgement->passed ? kExitOk : kExitFailed;
}

Result<int> search_many(const SimArguments& arguments) {
  ProgressLine progress;
  lab::sim::SearchOptions options{arguments.out,           arguments.overrides.seed.value_or(1),
                                  arguments.search,        arguments.threads,
                                  arguments.stop_at_first, arguments.overrides};
  options.limits = arguments.limits;
  options.overrides.seed.reset();
  options.overrides.duration_s.reset();
  options.progress = [&](uint64_t finished) {
    progress.show(fmt::format("{} of {} seeds", finished, options.count));
  };
  options.found = [&](const lab::sim::Finding& finding) {
    progress.clear();
    fmt::print("Seed {} failed. Its scenario is {}\n{}\n", finding.seed, finding.scenario.string(),
               finding.cause);
  };
  const auto totals = lab::sim::search(options);
  if (!totals) return fail(totals.error());
  progress.clear();
  for (const auto& [clause, count] : totals->broken)
    fmt::print("Broken: {}, {} times in {} seeds.\n", clause, count.cases, count.seeds);
  for (const auto& [clause, count] : totals->set_aside)
    fmt::print("Set aside: {}, {} times in {} seeds.\n", clause, count.cases, count.seeds);
  if (!totals->unavoidable.empty())
    fmt::print("Unavoidable, and counted as failed: {} seeds ({}).\n", totals->unavoidable.size(),
               fmt::join(totals->unavoidable, ", "));
  fmt::print("{} of {} seeds failed, from seed {} on, in {:.0f} s.\n", totals->failed, totals->finished,
             options.seed_first, progress.elapsed_s());
  return totals->failed == 0 ? kExitOk : kExitFailed;
}

Action define(CLI::App& options) {
  const auto arguments = std::make_shared<SimArguments>();
  CLI::Option* scenario =
      options.add_option("scenario", arguments->scenario, "A scenario file (docs/development/scenarios.md)");
  options.add_option("--out", arguments->out, "The folder for records, summary.json and report.html")
      ->required();
  add_scenario_options(options, arguments->overrides);
  options
      .add_option("--threads", arguments->threads,
                  "How many cores to use; the result is the same for any number")
      ->check(CLI::Range(1, 1024));
  CLI::Option* search =
      options
          .add_option("--search", arguments->search,
                      "Draw this many scenarios with faults, from --seed on, in place of a file")
          ->check(CLI::Range(1, 1'000'000'000))
          ->excludes(scenario)
          ->excludes("--duration");
  options.add_flag("--stop-at-first", arguments->stop_at_first, "End the search at its first failure")
      ->needs(search);
  options
      .add_flag("--limits", arguments->limits,
                "Draw monthly limits or stops for every seed, and not only a quarter")
      ->needs(search);
  return [arguments]() -> Result<int> {
    if (arguments->search > 0) return search_many(*arguments);
    if (arguments->scenario.empty()) return fail("sim needs a scenario file, or --search N");
    return simulate_one(*arguments);
  };
}

const Registration kRegistration({"sim", kSimSummary,
                                  "sidelink sim scenarios/street.toml --out out/street\n"
                                  "  sidelink sim --search 300 --out out/search",
                                  define});

}  // namespace
}  // namespace sidelink::cli

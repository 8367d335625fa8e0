// `sidelink run`: one scenario on real processes, sockets and disks, in real time.
#include "cli/lab.h"
#include "lab/cli/real_time.h"

namespace sidelink::cli {
namespace {

Result<int> run(const RunArguments& arguments) {
  const Result<lab::Scenario> scenario = lab::load_scenario(arguments.scenario, arguments.overrides);
  if (!scenario) return fail(scenario.error());
  const Result<bool> completed = run_in_real_time(*scenario, arguments.options);
  if (!completed) return fail(completed.error());
  return *completed ? give_verdict(arguments.options.folder) : kExitInterrupted;
}

Action define(CLI::App& options) {
  const auto arguments = std::make_shared<RunArguments>();
  add_run_options(options, *arguments);
  add_street_options(options, arguments->options);
  options.add_flag(
      "--ignore-syncs", arguments->options.syncs_ignored,
      "The relays' disks ignore syncs, to show that a power loss then breaks the ledger's promise");
  return [arguments] { return run(*arguments); };
}

const Registration kRegistration({"run", kRunSummary, "sidelink run scenarios/street.toml --out out/street",
                                  define});

}  // namespace
}  // namespace sidelink::cli

// What the subcommands that run real processes share: their options, the progress line, Ctrl-C and the
// ending.
#pragma once

#include "lab/cli/scenario_options.h"
#include "lab/run/supervisor.h"

namespace sidelink::cli {

inline constexpr int kExitInterrupted = 130;

struct RunArguments {
  std::filesystem::path scenario;
  lab::Overrides overrides;
  lab::run::Options options;
};

void add_run_options(CLI::App& options, RunArguments& arguments);
void add_street_options(CLI::App& options, lab::run::Options& layout);

// Is given the run once its processes are starting. What it returns is destroyed before the run is.
using Companion = std::function<std::shared_ptr<void>(node::EventLoop&, lab::run::Supervisor&)>;

// Shows progress, and leaves the records and counters.json. False if a signal cut it short. Either way, every
// process has ended.
Result<bool> run_in_real_time(const lab::Scenario& scenario, const lab::run::Options& options,
                              const Companion& companion = {});

// Prints the verdict on the records, and gives the exit code.
Result<int> give_verdict(const std::filesystem::path& folder);

}  // namespace sidelink::cli

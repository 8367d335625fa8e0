// Runs a scenario in virtual time, with the product's own cars and relays. The same scenario gives the same
// records, byte for byte, on any number of threads.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "base/result.h"
#include "lab/scenario/scenario.h"

namespace sidelink::lab::sim {

struct Options {
  std::filesystem::path folder;
  unsigned threads = 0;  // 0: as many as the scenario can keep busy
  // Called each virtual second. Past the duration, the run is settling.
  std::function<void(RunTime)> progress;
};

struct Outcome {
  // The product's own counters, summed over the processes alive at the end. They explain; they prove nothing.
  std::map<std::string, uint64_t> counters;
  std::optional<Error> unsettled;  // why the ledger's last query got no answer
};

// Leaves the records in the folder, for the checker.
Result<Outcome> simulate(const Scenario& scenario, const Options& options);

}  // namespace sidelink::lab::sim

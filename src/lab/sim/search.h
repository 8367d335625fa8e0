// The fault search: simulates and judges the scenario that each seed draws. Each runs in a process of its
// own, so that a crash or a hang is just one more failing seed. Call it before any thread is started.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <set>

#include "base/result.h"
#include "lab/scenario/file.h"

namespace sidelink::lab::sim {

struct Finding {
  uint64_t seed = 0;
  std::filesystem::path scenario;  // as a file
  std::string cause;
};

struct SearchOptions {
  std::filesystem::path folder;  // keeps seed-N/ for each seed that fails
  uint64_t seed_first = 1;
  uint64_t count = 1;
  unsigned processes = 0;  // 0: one for each core
  bool stop_at_first = false;
  Overrides overrides;  // of what each seed draws, with no seed or duration
  std::function<void(uint64_t finished)> progress;
  std::function<void(const Finding&)> found;
  bool limits = false;  // every seed draws monthly limits or stops, and not only a quarter
};

struct CaseCount {
  uint64_t cases = 0;
  uint64_t seeds = 0;
};

struct SearchTotals {
  uint64_t finished = 0;
  uint64_t failed = 0;
  std::set<uint64_t> unavoidable;  // those of the failed seeds that no design could have passed
  // By promise and clause, as "failover.cap_wins".
  std::map<std::string, CaseCount> broken;
  std::map<std::string, CaseCount> set_aside;
};

Result<SearchTotals> search(const SearchOptions& options);

}  // namespace sidelink::lab::sim

// The whole product in virtual time, from a scenario to the checker's judgement.
#pragma once

#include <gtest/gtest.h>

#include <fstream>

#include "base/parallel.h"
#include "lab/check/check.h"
#include "lab/scenario/file.h"
#include "lab/sim/simulate.h"
#include "support/scratch_folder.h"

namespace sidelink::lab::sim {

inline Scenario scenario_from(const std::string& text) {
  const ScratchFolder folder;
  std::ofstream(folder / "s.toml") << text;
  return load_scenario(folder / "s.toml").value();
}

inline check::Judgement judged_run(const Scenario& scenario, unsigned threads = 0) {
  const ScratchFolder folder;
  EXPECT_TRUE(simulate(scenario, {folder / "out", threads}));
  return check::judge(folder / "out", 1).value();
}

// The judgements of the seeds from the first on. On one thread, sixty seeds would outlast all other tests.
inline std::vector<check::Judgement> judged_seeds(const Scenario& scenario, uint64_t seeds) {
  constexpr size_t kThreads = 4;
  std::vector<check::Judgement> judgements(seeds);
  EXPECT_TRUE(for_each_index(seeds, kThreads, [&](size_t index) -> Result<> {
    Scenario seeded = scenario;
    seeded.seed = index + 1;
    judgements[index] = judged_run(seeded, 1);
    return {};
  }));
  return judgements;
}

inline void expect_all_to_pass(const Scenario& scenario, uint64_t seeds) {
  for (const check::Judgement& each : judged_seeds(scenario, seeds)) EXPECT_TRUE(each.passed) << each.verdict;
}

// No seed may break that clause.
inline void expect_no_breach(const std::string& text, const std::string& clause, uint64_t seeds) {
  for (const check::Judgement& each : judged_seeds(scenario_from(text), seeds))
    EXPECT_EQ(each.verdict.find("[" + clause + "]"), std::string::npos) << each.verdict;
}

}  // namespace sidelink::lab::sim

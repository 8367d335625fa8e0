// The whole product in virtual time, from a scenario to the checker's judgement.
#pragma once

#include <gtest/gtest.h>

#include <fstream>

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

// The judgements of the seeds from the first on.
inline std::vector<check::Judgement> judged_seeds(Scenario scenario, uint64_t seeds) {
  std::vector<check::Judgement> judgements;
  for (scenario.seed = 1; scenario.seed <= seeds; ++scenario.seed)
    judgements.push_back(judged_run(scenario, 1));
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

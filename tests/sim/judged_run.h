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

// No seed, from the first on, may break that clause.
inline void expect_no_breach(const std::string& text, const std::string& clause, uint64_t seeds) {
  Scenario scenario = scenario_from(text);
  for (scenario.seed = 1; scenario.seed <= seeds; ++scenario.seed) {
    const std::string verdict = judged_run(scenario, 1).verdict;
    EXPECT_EQ(verdict.find("[" + clause + "]"), std::string::npos) << verdict;
  }
}

}  // namespace sidelink::lab::sim

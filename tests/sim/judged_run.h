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

}  // namespace sidelink::lab::sim

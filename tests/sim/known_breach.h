// An expected failure of the whole product.
#pragma once

#include <gmock/gmock.h>

#include "sim/judged_run.h"
#include "support/known_bug.h"

namespace sidelink::lab::sim {

// Some seed, from the first on, is expected to break that clause.
inline void expect_known_breach(const std::string& text, const std::string& clause, uint64_t seeds = 1) {
  const auto kept = testing::Not(testing::HasSubstr("[" + clause + "]"));
  Scenario scenario = scenario_from(text);
  std::string verdict;
  for (scenario.seed = 1; scenario.seed <= seeds && testing::Value(verdict, kept); ++scenario.seed)
    verdict = judged_run(scenario, 1).verdict;
  known_bug([&] { EXPECT_THAT(verdict, kept); });
}

}  // namespace sidelink::lab::sim

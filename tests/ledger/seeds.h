// Runs a seeded search until it fails. LEDGER_SEEDS="first count" searches further.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <functional>
#include <sstream>

namespace sidelink::ledger {

inline void for_each_seed(uint64_t count, const std::function<void(uint64_t)>& run, uint64_t first = 1) {
  if (const char* seeds = std::getenv("LEDGER_SEEDS")) std::istringstream(seeds) >> first >> count;
  for (uint64_t seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("LEDGER_SEEDS=\"{} 1\"", seed));
    run(seed);
  }
}

}  // namespace sidelink::ledger

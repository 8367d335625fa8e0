// Seeds the file that a relay has after closing every day, for cars that stream all day and pass every site
// with each stream.
#pragma once

#include <filesystem>

#include "ledger/rows/closed_days.h"

namespace sidelink::bench {

struct History {
  std::vector<CarId> cars;
  Day today;                // it has the beginning of one stream
  int closed_days = 0;      // before the open ones
  uint64_t streams = 12;    // of one car in one day
  uint64_t power_cuts = 1;  // of those, how many end with counts that the car never stored
};

inline constexpr int kOpenDays = 2;  // before today, as the shipped timer leaves them

// Gives each day's billed bytes.
std::map<Day, uint64_t> seed_history(const History& history, const std::filesystem::path& file);

}  // namespace sidelink::bench

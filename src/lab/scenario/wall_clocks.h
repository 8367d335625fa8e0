// The simulator's calendar, and how far a scenario's wall clocks are from it.
#pragma once

#include "lab/scenario/scenario.h"

namespace sidelink::lab {

// The first moment of a year, so that the day and the month change too.
inline constexpr WallTime kSimulatedMidnight = std::chrono::sys_days{std::chrono::year{2030} / 1 / 1};

inline WallTime simulated_start(const Scenario& scenario) {
  return kSimulatedMidnight - scenario.midnight_at;
}

// By `day_s`, until the cameras stop.
std::chrono::days days_skipped(const Scenario& scenario, RunTime time);

std::chrono::seconds relay_clock_error(const Scenario& scenario, SiteId site, RunTime time);

// How many cars' and relays' wall clocks may at some time be over a second off.
uint32_t wrong_clock_count(const Scenario& scenario);

inline WallTime simulated_time(const Scenario& scenario, RunTime now) {
  return simulated_start(scenario) + days_skipped(scenario, now) +
         std::chrono::floor<std::chrono::seconds>(now);
}

}  // namespace sidelink::lab

// What the two operators of `close_at_s` close. The first takes every day of the run so far, though the last
// is not over. The second takes the next day too, which fixes the adjustments that have come by then.
#pragma once

#include <vector>

#include "lab/scenario/wall_clocks.h"

namespace sidelink::lab {

struct PlannedClose {
  RunTime at{};
  std::chrono::sys_days first;
  std::chrono::sys_days last;
  bool archives = false;  // in the simulator, which then lets the relays drop details
};

inline bool closes_days(const Scenario& scenario) { return scenario.city.close_at_s.high > 0; }

inline std::vector<PlannedClose> planned_closes(const Scenario& scenario, WallTime start) {
  using std::chrono::days;
  if (!closes_days(scenario)) return {};
  const auto plan = [&](double at_s, days ahead) {
    const RunTime at = from_seconds(at_s);
    return PlannedClose{at, std::chrono::floor<days>(start), std::chrono::floor<days>(start + at) + ahead};
  };
  return {plan(scenario.city.close_at_s.low, days{0}), plan(scenario.city.close_at_s.high, days{1})};
}

// What the timer of `day_s` closes, in order: each day once it has been over for a day.
inline std::vector<PlannedClose> timer_closes(const Scenario& scenario, WallTime start) {
  using std::chrono::days;
  std::vector<PlannedClose> plans;
  for (days skipped{1}; skipped <= days_skipped(scenario, scenario.duration()); ++skipped) {
    const std::chrono::sys_days day = std::chrono::floor<days>(start) + skipped - days{2};
    const RunTime at =
        from_seconds(scenario.city.days_from_s) + from_seconds(scenario.city.day_s) * skipped.count();
    plans.push_back({at, day, day, true});
  }
  return plans;
}

}  // namespace sidelink::lab

#include "lab/scenario/wall_clocks.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace sidelink::lab {

std::chrono::days days_skipped(const Scenario& scenario, RunTime time) {
  constexpr int64_t kDaysMax = 3650;
  const Duration day = from_seconds(scenario.city.day_s);
  const Duration passing = std::min(time, scenario.duration()) - from_seconds(scenario.city.days_from_s);
  return std::chrono::days{day > 0us ? std::clamp<int64_t>(passing / day, 0, kDaysMax) : 0};
}

std::chrono::seconds relay_clock_error(const Scenario& scenario, SiteId site, RunTime time) {
  double ms = 0;
  for (const Event& event : scenario.events) {
    if (event.fault == Fault::kRelayClockStep && event.names(site) && event.at <= time) ms += event.ms;
  }
  return std::chrono::round<std::chrono::seconds>(from_ms(ms));
}

uint32_t wrong_clock_count(const Scenario& scenario) {
  constexpr double kOffMs = 1000;
  uint32_t count = 0;
  for (const Group& group : scenario.groups) {
    if (std::max(-group.clock_offset_ms.low, group.clock_offset_ms.high) > kOffMs)
      count += group.count * group.cars;
  }
  std::set<std::pair<uint32_t, uint32_t>> cars;
  std::set<SiteId> sites;
  for (const Event& event : scenario.events) {
    if (std::abs(event.ms) <= kOffMs) continue;
    if (event.fault == Fault::kClockStep) cars.emplace(event.convoy, event.car);
    if (event.fault == Fault::kRelayClockStep) sites.insert(event.sites.begin(), event.sites.end());
  }
  return count + cars.size() + sites.size();
}

}  // namespace sidelink::lab

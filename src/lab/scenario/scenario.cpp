#include "lab/scenario/scenario.h"

#include <algorithm>
#include <array>
#include <cstdlib>

namespace sidelink::lab {

double Trace::at(Duration time) const {
  const Duration within = (time % length() + length()) % length();
  return values[std::ranges::upper_bound(times, within) - times.begin() - 1];
}

Duration Trace::left_of_row(Duration time) const {
  const Duration within = time % length();
  return *std::ranges::upper_bound(times, within) - within;
}

uint32_t CitySpec::grid_width() const {
  uint32_t width = 1;
  while (width * width < sites_per_metro()) ++width;
  return width;
}

bool CitySpec::are_neighbours(SiteId a, SiteId b) const {
  const auto width = static_cast<int>(grid_width());
  const auto place = [&](SiteId site) { return static_cast<int>(raw(site) % sites_per_metro()); };
  return a != b && metro_of(a) == metro_of(b) && std::abs(place(a) / width - place(b) / width) <= 1 &&
         std::abs(place(a) % width - place(b) % width) <= 1;
}

std::vector<SiteId> CitySpec::neighbours(SiteId site) const {
  const uint32_t reach = grid_width() + 1;
  std::vector<SiteId> found;
  for (uint32_t other = raw(site) - std::min<uint32_t>(raw(site), reach);
       other < std::min(sites, raw(site) + reach + 1); ++other) {
    if (are_neighbours(site, static_cast<SiteId>(other))) found.push_back(static_cast<SiteId>(other));
  }
  return found;
}

Duration CitySpec::backhaul_delay() const { return std::max(kHopDelayMin, from_ms(backhaul_delay_ms)); }

Duration CellularSpec::leg_delay_min() const {
  double least = spike_share > 0 ? std::min(leg_delay_ms.low, spike_ms) : leg_delay_ms.low;
  if (!traces.empty()) least = traces.front()->values.front();
  for (const auto& trace : traces) least = std::min(least, std::ranges::min(trace->values));
  return std::max(kHopDelayMin, from_ms(least));
}

const char* name_of(Fault fault) {
  constexpr std::array kNames = {
      "blackout",   "cell_outage",  "kill",         "pause",    "cut",    "slow_disk", "full_disk",
      "lag",        "drop_repairs", "flood",        "replace",  "twin",   "retire",    "relay_clock_step",
      "clock_step", "kill_car",     "stall_uplink", "slow_leg", "detour", "pause_car"};
  return kNames.at(raw(fault));
}

bool Event::names(SiteId site) const { return std::ranges::find(sites, site) != sites.end(); }

bool Event::cuts_relay(SiteId other) const {
  if (from == CutFrom::kListed) return std::ranges::find(from_sites, other) != from_sites.end();
  return from != CutFrom::kCars;
}

std::vector<RunTime> Event::turns() const {
  if (fault != Fault::kTwin) return fault == Fault::kReplace ? std::vector{at} : std::vector<RunTime>{};
  std::vector<RunTime> times;
  for (RunTime time = at; time < until; time += kTwinTurn) times.push_back(time);
  return times;
}

uint32_t Scenario::convoy_count() const {
  uint32_t count = 0;
  for (const Group& group : groups) count += group.count;
  return count;
}

uint32_t Scenario::car_count() const {
  uint32_t count = 0;
  for (const Group& group : groups) count += group.count * group.cars;
  return count;
}

}  // namespace sidelink::lab

#include "lab/sim/metro_stories.h"

#include <algorithm>
#include <set>

#include "lab/scenario/draw.h"

namespace sidelink::lab::sim {
namespace {

// The cars begin in the first, so that is struck most often.
Event strike_a_metro(Fault fault, const CitySpec& city, double trouble_s, Dice dice) {
  const uint64_t metro = dice.of("first").chance(0.5) ? 0 : dice.of("metro").below(city.metros);
  const auto time = [&](int which) {
    return std::chrono::floor<std::chrono::milliseconds>(
        from_seconds(dice[which].within({0.5, trouble_s - 0.01})));
  };
  return {.fault = fault,
          .at = std::min(time(0), time(1)),
          .until = std::max(time(0), time(1)) + 1ms,
          .sites = city.sites_where([&](SiteId site) { return city.metro_of(site) == metro; })};
}

// Metros leave and join, in changes that may overlap. Five sites always stay, so that two disks are covered.
void draw_changes(Scenario& scenario, double trouble_s, Dice dice) {
  constexpr size_t kSitesMin = 5;
  std::set<SiteId> leaving;
  for (uint64_t change = dice.below(4); change > 0; --change) {
    Event event = strike_a_metro(Fault::kRetire, scenario.city, trouble_s, dice[change]);
    if (dice[change].of("new").chance(0.3)) event.at = {};
    leaving.insert(event.sites.begin(), event.sites.end());
    if (leaving.size() + kSitesMin <= scenario.city.sites) scenario.events.push_back(std::move(event));
  }
}

Event draw_fault(const Scenario& scenario, double trouble_s, Dice dice) {
  constexpr std::array kFaults{Fault::kKill, Fault::kKill,  Fault::kCut,
                               Fault::kCut,  Fault::kPause, Fault::kCellOutage};
  const CitySpec& city = scenario.city;
  Event event = strike_a_metro(kFaults.at(dice.of("fault").below(kFaults.size())), city, trouble_s, dice);
  if (event.fault == Fault::kCut && dice.of("outside").chance(0.7)) {
    event.from = CutFrom::kListed;
    event.from_sites = city.sites_where([&](SiteId site) { return !event.names(site); });
    event.one_way = dice.of("one way").chance(0.2);
  }
  if (event.fault != Fault::kKill) return event;
  // A drawn scenario loses two disks at most.
  const bool cover_is_free =
      city.sites_per_metro() <= 2 && std::ranges::none_of(scenario.events, [](const Event& other) {
        return (other.fault == Fault::kKill && other.disk >= DiskFate::kEmpty) ||
               other.runs_a_second_process();
      });
  event.disk = cover_is_free && dice.of("disk").chance(0.7) ? DiskFate::kEmpty : DiskFate::kPowerLoss;
  return event;
}

}  // namespace

void add_metro_stories(Scenario& scenario, double trouble_s) {
  constexpr uint32_t kMetroSitesMax = 4;  // a larger fleet would take a seed too long
  const Dice dice = Dice(scenario.seed).of("metros");
  CitySpec& city = scenario.city;
  // Stories of clocks and weeks count on having named every site.
  const bool dated =
      city.day_s > 0 || std::ranges::count(scenario.events, Fault::kRelayClockStep, &Event::fault) > 0;
  if (dated || city.sites > kMetroSitesMax || !dice.chance(0.12)) return;
  city.metros = 3 + static_cast<uint32_t>(dice.of("count").below(3));
  city.sites *= city.metros;
  if (dice.of("far").chance(0.3)) city.metro_delay_ms = {40, 150};
  for (Group& group : scenario.groups) {
    group.trip_share = dice.of("trips").chance(0.6) ? 0.4 : 0;
    group.trips_end_s = trouble_s - group.trip_s.high;  // a car has no service on its way
  }
  for (uint64_t story = dice.of("stories").below(4); story > 0; --story)
    scenario.events.push_back(draw_fault(scenario, trouble_s, dice[story]));
  if (dice.of("heals").chance(0.3)) city.heal_after_s = 2;
  draw_changes(scenario, trouble_s, dice.of("changes"));
}

}  // namespace sidelink::lab::sim

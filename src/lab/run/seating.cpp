#include "lab/run/seating.h"

#include <algorithm>

namespace sidelink::lab::run {
namespace {

// A street that is mostly idle is punctual, so large runs spread out as far as the cores allow.
constexpr uint32_t kCarsPerStreet = 120;

void deal(const std::vector<ConvoyRange>& neighbourhoods, Seating seating, size_t streets,
          std::vector<StreetPlan>& plans) {
  const size_t first = plans.size();
  streets = std::min(streets, neighbourhoods.size());
  plans.resize(first + streets, {seating});
  for (size_t i = 0; i < neighbourhoods.size(); ++i) {
    for (uint32_t convoy = neighbourhoods[i].first; convoy < neighbourhoods[i].end(); ++convoy)
      plans[first + i % streets].convoys.push_back(convoy);
  }
}

}  // namespace

bool has_process_fault(const CarPlan& car) {
  return std::ranges::any_of(car.faults, [](const Event* event) {
    return event->fault == Fault::kKillCar || event->fault == Fault::kPauseCar;
  });
}

bool runs_codec(const Scenario& scenario, const ConvoyPlan& convoy) {
  return !scenario.groups[convoy.group].video.file.empty();
}

std::vector<StreetPlan> plan_streets(const Scenario& scenario, const std::vector<uint32_t>& convoys,
                                     Seating seating, uint32_t streets, uint32_t cores) {
  if (seating == Seating::kAuto)
    seating = scenario.car_count() <= kSmallRunCarsMax ? Seating::kOwn : Seating::kPacked;
  std::vector<ConvoyRange> as_asked;
  std::vector<ConvoyRange> set_apart;
  uint32_t cars = 0;
  for (const uint32_t convoy : convoys) {
    const ConvoyRange neighbours = neighbours_of(scenario, convoy);
    if (convoy != neighbours.first) continue;
    bool needs_own = false;
    for (uint32_t each = convoy; each < neighbours.end(); ++each) {
      const ConvoyPlan plan = plan_convoy(scenario, each);
      needs_own =
          needs_own || runs_codec(scenario, plan) || std::ranges::any_of(plan.cars, has_process_fault);
      cars += plan.cars.size();
    }
    (needs_own && seating != Seating::kOwn ? set_apart : as_asked).push_back(neighbours);
  }
  // One core is left for the relays.
  if (streets == 0) streets = std::min((cars + kCarsPerStreet - 1) / kCarsPerStreet, std::max(cores, 2U) - 1);
  std::vector<StreetPlan> plans;
  deal(as_asked, seating, streets, plans);
  deal(set_apart, Seating::kOwn, 1, plans);
  return plans;
}

}  // namespace sidelink::lab::run

#include "lab/run/seating.h"

#include <algorithm>

namespace sidelink::lab::run {
namespace {

// A street that is mostly idle is punctual, so large runs spread out as far as the cores allow.
constexpr uint32_t kCarsPerStreet = 120;

struct Neighbourhood {
  ConvoyRange convoys;
  size_t cars = 0;
};

// A shared channel cannot be divided, so the largest go first, each to the street that has fewest cars.
void deal(std::vector<Neighbourhood> neighbourhoods, Seating seating, size_t streets,
          std::vector<StreetPlan>& plans) {
  std::ranges::stable_sort(neighbourhoods, std::greater(), &Neighbourhood::cars);
  std::vector<size_t> cars(std::min(streets, neighbourhoods.size()));
  const size_t first = plans.size();
  plans.resize(first + cars.size(), {seating});
  for (const Neighbourhood& next : neighbourhoods) {
    const size_t street = std::ranges::min_element(cars) - cars.begin();
    cars[street] += next.cars;
    for (uint32_t convoy = next.convoys.first; convoy < next.convoys.end(); ++convoy)
      plans[first + street].convoys.push_back(convoy);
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
  std::vector<Neighbourhood> as_asked;
  std::vector<Neighbourhood> set_apart;
  uint32_t cars = 0;
  for (const uint32_t convoy : convoys) {
    const ConvoyRange neighbours = neighbours_of(scenario, convoy);
    if (convoy != neighbours.first) continue;
    bool needs_own = false;
    Neighbourhood next{neighbours};
    for (uint32_t each = convoy; each < neighbours.end(); ++each) {
      const ConvoyPlan plan = plan_convoy(scenario, each);
      needs_own =
          needs_own || runs_codec(scenario, plan) || std::ranges::any_of(plan.cars, has_process_fault);
      next.cars += plan.cars.size();
    }
    cars += next.cars;
    (needs_own && seating != Seating::kOwn ? set_apart : as_asked).push_back(next);
  }
  // One core is left for the relays.
  if (streets == 0) streets = std::min((cars + kCarsPerStreet - 1) / kCarsPerStreet, std::max(cores, 2U) - 1);
  std::vector<StreetPlan> plans;
  deal(as_asked, seating, streets, plans);
  deal(set_apart, Seating::kOwn, 1, plans);
  return plans;
}

}  // namespace sidelink::lab::run

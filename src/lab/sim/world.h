// What all partitions of one simulation share. None of it changes while they run, the cells' atomics aside.
#pragma once

#include "lab/scenario/plan.h"
#include "lab/sim/partition.h"
#include "lab/world/cells.h"
#include "lab/world/product.h"

namespace sidelink::lab::sim {

struct World {
  struct CarHome {
    const CarPlan* plan = nullptr;
    Partition* partition = nullptr;
    uint32_t neighbourhood = 0;  // within the partition
  };

  World(const Scenario& scenario_in, Product product_in)
      : scenario(scenario_in),
        product(std::move(product_in)),
        shares(scenario.city.cells()),
        cells(scenario, shares),
        sites(scenario.city.sites),
        cars(scenario.car_count() + 1),
        window(scenario.city.backhaul_delay()) {
    for (const Group& group : scenario.groups) window = std::min(window, group.cellular.leg_delay_min());
  }

  const Scenario& scenario;
  Product product;
  std::vector<SiteShare> shares;
  Cells cells;
  std::vector<Partition*> sites;
  std::vector<CarHome> cars;  // by id
  Duration window;            // the quickest hop between partitions
};

}  // namespace sidelink::lab::sim

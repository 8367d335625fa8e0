// The faults of a random scenario that aim at the ledger's replicas, and at who they are.
#pragma once

#include <span>

#include "lab/scenario/scenario.h"

namespace sidelink::lab::sim {

// Adds events, unsorted, which end by `trouble_s`. A long partition lengthens the scenario to make room for
// itself. Only the `fragile` sites are given a second process, since that costs them a disk.
void add_ledger_stories(Scenario& scenario, double trouble_s, std::span<const SiteId> fragile);

}  // namespace sidelink::lab::sim

// Draws a small scenario with faults from a seed, for the fault search.
//
// It stays inside what the promises cover: no more disks are lost or rolled back than the ledger is built to
// survive, and every fault ends. The last seconds are healed: no fault, and conditions in which repairs work.
#pragma once

#include "lab/scenario/scenario.h"

namespace sidelink::lab::sim {

inline constexpr double kLimitedShare = 0.25;  // of the scenarios of an ordinary search

inline constexpr Duration kHealedTime = 7s;

Scenario random_scenario(uint64_t seed);
// With that chance, it gets limits or stops. They are far smaller than an operator may set, so that a run of
// half a minute meets them.
Scenario with_drawn_limits(Scenario scenario, double chance);

}  // namespace sidelink::lab::sim

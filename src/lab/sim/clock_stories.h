// The part of a random scenario that aims at the dates of bytes: midnight, and one wrong wall clock.
#pragma once

#include "lab/scenario/scenario.h"

namespace sidelink::lab::sim {

// Adds events, unsorted, which come before `trouble_s`.
void add_clock_stories(Scenario& scenario, double trouble_s);

}  // namespace sidelink::lab::sim

// Makes a drawn scenario's city one metro of several, now and then, and strikes, retires and adds whole
// metros.
#pragma once

#include "lab/scenario/scenario.h"

namespace sidelink::lab::sim {

// Every fault that it adds has ended by `trouble_s`.
void add_metro_stories(Scenario& scenario, double trouble_s);

}  // namespace sidelink::lab::sim

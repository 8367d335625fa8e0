// Demands progress in the last seconds of a drawn scenario, when every fault is over. A system that stayed
// wedged would break no promise, because it would show, send and acknowledge nothing.
#pragma once

#include <string>
#include <vector>

#include "lab/check/check.h"
#include "lab/scenario/scenario.h"

namespace sidelink::lab::sim {

// One line for each thing in the convoy that did not recover, judged from its records.
std::vector<std::string> find_stalls(const Scenario& scenario, const check::Convoy& convoy);

}  // namespace sidelink::lab::sim

// Names the broken promises that no design could have kept. It goes by the scenario's own schedule, and by
// nothing that the cars sent. A case that is named is still a violation.
#pragma once

#include <optional>
#include <string>

#include "lab/check/late_join.h"
#include "lab/scenario/scenario.h"

namespace sidelink::lab::sim {

// Says so if the radio would now and then have defeated an ideal join too.
std::optional<std::string> why_unavoidable(const Scenario& scenario, const check::LateJoin& join);

}  // namespace sidelink::lab::sim

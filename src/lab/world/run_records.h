// What a run's records say of the scenario as a whole.
#pragma once

#include "lab/record/recorder.h"
#include "lab/scenario/scenario.h"

namespace sidelink::lab {

record::RunInfo run_info(const Scenario& scenario, const std::string& mode);

// Records an event at each site that it names. Convoys record the faults that strike cars.
void record_site_fault(const Scenario& scenario, const Event& event, record::Recorder& recorder);

}  // namespace sidelink::lab

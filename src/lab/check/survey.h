// Applies every rule and measure to records, and gives the findings.
#pragma once

#include <filesystem>

#include "lab/check/check.h"
#include "lab/check/findings.h"
#include "lab/record/records.h"
#include "lab/record/run_info.h"

namespace sidelink::lab::check {

// Each thread holds one convoy at a time, so memory does not grow with the city.
Result<Findings> survey(const std::filesystem::path& folder, const record::RunInfo& run, unsigned threads,
                        const Onlooker& onlooker = {});

// Decides what only the whole run's findings can.
void conclude(const record::RunInfo& run, Findings& findings);

}  // namespace sidelink::lab::check

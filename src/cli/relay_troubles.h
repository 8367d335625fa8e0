// Troubles that a relay cannot see for itself: a twin, or files that differ from the others' or the folder's.
#pragma once

#include <filesystem>

#include "cli/relay_reports.h"

namespace sidelink::cli {

// A relay that has a trouble of its own keeps that one, unless it has a twin.
void add_troubles(std::vector<RelayReport>& reports, const wire::City& city,
                  const std::filesystem::path& folder);

}  // namespace sidelink::cli

// Replaces relays' keys or the fleet's, in two steps with an overlap between them.
#pragma once

#include "fleet/fleet_folder.h"

namespace sidelink::fleet {

// Each step gives what the operator must do next.
using NextStep = std::string_view;

Result<NextStep> rotate_fleet(FleetFolder& folder, bool finish);
Result<NextStep> rotate_relays(FleetFolder& folder, const std::vector<uint32_t>& ids, bool finish, int days);

}  // namespace sidelink::fleet

// A later expiry for the same keys, in a key file or in the list of credentials.
#pragma once

#include "fleet/fleet_folder.h"

namespace sidelink::fleet {

// Only a number of `days` that was asked for can shorten it.
Result<wire::Identity> renew(const FleetFolder& folder, const std::filesystem::path& path,
                             std::optional<int> days);
// Every listed member that is not revoked, in the list. The caller saves it.
std::vector<Result<wire::Credential>> renew_all(FleetFolder& folder, int days);

// A file in the fleet's folder changes together with the list. Any other is written only after the list,
// since a member whose credential outlasts the listed one would be offered no renewal. If that fails, `made`
// says why.
Result<> save_renewed(FleetFolder& folder, const std::vector<std::filesystem::path>& paths,
                      std::vector<Result<wire::Identity>>& made);

}  // namespace sidelink::fleet

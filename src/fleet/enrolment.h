// Which members may have new keys, and the credentials for those that made their own.
#pragma once

#include "fleet/fleet_folder.h"

namespace sidelink::fleet {

struct Request {
  wire::Credential credential;
  std::filesystem::path source;
};

struct SigningOptions {
  std::vector<uint32_t> new_keys;  // revoked members whose keys the operator knows to be new
  int days = 0;
};

// One request that is refused fails them all.
Result<wire::CredentialList> answer_all(const FleetFolder& folder, const std::vector<Request>& requests,
                                        const SigningOptions& options);

// An error while the member has keys that are in force.
Result<> check_replaceable(FleetFolder& folder, wire::Role role, uint32_t id);

// An error if two readers, of those and the ones in force, could raise each other's stamps.
Result<> check_readers_apart(const FleetFolder& folder, std::span<const uint32_t> readers);

}  // namespace sidelink::fleet

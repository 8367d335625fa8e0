// Until a rotation is finished, fleet.key also keeps the keys before the newest. A relay that has yet to be
// given the rotation believes only those, and a revocation must not wait for it.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "wire/fleet.h"

namespace sidelink::fleet {

using EarlierKeys = std::vector<wire::SigningKeys>;

EarlierKeys load_earlier_keys(const std::filesystem::path& key_file);
// Of the `earlier` keys, it writes those that are still in force.
Result<> save_fleet_keys(const std::filesystem::path& draft, const wire::Fleet& fleet,
                         const EarlierKeys& earlier);

// The revocations of `trust`, signed so that a relay which has the records `theirs` believes them.
std::vector<Bytes> revocations_for(const std::vector<Bytes>& theirs, const wire::Trust& trust,
                                   const EarlierKeys& earlier);
wire::Trust keys_known_from(const std::vector<Bytes>& records, const wire::FleetKey& root);

}  // namespace sidelink::fleet

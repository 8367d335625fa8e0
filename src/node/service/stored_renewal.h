// The renewal that a car took from a relay, in its data folder. The key file is never written, and this file
// is replaced atomically, so a power cut leaves the car either its old credential or the new one.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "wire/credential.h"

namespace sidelink::node {

// It stores the fleet's later keys too, because the renewal may be signed by one.
Result<> store_renewal(const std::filesystem::path& data, const wire::Credential& renewed,
                       const wire::Trust& trust);

// Applies those records to `trust`, and gives the credential, which is not yet judged. After an error, try
// again.
Result<std::optional<wire::Credential>> load_renewal(const std::filesystem::path& data, wire::Trust& trust);

}  // namespace sidelink::node

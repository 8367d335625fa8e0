// Which fleet a ledger file, a backup or an archive belongs to.
#pragma once

#include <filesystem>
#include <optional>

#include "ledger/rows/day_file.h"
#include "wire/city.h"

namespace sidelink::ledger {

inline bool are_of_two_fleets(const FleetMark& one, const FleetMark& other) {
  return one && other && one != other;
}

// The copy that a relay keeps in its folder, if there is one and it can be read.
std::optional<wire::City> city_kept_in(const std::filesystem::path& folder);

// Fails if a relay's folder has another fleet's ledger, and leaves that as it is. A file that has no mark is
// judged by the city that is kept beside it.
Result<> check_fleet_of(const std::filesystem::path& folder, const FleetMark& fleet);

}  // namespace sidelink::ledger

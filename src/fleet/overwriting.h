// How a folder from a backup goes on from what the relays have.
#pragma once

#include "fleet/publishing.h"
#include "fleet/survey.h"

namespace sidelink::fleet {

Result<Told> read_told(Survey& survey, WallTime settings_date);

// A site that left the city without being retired would hand nothing over, and its cars would stay with it.
Result<> check_has_all(const wire::City& city, const wire::Slips& at_relays,
                       const std::vector<Bytes>& records);

// Takes in the relays' records, newer keys and credentials, and puts the city's version above theirs. It
// gives lines for the operator.
Result<std::vector<std::string>> catch_up(const std::filesystem::path& folder, Survey& survey,
                                          const Fleetwide& relays, const wire::Slips& sites);

}  // namespace sidelink::fleet

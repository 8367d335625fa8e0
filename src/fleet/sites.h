// Where a city's sites are, and how they come and go. The caller saves the folder.
#pragma once

#include "fleet/fleet_folder.h"

namespace sidelink::fleet {

// For a new city whose sites have only addresses.
void place_sites(std::vector<wire::Site>& sites, const std::optional<Position>& first);

// The site must have a position. With no neighbours given, it gets those next to it.
Result<> add_site(FleetFolder& folder, wire::Site site, const std::vector<uint16_t>& neighbours, int days);
Result<> retire_sites(FleetFolder& folder, const std::vector<SiteId>& ids);
// Sites that the city has keep their keys. So does a retired one that is taken back before it is revoked.
Result<> set_sites(FleetFolder& folder, std::vector<wire::Site> sites, int days);

// Of the sites that only the first city has.
std::vector<uint16_t> numbers_beyond(const wire::City& city, const wire::City& other);

// Looks up the sites' host names again, and says which have moved.
Result<std::vector<std::string>> follow_names(wire::City& city);

// Whether a relay that has `own` in its city file may go by `next` without it. See journal/delivery.md.
Result<> check_outgrows_safely(const wire::City& own, const wire::City& next);

}  // namespace sidelink::fleet

// Which sites are next to each other, worked out from where they stand.
#pragma once

#include "wire/city.h"

namespace sidelink::wire {

// The sites whose ground borders on that of sites[place], when each spot belongs to its nearest site, and in
// any case its three nearest. Nearest first. Sites without a position are left out.
std::vector<SiteId> sites_next_to(const std::vector<Site>& sites, size_t place);

// Makes each a neighbour of the other.
void make_neighbours(Site& one, Site& other);

}  // namespace sidelink::wire

// Which sites are next to each other, worked out from where they stand.
#pragma once

#include "wire/city.h"

namespace sidelink::wire {

inline constexpr double kMetroWidthMax = 500'000;  // metres

// The sites whose ground borders on that of sites[place], when each spot belongs to its nearest site, and in
// any case its three nearest. Nearest first. Left out are sites without a position or cars, and those of
// another metro, unless they are close by.
std::vector<SiteId> sites_next_to(const std::vector<Site>& sites, size_t place);

// Makes each a neighbour of the other.
void make_neighbours(Site& one, Site& other);

}  // namespace sidelink::wire

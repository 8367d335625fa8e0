// Where a city file puts each shard. Every party computes the same answer, in whole numbers alone.
//
// Each shard ranks the sites by a hash. With plain placement it takes its best, as every release has. With
// even placement each site has a quota by its weight, and the best-ranked pairs of all get their places
// first. Either way a shard passes over a site whose metro or failure domain has its fill of that shard's
// homes. See journal/metros.md.
#pragma once

#include <set>
#include <span>

#include "ledger/homes/shards.h"
#include "wire/city.h"

namespace sidelink::ledger {

using Placement = std::vector<std::vector<SiteId>>;  // by shard, ascending

// Each dead home gets a stand-in, and nothing else moves. It stays if every stand-in would crowd a domain.
Placement place_shards(const wire::City& city, const std::set<SiteId>& dead = {});

// A metro or a failure domain that has more of some shard's homes than it should, or nothing.
std::string crowded_domain(const wire::City& city);

// The metros and failure domains whose loss would leave no majority of these homes.
using Places = std::set<std::pair<bool, std::string>>;  // true for a metro
Places vital_places(const wire::City& city, std::span<const SiteId> homes);

// Plain placement refuses such a city. Even placement does the best that the sites allow.
Result<> check_domains(const wire::City& city);

}  // namespace sidelink::ledger

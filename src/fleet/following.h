// The operator's end of a delivery: it hands editions to one relay, and watches them spread.
#pragma once

#include "fleet/depot.h"

namespace sidelink::fleet {

// Whenever they have stopped spreading by themselves, it hands them to one more relay. Gives the relays that
// at the end lack one, in use or on their disks, and why.
std::map<SiteId, std::string> deliver(const Editions& editions, const std::map<SiteId, DepotCall>& relays,
                                      Duration patience);

}  // namespace sidelink::fleet

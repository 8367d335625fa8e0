// Which of a relay's threads a datagram is for. Every uplink names its stream in clear, and a stream has one
// worker.
#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"
#include "relay/door.h"

namespace sidelink::node {

// Nothing for all but uplinks, which go to the ledger's thread.
std::optional<size_t> worker_of(ByteView datagram, size_t workers);

// Has the kernel do the same among the sockets of this one's port. They must have been bound in this order:
// the ledger's, and then for each worker one for all but grants, and one for grants.
Result<> steer(const Descriptor& socket, size_t workers);

// Has the kernel drop what the rule does not admit, for a socket that gets only uplinks. If it refuses, the
// relay still drops those itself.
void filter(const Descriptor& socket, const relay::DoorRule& rule);

}  // namespace sidelink::node

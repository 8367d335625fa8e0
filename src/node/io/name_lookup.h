// Finds a camera's addresses, and lets no question cross cellular.
#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "base/result.h"
#include "node/io/socket_address.h"

namespace sidelink::node {

using Places = std::vector<SocketAddress>;

// /etc/hosts is read, and each name server is asked by the link that the fence allows, or not at all. Only a
// name in .local is given to the system's other sources.
Result<Places> look_up(const std::string& host, const std::string& port, const std::stop_token& stop);

}  // namespace sidelink::node

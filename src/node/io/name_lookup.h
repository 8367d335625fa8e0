// Finds a camera's addresses, and lets no question cross cellular.
#pragma once

#include <netdb.h>

#include <memory>
#include <stop_token>
#include <string>

#include "base/result.h"

namespace sidelink::node {

using Places = std::shared_ptr<addrinfo>;

// As getaddrinfo() for a stream socket. Files are read, and each name server is asked by the link that the
// fence allows, or not at all.
Result<Places> look_up(const std::string& host, const std::string& port, const std::stop_token& stop);

}  // namespace sidelink::node

// New addresses for a car's radio, so that they do not tie one drive to the next.
#pragma once

#include <string>

#include "base/address.h"
#include "base/result.h"

namespace sidelink::node {

Address draw_link_local_address();

// Gives the interface a random MAC address, and removes its link-local IPv6 ones, from which the kernel would
// announce multicast groups. It takes CAP_NET_ADMIN. An interface with any other address serves more than
// the direct link, and is left alone.
Result<> change_hardware_address(const std::string& interface);

}  // namespace sidelink::node

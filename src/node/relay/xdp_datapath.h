// A datapath that passes the IP stack by, with AF_XDP on the link that the relay's socket is bound to. It has
// a socket datapath behind it, for whatever only the kernel can receive or send.
#pragma once

#include "node/relay/datapath.h"

namespace sidelink::node {

// One for each worker. The error says what is missing.
Result<Datapaths> open_xdp_datapaths(UdpSocket& first, size_t workers, Duration patience);

}  // namespace sidelink::node

// A datapath of two UDP sockets on the relay's port. Grants have the first, so that no crowd's datagrams are
// ever in front of a repair. steering.h has the kernel's side.
#pragma once

#include "node/io/udp_socket.h"
#include "node/relay/datapath.h"

namespace sidelink::node {

// One for each worker, beside the socket of the ledger's thread.
Result<std::vector<std::shared_ptr<Datapath>>> open_socket_datapaths(UdpSocket& first, size_t workers);

}  // namespace sidelink::node

// Addresses as the kernel wants them.
#pragma once

#include <netinet/in.h>

#include "base/address.h"
#include "base/bytes.h"

namespace sidelink::node {

union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;
};

bool is_multicast(const Address& address);
inline bool is_link_local(const Address& address) {
  return address.ip[0] == 0xfe && (address.ip[1] & 0xc0) == 0x80;
}
inline ByteView ip_of(const Address& address) { return ByteView(address.ip).last(is_ipv4(address) ? 4 : 16); }

// For a socket of `family`. Returns the length.
socklen_t to_socket_address(const Address& address, int family, SocketAddress& out);
Address from_socket_address(const SocketAddress& address);

}  // namespace sidelink::node

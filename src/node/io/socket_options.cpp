#include "node/io/socket_options.h"

#include <linux/sockios.h>
#include <netinet/udp.h>
#include <sys/ioctl.h>

#include "node/io/socket_address.h"

namespace sidelink::node {

bool bind_to_interface(const Descriptor& socket, const std::string& name) {
  return name.empty() || setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, name.data(), name.size()) == 0;
}

bool join_group(const Descriptor& socket, const Address& group, unsigned interface) {
  SocketAddress name{};
  to_socket_address(group, AF_INET, name);
  if (is_ipv4(group)) {
    const ip_mreqn request{.imr_multiaddr = name.v4.sin_addr, .imr_ifindex = static_cast<int>(interface)};
    return set_option(socket, IPPROTO_IP, IP_ADD_MEMBERSHIP, request) &&
           set_option(socket, IPPROTO_IP, IP_MULTICAST_IF, request) &&
           set_option(socket, IPPROTO_IP, IP_MULTICAST_LOOP, 0);
  }
  return set_option(socket, IPPROTO_IPV6, IPV6_JOIN_GROUP, ipv6_mreq{name.v6.sin6_addr, interface}) &&
         set_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_IF, interface) &&
         set_option(socket, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
}

void leave_group(const Descriptor& socket, const Address& group, unsigned interface) {
  SocketAddress name{};
  to_socket_address(group, AF_INET, name);
  if (is_ipv4(group)) {
    const ip_mreqn request{.imr_multiaddr = name.v4.sin_addr, .imr_ifindex = static_cast<int>(interface)};
    set_option(socket, IPPROTO_IP, IP_DROP_MEMBERSHIP, request);
  } else {
    set_option(socket, IPPROTO_IPV6, IPV6_LEAVE_GROUP, ipv6_mreq{name.v6.sin6_addr, interface});
  }
}

void tune(const Descriptor& socket, const UdpOptions& options) {
  if (!set_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, options.buffer_bytes))
    set_option(socket, SOL_SOCKET, SO_RCVBUF, options.buffer_bytes);
  if (!set_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, options.buffer_bytes))
    set_option(socket, SOL_SOCKET, SO_SNDBUF, options.buffer_bytes);
  set_option(socket, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  set_option(socket, SOL_SOCKET, SO_RXQ_OVFL, 1);
  // IPv4 spends time on numbering any datagram that it might have to cut up. See
  // UdpSocket::allow_fragments(). But a billed one must not be lost just to find out that its path is narrow.
  set_option(socket, IPPROTO_IP, IP_MTU_DISCOVER, int{options.billed ? IP_PMTUDISC_DONT : IP_PMTUDISC_DO});
  if (options.billed) set_option(socket, IPPROTO_IP, IP_RECVFRAGSIZE, 1);
  // Without these, a send that a full queue drops succeeds.
  if (options.counted || options.hears_bounces) {
    set_option(socket, IPPROTO_IP, IP_RECVERR, 1);
    set_option(socket, IPPROTO_IPV6, IPV6_RECVERR, 1);
  }
  if (options.any_source) set_option(socket, IPPROTO_IP, IP_FREEBIND, 1);
  if (options.offload) set_option(socket, SOL_UDP, UDP_GRO, 1);
}

size_t bytes_in_kernel(const Descriptor& socket) {
  int bytes = 0;
  return ioctl(socket.get(), SIOCOUTQ, &bytes) == 0 ? bytes : 0;
}

bool can_segment(const Descriptor& socket) { return set_option(socket, SOL_UDP, UDP_SEGMENT, 0); }

Descriptor open_socket(int family) {
  Descriptor socket(::socket(family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket && family == AF_INET6) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  return socket;
}

// A socket that is bound to a multicast address sends from the address of its route. Nobody joins these
// groups, which are set aside for documentation.
Descriptor open_outlet(const Descriptor& beside, uint16_t port, int family, const UdpOptions& options) {
  Descriptor outlet = open_socket(family);
  int shared = 0;
  socklen_t size = sizeof shared;
  getsockopt(beside.get(), SOL_SOCKET, SO_REUSEPORT, &shared, &size);
  for (const Descriptor* each : {&beside, &std::as_const(outlet)})
    set_option(*each, SOL_SOCKET, SO_REUSEPORT, 1);
  tune(outlet, options);
  if (options.group) {
    set_option(outlet, IPPROTO_IP, IP_MULTICAST_LOOP, 0);
    set_option(outlet, IPPROTO_IPV6, IPV6_MULTICAST_LOOP, 0);
  }
  const Address group{parse_address(family == AF_INET ? "233.252.0.0:1" : "[ff0e::db8:0:0]:1")->ip, port};
  SocketAddress name{};
  const bool bound = bind_to_interface(outlet, options.interface) &&
                     bind(outlet.get(), &name.any, to_socket_address(group, family, name)) == 0;
  set_option(beside, SOL_SOCKET, SO_REUSEPORT, shared);
  return bound ? std::move(outlet) : Descriptor();
}

}  // namespace sidelink::node

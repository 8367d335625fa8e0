// Opens UDP sockets and sets their options. Where a function gives false, errno says why.
#pragma once

#include <sys/socket.h>

#include "node/io/udp_socket.h"

namespace sidelink::node {

template <typename T>
bool set_option(const Descriptor& socket, int level, int name, const T& value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

Descriptor open_socket(int family);
bool bind_to_interface(const Descriptor& socket, const std::string& name);  // an empty name binds to none

// One hop only, and not looped back: a car does not listen to itself.
bool join_group(const Descriptor& socket, const Address& group, unsigned interface);

void leave_group(const Descriptor& socket, const Address& group, unsigned interface);

// Buffers, timestamps and offload. They only help, so a kernel that refuses one is no error.
void tune(const Descriptor& socket, const UdpOptions& options);

// A kernel before 4.18 cannot, and would send a run of datagrams as a single long one.
bool can_segment(const Descriptor& socket);

size_t bytes_in_kernel(const Descriptor& socket);  // that it has sent, with the kernel's overhead

// A socket that sends from the port of `beside`, and to which nothing arrives. Transmit stamps wait in their
// socket's receive buffer, so those of any other socket are lost while arrivals fill it.
Descriptor open_outlet(const Descriptor& beside, uint16_t port, int family, const UdpOptions& options);

}  // namespace sidelink::node

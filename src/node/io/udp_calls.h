// What a UDP socket's calls to send and to receive have in common.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <ctime>

namespace sidelink::node::udp {

// An ICMP error for any earlier datagram fails a counted socket's next call, which then does nothing.
inline constexpr int kTriesMax = 4;

// Room for every control message that a socket here asks for or sends.
struct alignas(cmsghdr) Control {
  std::array<char,
             CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo)) + 3 * CMSG_SPACE(sizeof(int))>
      bytes;
};

}  // namespace sidelink::node::udp

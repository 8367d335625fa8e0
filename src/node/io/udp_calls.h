// What a UDP socket's calls to send and to receive have in common.
#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <cstring>
#include <ctime>

namespace sidelink::node::udp {

// An ICMP error for any earlier datagram fails a counted socket's next call, which then does nothing.
inline constexpr int kTriesMax = 4;

// Room for every control message that a socket here asks for or sends.
struct alignas(cmsghdr) Control {
  std::array<char,
             CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(in6_pktinfo)) + 4 * CMSG_SPACE(sizeof(int))>
      bytes;
};

template <typename T>
void add_item(msghdr& header, Control& control, int level, int type, const T& value) {
  if (header.msg_control == nullptr) control = {};
  header.msg_control = &control;
  auto* item = reinterpret_cast<cmsghdr*>(&control.bytes.at(header.msg_controllen));
  header.msg_controllen += CMSG_SPACE(sizeof value);
  item->cmsg_level = level;
  item->cmsg_type = type;
  item->cmsg_len = CMSG_LEN(sizeof value);
  std::memcpy(CMSG_DATA(item), &value, sizeof value);
}

template <typename T>
T read_item(const cmsghdr* item) {
  T value{};
  std::memcpy(&value, CMSG_DATA(item), sizeof value);
  return value;
}

}  // namespace sidelink::node::udp

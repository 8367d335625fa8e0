// Reads the messages in which the kernel tells of its links, routes, neighbours and queues.
#pragma once

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <map>

#include "base/bytes.h"
#include "base/descriptor.h"

namespace sidelink::node::netlink {

template <typename T>
T head_of(ByteView bytes) {
  T head{};
  if (bytes.size() >= sizeof head) std::memcpy(&head, bytes.data(), sizeof head);
  return head;
}

inline std::string text_in(ByteView value) { return {value.begin(), std::ranges::find(value, 0)}; }

inline ByteView after(ByteView bytes, size_t length) {
  return bytes.subspan(std::min<size_t>(NLMSG_ALIGN(length), bytes.size()));
}

// Messages, attributes and a route's next hops each begin with a head that has their length.
template <typename Head, typename Length>
std::vector<std::pair<Head, ByteView>> split(ByteView bytes, Length Head::*length) {
  std::vector<std::pair<Head, ByteView>> parts;
  for (;;) {
    const auto head = head_of<Head>(bytes);
    if (head.*length < sizeof head || head.*length > bytes.size()) return parts;
    parts.emplace_back(head, bytes.first(head.*length).subspan(sizeof head));
    bytes = after(bytes, head.*length);
  }
}

template <typename Head>
struct Message {
  explicit Message(ByteView bytes) : head(head_of<Head>(bytes)) {
    for (const auto& [attribute, value] : split(after(bytes, sizeof head), &rtattr::rta_len))
      attributes[attribute.rta_type & NLA_TYPE_MASK] = value;
  }
  bool has(int type) const { return attributes.contains(type); }
  ByteView operator[](int type) const { return has(type) ? attributes.at(type) : ByteView(); }

  Head head;
  std::map<int, ByteView> attributes;
};

inline Descriptor open(int protocol = NETLINK_ROUTE) {
  return Descriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
}

inline constexpr uint32_t kNewsOfWays = RTMGRP_NEIGH | RTMGRP_LINK | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE |
                                        RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1);

// A socket that is told the news of those groups.
inline Descriptor listen(uint32_t groups) {
  Descriptor socket = open();
  const sockaddr_nl name{.nl_family = AF_NETLINK, .nl_groups = groups};
  const bool bound = socket && bind(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) == 0;
  return bound ? std::move(socket) : Descriptor();
}

template <typename Head>
struct Question {
  Question(uint16_t type, const Head& about)
      : header{NLMSG_LENGTH(sizeof head), type, NLM_F_REQUEST}, head(about) {}

  void add(uint16_t type, ByteView value) {
    const rtattr attribute{static_cast<uint16_t>(RTA_LENGTH(value.size())), type};
    uint8_t* place = &attributes.at(header.nlmsg_len - NLMSG_LENGTH(sizeof head));
    std::memcpy(place, &attribute, sizeof attribute);
    std::memcpy(place + sizeof attribute, value.data(), value.size());
    header.nlmsg_len += RTA_SPACE(value.size());
  }

  nlmsghdr header;
  Head head;
  std::array<uint8_t, 7 * RTA_SPACE(16)> attributes{};
};

// The answer's body, which is empty for an error. `question` begins a whole message.
inline ByteView ask(const Descriptor& socket, const nlmsghdr& question, std::span<uint8_t> space) {
  if (send(socket.get(), &question, question.nlmsg_len, 0) <= 0) return {};
  const ssize_t size = recv(socket.get(), space.data(), space.size(), 0);  // it is ready when send() returns
  if (size <= 0 || head_of<nlmsghdr>(space).nlmsg_type < NLMSG_MIN_TYPE) return {};
  return after(space.first(size), sizeof question);
}

inline bool ask_for_all(const Descriptor& socket, uint16_t table, uint8_t family = AF_UNSPEC) {
  struct Question {
    nlmsghdr header;
    tcmsg of_family;
  };
  const uint32_t length = NLMSG_LENGTH(table == RTM_GETQDISC ? sizeof(tcmsg) : sizeof(ifinfomsg));
  const Question question{{length, table, NLM_F_REQUEST | NLM_F_DUMP}, {family}};
  return send(socket.get(), &question, length, 0) > 0;
}

// Gives `take` each message of the table that was asked for.
bool read_table(const Descriptor& socket, const auto& take) {
  for (std::array<uint8_t, 32 << 10> block;;) {  // the most that the kernel gives at once
    const ssize_t count = recv(socket.get(), block.data(), block.size(), 0);
    if (count <= 0) return false;
    for (const auto& [header, body] : split(ByteView(block).first(count), &nlmsghdr::nlmsg_len)) {
      if (header.nlmsg_type < NLMSG_MIN_TYPE) return header.nlmsg_type == NLMSG_DONE;
      take(body);
    }
  }
}

bool dump(const Descriptor& socket, uint16_t table, const auto& take) {
  return socket && ask_for_all(socket, table) && read_table(socket, take);
}

// Whether one family's table has such an entry.
template <typename Head>
bool is_listed(const Descriptor& socket, uint16_t table, uint8_t family, const auto& wanted) {
  bool found = false;
  const auto take = [&](ByteView entry) { found |= wanted(head_of<Head>(entry)); };
  return ask_for_all(socket, table, family) && read_table(socket, take) && found;
}

}  // namespace sidelink::node::netlink

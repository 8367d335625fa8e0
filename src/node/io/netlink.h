// Reads the messages in which the kernel tells of its links, routes and neighbours.
#pragma once

#include <linux/rtnetlink.h>
#include <sys/socket.h>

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

inline bool ask_for_all(const Descriptor& socket, uint16_t table) {
  struct Question {
    nlmsghdr header;
    ifinfomsg of_all_families;
  };
  const Question question{{sizeof(Question), table, NLM_F_REQUEST | NLM_F_DUMP}};
  return send(socket.get(), &question, sizeof question, 0) > 0;
}

}  // namespace sidelink::node::netlink

#include "node/io/neighbours.h"

#include <sys/socket.h>

#include <cstring>

#include "base/bytes.h"

namespace sidelink::node {
namespace {

template <typename T>
T read_front(ByteView bytes) {
  T value{};
  std::memcpy(&value, bytes.data(), std::min(sizeof value, bytes.size()));
  return value;
}

ByteView after(ByteView bytes, size_t length) {
  return bytes.subspan(std::min(NLMSG_ALIGN(length), bytes.size()));
}

void read_neighbour(ByteView body, bool deleted, Neighbours::News& news) {
  using enum Neighbours::State;
  const auto entry = read_front<ndmsg>(body);
  if (entry.ndm_family != AF_INET && entry.ndm_family != AF_INET6) return;
  for (ByteView rest = after(body, sizeof entry); !rest.empty();) {
    const auto attribute = read_front<rtattr>(rest);
    if (attribute.rta_len < sizeof attribute || attribute.rta_len > rest.size()) return;
    if (attribute.rta_type == NDA_DST) {
      const bool failed = deleted || entry.ndm_state == NUD_FAILED;
      news.neighbours.emplace_back(
          Hop::of(entry.ndm_ifindex, after(rest.first(attribute.rta_len), sizeof attribute)),
          failed ? kGivenUp : (entry.ndm_state == NUD_INCOMPLETE ? kAsked : kKnown));
    }
    rest = after(rest, attribute.rta_len);
  }
}

}  // namespace

Result<Neighbours> Neighbours::open() {
  Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl name{.nl_family = AF_NETLINK,
                         .nl_groups = RTMGRP_NEIGH | RTMGRP_LINK | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE |
                                      RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1)};
  if (!netlink || bind(netlink.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0)
    return fail("cannot ask the kernel about its neighbours: {}", last_error());
  return Neighbours(std::move(netlink));
}

void Neighbours::ask() {
  const struct {
    nlmsghdr header;
    ndmsg any;
  } question{{NLMSG_LENGTH(sizeof(ndmsg)), RTM_GETNEIGH, NLM_F_REQUEST | NLM_F_DUMP}};
  send(netlink_.get(), &question, sizeof question, 0);
}

Neighbours::News Neighbours::take_news() {
  News news;
  std::array<uint8_t, 8192> buffer;
  for (;;) {
    const ssize_t size = recv(netlink_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno == ENOBUFS) {
      news.some_missed = news.routes_changed = true;
      continue;
    }
    if (size <= 0) return news;
    for (ByteView rest = ByteView(buffer).first(size); !rest.empty();) {
      const auto header = read_front<nlmsghdr>(rest);
      const size_t length = std::min(std::max<size_t>(header.nlmsg_len, sizeof header), rest.size());
      if (header.nlmsg_type == RTM_NEWNEIGH || header.nlmsg_type == RTM_DELNEIGH)
        read_neighbour(after(rest.first(length), sizeof header), header.nlmsg_type == RTM_DELNEIGH, news);
      else if (header.nlmsg_type >= RTM_BASE)
        news.routes_changed = true;
      rest = after(rest, length);
    }
  }
}

}  // namespace sidelink::node

#include "node/io/neighbours.h"

#include "node/io/netlink.h"

namespace sidelink::node {

Result<Neighbours> Neighbours::open() {
  Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl name{.nl_family = AF_NETLINK,
                         .nl_groups = RTMGRP_NEIGH | RTMGRP_LINK | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE |
                                      RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1)};
  if (!netlink || bind(netlink.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0)
    return fail("cannot ask the kernel about its neighbours: {}", last_error());
  return Neighbours(std::move(netlink));
}

void Neighbours::ask() { netlink::ask_for_all(netlink_, RTM_GETNEIGH); }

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
    for (const auto& [header, body] : netlink::split(ByteView(buffer).first(size), &nlmsghdr::nlmsg_len)) {
      if (header.nlmsg_type != RTM_NEWNEIGH && header.nlmsg_type != RTM_DELNEIGH) {
        news.routes_changed = news.routes_changed || header.nlmsg_type >= RTM_BASE;
        continue;
      }
      const netlink::Message<ndmsg> entry(body);
      State state = entry.head.ndm_state == NUD_INCOMPLETE ? State::kAsked : State::kKnown;
      if (header.nlmsg_type == RTM_DELNEIGH || entry.head.ndm_state == NUD_FAILED) state = State::kGivenUp;
      if (entry.head.ndm_family != AF_BRIDGE)
        news.neighbours.emplace_back(Hop::of(entry.head.ndm_ifindex, entry[NDA_DST]), state);
    }
  }
}

}  // namespace sidelink::node

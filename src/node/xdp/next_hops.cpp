#include "node/xdp/next_hops.h"

#include <net/ethernet.h>

#include "node/io/netlink.h"
#include "node/io/socket_address.h"

namespace sidelink::node::xdp {
namespace {

constexpr size_t kWaysMax = 400'000;
constexpr Duration kAskGap = 20ms;  // about a neighbour that the kernel is not sure of
constexpr uint16_t kSure = NUD_REACHABLE | NUD_PERMANENT | NUD_DELAY | NUD_PROBE;

}  // namespace

Result<NextHops> NextHops::open(unsigned interface) {
  Descriptor news = netlink::listen(netlink::kNewsOfWays | RTMGRP_IPV4_IFADDR | RTMGRP_IPV6_IFADDR);
  if (!news) return fail("cannot ask the kernel about its neighbours: {}", last_error());
  return Routes::open().map(
      [&](Routes routes) { return NextHops(interface, std::move(routes), std::move(news)); });
}

bool NextHops::read_news() {
  bool changed = false;
  for (std::array<uint8_t, 8192> block;;) {
    const ssize_t size = recv(news_.get(), block.data(), block.size(), 0);
    if (size <= 0 && errno != ENOBUFS) break;
    changed |= size <= 0;  // some news was missed
    for (const auto& [header, body] :
         netlink::split(ByteView(block).first(std::max<ssize_t>(size, 0)), &nlmsghdr::nlmsg_len)) {
      if (header.nlmsg_type != RTM_NEWNEIGH && header.nlmsg_type != RTM_DELNEIGH) {
        changed = true;
        continue;
      }
      const netlink::Message<ndmsg> entry(body);
      const auto known = neighbours_.find(Hop::of(entry.head.ndm_ifindex, entry[NDA_DST]));
      if (known != neighbours_.end()) known->second.ask_at = kLongAgo;
    }
  }
  if (changed) forget();
  return changed;
}

void NextHops::forget() {
  ways_.clear();
  neighbours_.clear();
  link_.reset();
}

const EthernetAddresses* NextHops::find(const Address& from, const Address& to, size_t bytes, Instant now) {
  if (ways_.size() == kWaysMax) forget();
  const auto [known, is_new] = ways_.try_emplace(key_of(from, to));
  if (is_new) known->second = ask_for_way(from, to);
  const auto [neighbour, mtu] = known->second;
  if (neighbour == nullptr || bytes + (is_ipv4(to) ? kIpv4HeaderBytes : kIpv6HeaderBytes) > mtu)
    return nullptr;
  if (now >= neighbour->ask_at && !ask_about(*neighbour, now)) return nullptr;
  return neighbour->is_known ? &neighbour->ethernet : nullptr;
}

NextHops::Way NextHops::ask_for_way(const Address& from, const Address& to) {
  if (!link_) {
    link_ = state_of(interface_, routes_.socket());
    link_mtu_ = mtu_of(interface_, routes_.socket());
  }
  const Exit exit = routes_.exit_to(to, from, interface_);
  if (exit.hop.interface != interface_ || exit.by_mark || link_->hardware_address.size() != ETH_ALEN)
    return {};
  return {&neighbours_.try_emplace(exit.hop, Neighbour{exit.hop}).first->second,
          exit.mtu == 0 ? link_mtu_ : std::min(exit.mtu, link_mtu_)};
}

// False if the kernel is not sure of it. It checks on a stale one only once it has sent something there.
bool NextHops::ask_about(Neighbour& neighbour, Instant now) {
  const Address address{neighbour.hop.ip};
  netlink::Question<ndmsg> question(
      RTM_GETNEIGH, {.ndm_family = static_cast<uint8_t>(is_ipv4(address) ? AF_INET : AF_INET6),
                     .ndm_ifindex = static_cast<int>(interface_)});
  question.add(NDA_DST, ip_of(address));
  std::array<uint8_t, 1024> space;
  const netlink::Message<ndmsg> entry(netlink::ask(routes_.socket(), question.header, space));
  neighbour.is_known =
      (entry.head.ndm_state & (kSure | NUD_STALE)) != 0 && entry[NDA_LLADDR].size() == ETH_ALEN;
  if (neighbour.is_known)
    std::ranges::copy(link_->hardware_address,
                      std::ranges::copy(entry[NDA_LLADDR], neighbour.ethernet.begin()).out);
  const bool is_sure = neighbour.is_known && (entry.head.ndm_state & kSure) != 0;
  neighbour.ask_at = is_sure ? kNever : now + kAskGap;
  return is_sure;
}

}  // namespace sidelink::node::xdp

#include "node/io/links.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <functional>

#include "node/io/netlink.h"
#include "node/io/routes.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

using namespace netlink;

constexpr int kIpv6Bits = 128;

Address address_in(ByteView value, int family) {
  if (family == AF_INET) return from_socket_address({.v4 = {AF_INET, 0, head_of<in_addr>(value)}});
  return from_socket_address({.v6 = {AF_INET6, 0, 0, head_of<in6_addr>(value)}});
}

// Modems and tethered phones on USB look like any other Ethernet.
bool is_on_usb(const std::string& interface) {
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ethtool_drvinfo info{.cmd = ETHTOOL_GDRVINFO};
  ifreq question{};
  interface.copy(question.ifr_name, sizeof question.ifr_name - 1);
  question.ifr_data = reinterpret_cast<char*>(&info);
  return ioctl(probe.get(), SIOCETHTOOL, &question) == 0 &&
         std::string_view(info.bus_info).starts_with("usb");
}

// The kernel and udev begin the name of a modem so.
bool is_modem(unsigned link, const std::string& name, const std::vector<unsigned>& modems) {
  return std::ranges::count(modems, link) > 0 || name.starts_with("ww");
}

bool is_public_ipv6(const Address& address) { return address.ip[0] >> 5 == 1; }

}  // namespace

bool Links::Prefix::covers(const Prefix& other) const {
  if (is_ipv4(address) != is_ipv4(other.address) || other.bits < bits) return false;
  const ByteView ours = ip_of(address), theirs = ip_of(other.address);
  for (int bit = 0; bit < bits; ++bit)
    if (((ours[bit / 8] ^ theirs[bit / 8]) & 0x80 >> bit % 8) != 0) return false;
  return true;
}

bool Links::Link::holds(const Prefix& prefix) const {
  static const Prefix kLinkLocal{*parse_address("169.254.0.0:1"), 16};
  return is_multicast(prefix.address) || is_link_local(prefix.address) || kLinkLocal.covers(prefix) ||
         std::ranges::any_of(subnets, [&](const Prefix& each) { return each.covers(prefix); });
}

Result<Links> Links::read_layout(const Descriptor& netlink) {
  Links links;
  if (dump(netlink, RTM_GETLINK, std::bind_front(&Links::add_link, &links))) return links;
  return fail("cannot ask the kernel for its links: {}", last_error());
}

Result<Links> Links::read() {
  const Descriptor netlink = netlink::open();
  Result<Links> links = read_layout(netlink);
  if (!links || (dump(netlink, RTM_GETADDR, std::bind_front(&Links::add_address, &*links)) &&
                 dump(netlink, RTM_GETROUTE, std::bind_front(&Links::add_route, &*links))))
    return links;
  return fail("cannot ask the kernel for its routes: {}", last_error());
}

void Links::add_link(ByteView message) {
  const Message<ifinfomsg> said(message);
  Link& link = links_[said.head.ifi_index];
  link.name = text_in(said[IFLA_IFNAME]);
  link.ethernet = said.head.ifi_type == ARPHRD_ETHER;
  link.master = head_of<unsigned>(said[IFLA_MASTER]);
  if (!said.has(IFLA_LINK_NETNSID)) link.parent = head_of<unsigned>(said[IFLA_LINK]);
  for (const auto& [attribute, value] : split(said[IFLA_LINKINFO], &rtattr::rta_len)) {
    if (attribute.rta_type == IFLA_INFO_KIND) link.kind = text_in(value);
    if (attribute.rta_type != IFLA_INFO_DATA || link.kind != "tun" || !link.ethernet) continue;
    // A tap has the kind of a tun. Hypervisors ask it for virtio's headers, and VPNs do not.
    for (const auto& [detail, setting] : split(value, &rtattr::rta_len))
      if (detail.rta_type == IFLA_TUN_VNET_HDR) link.of_guest = head_of<uint8_t>(setting) != 0;
  }
}

void Links::add_address(ByteView message) {
  const Message<ifaddrmsg> said(message);
  const int family = said.head.ifa_family;
  if (family != AF_INET && family != AF_INET6) return;
  links_[said.head.ifa_index].subnets.push_back(
      {address_in(said[said.has(IFA_LOCAL) ? IFA_LOCAL : IFA_ADDRESS], family), said.head.ifa_prefixlen});
}

void Links::add_route(ByteView message) {
  const Message<rtmsg> said(message);
  const int family = said.head.rtm_family;
  if ((family != AF_INET && family != AF_INET6) || said.head.rtm_type != RTN_UNICAST) return;
  const Prefix to{address_in(said[RTA_DST], family), said.head.rtm_dst_len};
  for (const auto& [hop, rest] : split(said[RTA_MULTIPATH], &rtnexthop::rtnh_len))
    links_[hop.rtnh_ifindex].beyond.push_back(to);
  if (!said.has(RTA_OIF)) return;
  Link& link = links_[head_of<unsigned>(said[RTA_OIF])];
  if (!link.holds(to) || said.has(RTA_GATEWAY) || said.has(RTA_VIA)) link.beyond.push_back(to);
}

// NOLINTNEXTLINE(misc-no-recursion): the kernel stacks links at most eight deep.
Result<> Links::check_plain(unsigned index, const std::vector<unsigned>& modems) const {
  if (!links_.contains(index)) return fail("what carries it cannot be seen");
  const Link& link = links_.at(index);
  if (is_modem(index, link.name, modems)) return fail("\"{}\" is a modem", link.name);
  if (link.kind == "vlan" || link.kind == "macvlan") return check_plain(link.parent, modems);
  if (link.kind == "bridge" || link.kind == "bond") {
    for (const auto& [port, each] : links_)
      if (Result<> plain = each.master == index ? check_plain(port, modems) : Result<>(); !plain)
        return plain;
    return {};
  }
  if (!link.ethernet || !(link.kind.empty() || link.kind == "dsa" || link.kind == "veth"))
    return fail("\"{}\" is neither Ethernet nor Wi-Fi", link.name);
  if (is_on_usb(link.name)) return fail("\"{}\" is on USB, as modems are", link.name);
  return {};
}

Result<> Links::check_closed(unsigned link, const std::vector<unsigned>& modems) const {
  if (Result<> plain = check_plain(link, modems); !plain) return plain;
  const std::vector<Prefix>& beyond = links_.at(link).beyond;
  if (beyond.empty()) return {};
  return fail("it has a route to {}/{}", ip_to_string(beyond.front().address), beyond.front().bits);
}

Result<std::optional<std::string>> Links::translator_of(unsigned modem) const {
  // A translator has a route to its own IPv6 address.
  const auto leads_out = [](const Prefix& to) { return !is_ipv4(to.address) && to.bits < kIpv6Bits; };
  std::optional<std::string> translator, rival;
  for (const auto& [index, link] : links_) {
    if (index == modem) continue;
    const bool translates = std::ranges::any_of(link.subnets, is_translator_address, &Prefix::address);
    if (translates && translator) return fail(R"(both "{}" and "{}" translate IPv4)", *translator, link.name);
    if (translates) translator = link.name;
    if (std::ranges::any_of(link.beyond, leads_out) ||
        (!translates && std::ranges::any_of(link.subnets, is_public_ipv6, &Prefix::address)))
      rival = link.name;
  }
  if (translator && rival) return fail(R"("{}" may translate IPv4 for "{}")", *translator, *rival);
  return translator;
}

// NOLINTNEXTLINE(misc-no-recursion): the kernel stacks links at most eight deep.
std::set<unsigned> Links::below(unsigned link) const {
  std::set<unsigned> found{link};
  for (size_t before = 0; std::exchange(before, found.size()) < found.size();) {
    for (const auto& [index, each] : links_) {
      if (each.master != 0 && found.contains(each.master)) found.insert(index);
      if (each.parent != 0 && each.kind != "veth" && found.contains(index)) found.insert(each.parent);
    }
  }
  return found;
}

bool Links::has_modem(unsigned link, const std::vector<unsigned>& modems) const {
  if (!links_.contains(link)) return false;
  const Link& upper = links_.at(link);
  const unsigned parent = upper.kind == "macvlan" || upper.kind == "ipvlan" ? upper.parent : 0;
  for (const auto& [index, each] : links_)
    if ((index == parent || each.master == link) && has_modem(index, modems)) return true;
  return is_modem(link, upper.name, modems);
}

bool Links::has_any_modem(const std::vector<unsigned>& modems) const {
  return std::ranges::any_of(
      links_, [&](const auto& each) { return is_modem(each.first, each.second.name, modems); });
}

bool Links::has_tunnel(unsigned link) const {
  static constexpr std::array kKinds{"tun",    "wireguard", "ovpn",   "ovpn-dco",  "vxlan", "geneve",
                                     "gre",    "gretap",    "ip6gre", "ip6gretap", "ipip",  "sit",
                                     "ip6tnl", "vti",       "vti6",   "xfrm"};
  return std::ranges::any_of(below(link), [&](unsigned index) {
    const auto each = links_.find(index);
    return each != links_.end() && std::ranges::count(kKinds, each->second.kind) > 0 &&
           !each->second.of_guest;
  });
}

bool Links::is_on(unsigned link, const Address& address) const {
  return links_.contains(link) && links_.at(link).holds({address, kIpv6Bits});
}

bool Links::has_ipv6_address(unsigned link) const {
  const auto is_global = [](const Address& own) { return !is_ipv4(own) && !is_link_local(own); };
  return links_.contains(link) && std::ranges::any_of(links_.at(link).subnets, is_global, &Prefix::address);
}

}  // namespace sidelink::node

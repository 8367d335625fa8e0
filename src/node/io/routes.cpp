#include "node/io/routes.h"

#include <linux/fib_rules.h>
#include <net/if.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <sstream>
#include <utility>

#include "base/bytes.h"
#include "node/io/clock.h"
#include "node/io/netlink.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

constexpr Duration kMarksKeptFor = 2s;
constexpr size_t kMarksMax = 32;

bool is_any(const Address& address) {
  return std::ranges::count(ip_of(address), 0) == std::ssize(ip_of(address));
}

bool ask_about(const Descriptor& socket, const std::string& interface, unsigned long question,
               ifreq& answer) {
  answer = {};
  interface.copy(answer.ifr_name, sizeof answer.ifr_name - 1);
  return ioctl(socket.get(), question, &answer) == 0;
}

bool ask_about(const Descriptor& socket, unsigned interface, unsigned long question, ifreq& answer) {
  answer = {};
  answer.ifr_ifindex = static_cast<int>(interface);
  return ioctl(socket.get(), SIOCGIFNAME, &answer) == 0 && ioctl(socket.get(), question, &answer) == 0;
}

}  // namespace

Result<Routes> Routes::open() {
  Descriptor netlink = netlink::open();
  if (!netlink) return fail("cannot ask the kernel for routes: {}", last_error());
  return Routes(std::move(netlink));
}

std::optional<Routes::Route> Routes::find(const Address& to, const Address& from, unsigned interface,
                                          unsigned flags, uint8_t protocol, uint32_t mark) {
  netlink::Question<rtmsg> question(
      RTM_GETROUTE,
      {.rtm_family = static_cast<uint8_t>(is_ipv4(to) ? AF_INET : AF_INET6), .rtm_flags = flags});
  question.add(RTA_DST, ip_of(to));
  if (!is_any(from) && !is_multicast(from) && is_ipv4(from) == is_ipv4(to))
    question.add(RTA_SRC, ip_of(from));
  if (interface != 0) question.add(RTA_OIF, {reinterpret_cast<const uint8_t*>(&interface), sizeof interface});
  // A rule may pick the table by any of these.
  if (mark != 0) question.add(RTA_MARK, {reinterpret_cast<const uint8_t*>(&mark), sizeof mark});
  question.add(RTA_IP_PROTO, {&protocol, 1});
  for (const auto& [type, port] : {std::pair(RTA_SPORT, from.port), std::pair(RTA_DPORT, to.port)})
    question.add(type, std::array{static_cast<uint8_t>(port >> 8), static_cast<uint8_t>(port)});
  std::array<uint8_t, 2048> bytes;
  const ByteView said = netlink::ask(netlink_, question.header, bytes);
  if (said.empty()) return {};
  const netlink::Message<rtmsg> answer(said);
  const ByteView gateway =
      answer.has(RTA_VIA) ? answer[RTA_VIA].subspan(sizeof(sa_family_t)) : answer[RTA_GATEWAY];
  size_t mtu = 0;
  for (const auto& [metric, value] : netlink::split(answer[RTA_METRICS], &rtattr::rta_len))
    if (metric.rta_type == RTAX_MTU) mtu = netlink::head_of<uint32_t>(value);
  return Route{answer.head, netlink::head_of<unsigned>(answer[RTA_OIF]),
               !gateway.empty() || answer.has(RTA_MULTIPATH), Bytes(gateway.begin(), gateway.end()), mtu};
}

// A firewall sees a datagram only once it has a route, and only an IPv4 socket that is bound to an interface
// always has one. Whether ours get the mark cannot be asked.
std::optional<Routes::Route> Routes::find_by_mark(const Address& to, const Address& from,
                                                  unsigned interface) {
  if (interface == 0 || !is_ipv4(to) || is_multicast(to) || find(to, from, interface, RTM_F_FIB_MATCH))
    return {};
  if (const Instant now = system_now(); now >= marks_read_at_ + kMarksKeptFor) {
    marks_read_at_ = now;
    marks_.clear();
    const auto take = [&](ByteView rule) {
      const auto mark = netlink::head_of<uint32_t>(netlink::Message<fib_rule_hdr>(rule)[FRA_FWMARK]);
      if (mark != 0 && marks_.size() < kMarksMax) marks_.push_back(mark);
    };
    if (netlink::ask_for_all(netlink_, RTM_GETRULE, AF_INET)) netlink::read_table(netlink_, take);
  }
  for (const uint32_t mark : marks_)
    if (find(to, from, interface, RTM_F_FIB_MATCH, IPPROTO_UDP, mark))
      return find(to, from, interface, 0, IPPROTO_UDP, mark);
  return {};
}

// Only the table's entry shows that there is a route, and only the resolved route has one interface.
std::optional<Routes::Way> Routes::way_to(const Address& to, const Address& from, unsigned interface,
                                          uint8_t protocol) {
  const bool needs_route = interface == 0 || !is_multicast(to);
  const std::optional<Route> entry = find(to, from, interface, needs_route ? RTM_F_FIB_MATCH : 0, protocol);
  if (!entry) return {};
  const std::optional<Route> route = entry->interface != 0 ? entry : find(to, from, interface, 0, protocol);
  ifreq device{};
  device.ifr_ifindex = route ? static_cast<int>(route->interface) : 0;
  if (!route || ioctl(netlink_.get(), SIOCGIFNAME, &device) != 0) return {};
  Way way{route->interface, device.ifr_name, entry->header.rtm_type == RTN_LOCAL, entry->gateway};
  way.neighbour = !entry->gateway && ask_about(netlink_, way.name, SIOCGIFFLAGS, device) &&
                  (device.ifr_flags & (IFF_POINTOPOINT | IFF_NOARP)) == 0;
  way.hop = Hop::of(route->interface, route->gateway_ip.empty() ? ip_of(to) : route->gateway_ip);
  return way;
}

Hop Hop::of(unsigned interface, ByteView ip) {
  Hop hop{interface, loopback_address(0).ip};
  if (ip.size() <= hop.ip.size()) std::ranges::copy_backward(ip, hop.ip.end());
  return hop;
}

Exit Routes::exit_to(const Address& to, const Address& from, unsigned interface) {
  const Route route = find(to, from, interface, 0).value_or(Route{.interface = interface});
  if (route.interface == kLoopback) return {{kLoopback}, route.mtu};
  if (const auto marked = route.gateway ? std::nullopt : find_by_mark(to, from, interface);
      marked && marked->gateway)
    return {Hop::of(interface, marked->gateway_ip), marked->mtu, true};
  return {Hop::of(route.interface, route.gateway_ip.empty() ? ip_of(to) : route.gateway_ip), route.mtu};
}

std::optional<Routes::Source> Routes::source_for(const Address& to, const Address& from,
                                                 const std::string& interface) {
  const int family = is_ipv4(to) ? AF_INET : AF_INET6;
  const Descriptor probe(::socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq device{};
  if (!interface.empty()) {
    if (!ask_about(netlink_, interface, SIOCGIFINDEX, device)) return {};
    if (family == AF_INET && !has_ipv4_address(device.ifr_ifindex)) return {};
    setsockopt(probe.get(), SOL_SOCKET, SO_BINDTODEVICE, interface.data(), interface.size());
  }
  // An IPv4 socket that is bound to an interface takes any address to be on that link, so only the table can
  // say whether there is a route.
  if (!find(to, from, device.ifr_ifindex, RTM_F_FIB_MATCH) && !find_by_mark(to, from, device.ifr_ifindex))
    return {};
  if (!is_running(exit_to(to, from, device.ifr_ifindex).hop.interface, netlink_)) return {};

  std::optional<Source>& last = last_sources_[is_ipv4(to) ? 0 : 1];
  if (!probe) return last;
  SocketAddress name{};
  socklen_t length = sizeof name;
  if (connect(probe.get(), &name.any, to_socket_address(to, family, name)) != 0 ||
      getsockname(probe.get(), &name.any, &length) != 0)
    return is_any(from) ? std::nullopt : std::optional(Source{from});
  int mtu = 0;
  length = sizeof mtu;
  if (family == AF_INET) getsockopt(probe.get(), IPPROTO_IP, IP_MTU, &mtu, &length);
  const Source source{is_any(from) ? from_socket_address(name) : from, static_cast<size_t>(mtu)};
  return last = is_link_local(source.address) && !is_link_local(to) ? std::nullopt : std::optional(source);
}

// Without an address of its own, an interface would borrow another's. Before Linux 6.9 a list of addresses
// takes the kernel's lock on all links, and the table of local routes mostly makes that needless.
bool Routes::has_ipv4_address(unsigned interface) {
  if (const std::optional<Source>& last = last_sources_[0]) {
    const std::optional<Route> route = find(last->address, {}, 0, RTM_F_FIB_MATCH);
    if (route && route->header.rtm_type == RTN_LOCAL && route->interface == interface) return true;
  }
  const auto own = [&](ifaddrmsg address) { return address.ifa_index == interface; };
  return netlink::is_listed<ifaddrmsg>(netlink_, RTM_GETADDR, AF_INET, own);
}

bool is_running(unsigned interface, const Descriptor& any_socket) {
  ifreq device{};
  return ask_about(any_socket, interface, SIOCGIFFLAGS, device) && (device.ifr_flags & IFF_RUNNING) != 0;
}

size_t mtu_of(unsigned interface, const Descriptor& any_socket) {
  ifreq device{};
  return interface > kLoopback && ask_about(any_socket, interface, SIOCGIFMTU, device) ? device.ifr_mtu : 0;
}

bool is_local(const Address& address) {
  Result<Routes> routes = Routes::open();
  return routes && routes->way_to(address).value_or(Routes::Way{}).local;
}

bool has_carrier(const std::string& interface, const Descriptor& any_socket) {
  if (interface.empty()) return true;
  const Descriptor probe = any_socket ? Descriptor() : netlink::open();
  ifreq device{};
  return ask_about(any_socket ? any_socket : probe, interface, SIOCGIFFLAGS, device) &&
         (device.ifr_flags & IFF_RUNNING) != 0;
}

unsigned index_of(const std::string& interface, const Descriptor& any_socket) {
  if (!any_socket) return if_nametoindex(interface.c_str());
  ifreq device{};
  return ask_about(any_socket, interface, SIOCGIFINDEX, device) ? device.ifr_ifindex : 0;
}

LinkState state_of(unsigned interface, const Descriptor& netlink) {
  if (interface <= kLoopback) return {.carries = true};
  const netlink::Question<ifinfomsg> question(RTM_GETLINK, {.ifi_index = static_cast<int>(interface)});
  std::array<uint8_t, 16 << 10> bytes;
  const Descriptor own = netlink ? Descriptor() : netlink::open();
  const netlink::Message<ifinfomsg> said(netlink::ask(netlink ? netlink : own, question.header, bytes));
  const ByteView address = said[IFLA_ADDRESS];
  return {(said.head.ifi_flags & IFF_RUNNING) != 0 && netlink::head_of<uint8_t>(said[IFLA_CARRIER]) != 0,
          netlink::head_of<uint32_t>(said[IFLA_CARRIER_CHANGES]),
          netlink::head_of<uint32_t>(netlink::after(said[IFLA_STATS], offsetof(rtnl_link_stats, tx_dropped))),
          netlink::text_in(said[IFLA_IFNAME]), Bytes(address.begin(), address.end())};
}

uint64_t fragments_taken() {
  std::ifstream table("/proc/thread-self/net/snmp");
  std::string heading;
  std::getline(table, heading);
  std::istringstream names(heading);
  for (std::string name, count; names >> name && table >> count;)
    if (name == "FragCreates") return std::strtoull(count.c_str(), nullptr, 10);
  return 0;
}

bool is_translator_address(const Address& address) {
  const ByteView ip = ip_of(address);
  return is_ipv4(address) && ip[0] == 192 && ip[1] == 0 && ip[2] == 0 && ip[3] < 8;
}

}  // namespace sidelink::node

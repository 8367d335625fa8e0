#include "node/io/routes.h"

#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include <bit>
#include <cstring>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"

namespace sidelink::node {
namespace {

constexpr uint16_t kDiscardPort = 9;

struct RouteQuestion {
  nlmsghdr header;
  rtmsg route;
  std::array<uint8_t, 3 * RTA_SPACE(sizeof(in6_addr))> attributes;

  void add(uint16_t type, ByteView value) {
    const rtattr attribute{static_cast<uint16_t>(RTA_LENGTH(value.size())), type};
    uint8_t* place = &attributes.at(header.nlmsg_len - NLMSG_LENGTH(sizeof route));
    std::memcpy(place, &attribute, sizeof attribute);
    std::memcpy(place + sizeof attribute, value.data(), value.size());
    header.nlmsg_len += RTA_SPACE(value.size());
  }
};

bool is_any(const Address& address) {
  return std::ranges::count(ip_of(address), 0) == std::ssize(ip_of(address));
}

bool ask_about(const Descriptor& socket, const std::string& interface, unsigned long question,
               ifreq& answer) {
  answer = {};
  interface.copy(answer.ifr_name, sizeof answer.ifr_name - 1);
  return ioctl(socket.get(), question, &answer) == 0;
}

// These tunnels have the flags of an Ethernet.
bool poses_as_ethernet(const Descriptor& socket, const std::string& interface) {
  static constexpr std::array<std::string_view, 3> kDrivers{"tun", "vxlan", "geneve"};
  ethtool_drvinfo info{.cmd = ETHTOOL_GDRVINFO};
  ifreq question{};
  interface.copy(question.ifr_name, sizeof question.ifr_name - 1);
  question.ifr_data = reinterpret_cast<char*>(&info);
  return ioctl(socket.get(), SIOCETHTOOL, &question) == 0 && std::ranges::count(kDrivers, info.driver) > 0;
}

Address address_in(const sockaddr& given) {
  SocketAddress name{};
  std::memcpy(&name, &given, given.sa_family == AF_INET ? sizeof name.v4 : sizeof name.v6);
  return from_socket_address(name);
}

std::vector<Subnet> all_subnets() {
  std::vector<Subnet> all;
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) return all;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> list(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr == nullptr ? AF_UNSPEC : each->ifa_addr->sa_family;
    if ((family != AF_INET && family != AF_INET6) || each->ifa_netmask == nullptr) continue;
    Subnet subnet{each->ifa_name, address_in(*each->ifa_addr), 0, (each->ifa_flags & IFF_UP) != 0};
    const Address mask = address_in(*each->ifa_netmask);
    for (const uint8_t byte : ip_of(mask)) subnet.prefix_bits += std::popcount(byte);
    all.push_back(std::move(subnet));
  }
  return all;
}

bool covers(const Subnet& subnet, const Address& address) {
  if (is_ipv4(subnet.own) != is_ipv4(address)) return false;
  const ByteView own = ip_of(subnet.own), other = ip_of(address);
  for (int bit = 0; bit < subnet.prefix_bits; ++bit)
    if (((own[bit / 8] ^ other[bit / 8]) & 0x80 >> bit % 8) != 0) return false;
  return true;
}

}  // namespace

Result<Routes> Routes::open() {
  Descriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  if (!netlink) return fail("cannot ask the kernel for routes: {}", last_error());
  return Routes(std::move(netlink));
}

std::optional<Routes::Route> Routes::find(const Address& to, const Address& from, unsigned interface,
                                          unsigned flags) {
  RouteQuestion question{
      {.nlmsg_len = NLMSG_LENGTH(sizeof(rtmsg)), .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST},
      {.rtm_family = static_cast<uint8_t>(is_ipv4(to) ? AF_INET : AF_INET6), .rtm_flags = flags}};
  question.add(RTA_DST, ip_of(to));
  if (!is_any(from) && is_ipv4(from) == is_ipv4(to)) question.add(RTA_SRC, ip_of(from));
  if (interface != 0) question.add(RTA_OIF, {reinterpret_cast<const uint8_t*>(&interface), sizeof interface});
  // The answer is ready when send() returns.
  struct {
    nlmsghdr header;
    rtmsg route;
    std::array<uint8_t, 1024> attributes;
  } answer{};
  if (::send(netlink_.get(), &question, question.header.nlmsg_len, 0) <= 0 ||
      recv(netlink_.get(), &answer, sizeof answer, 0) <= 0 || answer.header.nlmsg_type != RTM_NEWROUTE)
    return {};
  Route route{answer.route};
  rtattr attribute{};
  for (size_t at = 0; at + RTA_SPACE(sizeof route.interface) <= answer.attributes.size();
       at += RTA_ALIGN(attribute.rta_len)) {
    std::memcpy(&attribute, &answer.attributes[at], sizeof attribute);
    if (attribute.rta_len < sizeof attribute) break;
    for (const int type : {RTA_GATEWAY, RTA_VIA, RTA_MULTIPATH}) route.gateway |= attribute.rta_type == type;
    if (attribute.rta_type == RTA_GATEWAY && is_ipv4(to)) {
      SocketAddress gateway{.v4 = {.sin_family = AF_INET}};
      std::memcpy(&gateway.v4.sin_addr, &answer.attributes[at + sizeof attribute], sizeof(in_addr));
      route.ipv4_gateway = from_socket_address(gateway);
    }
    if (attribute.rta_type == RTA_GATEWAY || attribute.rta_type == RTA_VIA) {
      const size_t before = sizeof attribute + (attribute.rta_type == RTA_VIA ? sizeof(sa_family_t) : 0);
      const ByteView ip = ByteView(answer.attributes).subspan(at, attribute.rta_len).subspan(before);
      route.gateway_ip.assign(ip.begin(), ip.end());
    }
    if (attribute.rta_type == RTA_OIF)
      std::memcpy(&route.interface, &answer.attributes[at + sizeof attribute], sizeof route.interface);
  }
  return route;
}

// Only the table's entry has the prefix, and only the resolved route has one interface.
std::optional<Routes::Way> Routes::way_to(const Address& to, const Address& from) {
  const std::optional<Route> entry = find(to, from, 0, RTM_F_FIB_MATCH);
  if (!entry) return {};
  const std::optional<Route> route = entry->interface != 0 ? entry : find(to, from, 0, 0);
  ifreq device{};
  device.ifr_ifindex = route ? static_cast<int>(route->interface) : 0;
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!route || ioctl(probe.get(), SIOCGIFNAME, &device) != 0) return {};
  Way way{route->interface, device.ifr_name, entry->header.rtm_dst_len, entry->header.rtm_type == RTN_LOCAL};
  const int flags = ask_about(probe, way.name, SIOCGIFFLAGS, device) ? device.ifr_flags : int{IFF_NOARP};
  const bool resolves = (flags & (IFF_POINTOPOINT | IFF_NOARP)) == 0;
  const bool ethernet = resolves || (ask_about(probe, way.name, SIOCGIFHWADDR, device) &&
                                     device.ifr_hwaddr.sa_family == ARPHRD_ETHER);
  way.tunnel = !ethernet || poses_as_ethernet(probe, way.name);
  way.neighbour = resolves && !entry->gateway;
  way.translator = ask_about(probe, way.name, SIOCGIFADDR, device) &&
                   is_translator_address(from_socket_address({.any = device.ifr_addr}));
  return way;
}

std::optional<Address> Routes::gateway_of(unsigned interface) {
  static const Address kFarAway = *parse_address("198.51.100.1:9");  // which no network has (RFC 5737)
  const std::optional<Route> route = find(kFarAway, {}, interface, 0);
  return route ? route->ipv4_gateway : std::nullopt;
}

Hop Hop::of(unsigned interface, ByteView ip) {
  Hop hop{interface, loopback_address(0).ip};
  if (ip.size() <= hop.ip.size()) std::ranges::copy_backward(ip, hop.ip.end());
  return hop;
}

Hop Routes::hop_to(const Address& to, const Address& from, unsigned interface) {
  const Route route = find(to, from, interface, 0).value_or(Route{.interface = interface});
  return Hop::of(route.interface, route.gateway_ip.empty() ? ip_of(to) : route.gateway_ip);
}

std::optional<Routes::Source> Routes::source_for(const Address& to, const Address& from,
                                                 const std::string& interface) {
  const int family = is_ipv4(to) ? AF_INET : AF_INET6;
  const Descriptor probe(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq device{};
  if (!interface.empty()) {
    // Without an address of its own, an interface would borrow another's.
    if (family == AF_INET && !ask_about(probe, main_name_of(interface), SIOCGIFADDR, device)) return {};
    if (!ask_about(probe, interface, SIOCGIFINDEX, device)) return {};
    setsockopt(probe.get(), SOL_SOCKET, SO_BINDTODEVICE, interface.data(), interface.size());
  }
  // An IPv4 socket that is bound to an interface takes any address to be on that link, so only the table can
  // say whether there is a route.
  if (!find(to, from, device.ifr_ifindex, RTM_F_FIB_MATCH)) return {};
  if (!has_carrier(probe, hop_to(to, from, device.ifr_ifindex).interface)) return {};

  SocketAddress name{};
  socklen_t length = sizeof name;
  if (connect(probe.get(), &name.any, to_socket_address(to, family, name)) != 0 ||
      getsockname(probe.get(), &name.any, &length) != 0)
    return is_any(from) ? std::nullopt : std::optional(Source{from});
  int mtu = 0;
  length = sizeof mtu;
  if (family == AF_INET) getsockopt(probe.get(), IPPROTO_IP, IP_MTU, &mtu, &length);
  const Source source{is_any(from) ? from_socket_address(name) : from, static_cast<size_t>(mtu)};
  return is_link_local(source.address) && !is_link_local(to) ? std::nullopt : std::optional(source);
}

std::vector<Subnet> subnets_covering(const Address& address) {
  std::vector<Subnet> subnets = all_subnets();
  std::erase_if(subnets, [&](const Subnet& each) { return !covers(each, address); });
  return subnets;
}

std::optional<HardwareAddress> hardware_address_of(const Address& neighbour, const std::string& interface) {
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress name{};
  to_socket_address(neighbour, AF_INET, name);
  arpreq entry{.arp_pa = name.any};
  interface.copy(entry.arp_dev, sizeof entry.arp_dev - 1);
  if (ioctl(probe.get(), SIOCGARP, &entry) != 0 || (entry.arp_flags & ATF_COM) == 0) return {};
  HardwareAddress found;
  std::memcpy(found.data(), entry.arp_ha.sa_data, found.size());
  return found;
}

void ask_for_hardware_address(const Address& neighbour, unsigned interface) {
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  SocketAddress name{};
  const socklen_t length = to_socket_address({neighbour.ip, kDiscardPort}, AF_INET, name);
  if (set_option(probe, SOL_SOCKET, SO_BINDTOIFINDEX, static_cast<int>(interface)) &&
      set_option(probe, IPPROTO_IP, IP_TTL, 1))
    sendto(probe.get(), "", 0, 0, &name.any, length);
}

bool has_carrier(const std::string& interface) {
  if (interface.empty()) return true;
  const Descriptor probe(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ifreq device{};
  return ask_about(probe, interface, SIOCGIFFLAGS, device) && (device.ifr_flags & IFF_RUNNING) != 0;
}

bool has_carrier(const Descriptor& any_socket, unsigned interface) {
  ifreq device{};
  device.ifr_ifindex = static_cast<int>(interface);
  return ioctl(any_socket.get(), SIOCGIFNAME, &device) == 0 &&
         ioctl(any_socket.get(), SIOCGIFFLAGS, &device) == 0 && (device.ifr_flags & IFF_RUNNING) != 0;
}

std::string main_name_of(const std::string& interface) {
  std::array<char, IF_NAMESIZE> name{};
  const unsigned index = if_nametoindex(interface.c_str());
  return index != 0 && if_indextoname(index, name.data()) != nullptr ? name.data() : interface;
}

bool is_translator_address(const Address& address) {
  const ByteView ip = ip_of(address);
  return is_ipv4(address) && ip[0] == 192 && ip[1] == 0 && ip[2] == 0 && ip[3] < 8;
}

std::optional<std::string> find_translator_interface() {
  for (const Subnet& subnet : all_subnets()) {
    if (is_translator_address(subnet.own)) return subnet.interface;
  }
  return {};
}

bool has_global_ipv6_address(const std::string& interface) {
  const std::string name = main_name_of(interface);
  return std::ranges::any_of(all_subnets(), [&](const Subnet& each) {
    return each.interface == name && !is_ipv4(each.own) && !is_link_local(each.own);
  });
}

}  // namespace sidelink::node

#include "node/io/cellular_fence.h"

#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <utility>

#include "node/io/bridges.h"
#include "node/io/links.h"
#include "node/io/netlink.h"
#include "node/io/routes.h"
#include "node/io/socket_address.h"

namespace sidelink::node {
namespace {

struct Fence {
  std::string modem;
  std::vector<Device> devices;
};

struct Fences {
  std::mutex mutex;
  std::map<const CellularFence*, Fence> standing;
};

Fences& fences() {
  static auto* const kAll = new Fences;  // a car in a library may outlive the statics
  return *kAll;
}

// What the configs of this process say of an address.
struct Orders {
  Device device;
  std::vector<unsigned> modems;
};

std::optional<Orders> orders_for(const Address& to) {
  const auto rank = [](const Device& each) {
    return std::pair(each.address.has_value(), !each.interface.empty());
  };
  const std::scoped_lock lock(fences().mutex);
  if (fences().standing.empty()) return {};
  Orders orders;
  for (const auto& [owner, fence] : fences().standing) {
    if (!fence.modem.empty()) orders.modems.push_back(if_nametoindex(fence.modem.c_str()));
    for (const Device& each : fence.devices)
      if (each.address.value_or(to).ip == to.ip && rank(each) >= rank(orders.device)) orders.device = each;
  }
  return orders;
}

// The modem may be a router on the car's Ethernet, beside the device. What lies beyond it is cellular.
Result<> check_named(const Routes::Way& way, const Address& to, const Orders& orders) {
  return Links::read().and_then([&](const Links& links) -> Result<> {
    const bool modem = links.has_modem(way.interface, orders.modems);
    if (!modem && !orders.modems.empty()) return {};
    if (is_multicast(to) || (!way.gateway && links.is_on(way.interface, to))) return {};
    return fail("{} lies beyond the subnet of \"{}\", which {}", ip_to_string(to), way.name,
                modem ? "is the modem: correct " + orders.device.key
                      : "may be the modem: name that in [cellular] interface");
  });
}

Result<> check_unnamed(const Routes::Way& way, const Address& to, const Orders& orders) {
  const Result<> closed = Links::read().and_then(
      [&](const Links& links) { return links.check_closed(way.interface, orders.modems); });
  if (closed) return {};
  return fail(
      "the only route to {} is by \"{}\", which may lead over cellular, since {}: name its link in {}",
      ip_to_string(to), way.name, closed.error().message, orders.device.key);
}

// By the link that the orders name, or else by a closed one. `scope` picks among the latter.
Result<unsigned> find_way(const Address& to, const Address& from, uint8_t protocol, const Orders& orders,
                          unsigned scope = 0) {
  Result<Routes> routes = Routes::open();
  if (!routes) return fail(routes.error());
  std::optional<Routes::Way> way = routes->way_to(to, from, scope, protocol);
  if (way && way->local) return 0;

  const Device& device = orders.device;
  const bool named = !device.interface.empty();
  if (named) {
    const unsigned index = if_nametoindex(device.interface.c_str());
    way = routes->way_to(to, from, index, protocol);
    if (!way || way->interface != index || (scope != 0 && scope != index))
      return fail("\"{}\", which {} names, is missing or has no route to {}", device.interface, device.key,
                  ip_to_string(to));
  }
  if (!way) return fail("there is no route to {}", ip_to_string(to));
  if (const Result<> safe = (named ? check_named : check_unnamed)(*way, to, orders); !safe)
    return fail(safe.error());
  if (!has_carrier(way->name)) return fail("\"{}\" has no carrier", way->name);
  return way->interface;
}

// The link by which an accepted connection came, which the kernel keeps as the one for its multicast.
unsigned link_of_arrival(int socket) {
  unsigned link = 0;
  socklen_t size = sizeof link;
  if (getsockopt(socket, IPPROTO_IPV6, IPV6_MULTICAST_IF, &link, &size) == 0 && link != 0) return link;
  const int on = 1;
  std::array<uint8_t, CMSG_SPACE(sizeof(in_pktinfo))> said{};
  size = sizeof said;
  setsockopt(socket, IPPROTO_IP, IP_PKTINFO, &on, sizeof on);
  getsockopt(socket, IPPROTO_IP, IP_PKTOPTIONS, said.data(), &size);
  return netlink::head_of<in_pktinfo>(netlink::after(said, sizeof(cmsghdr))).ipi_ifindex;
}

// A bridge may join a tunnel to other links, and then knows by which of them the hop is reached.
bool leads_into_tunnel(const Hop& hop, const Links& links, const Routes& routes) {
  if (!links.has_tunnel(hop.interface)) return false;
  Bridges bridges;
  bridges.read(routes.socket());
  const unsigned port = bridges.port_to(hop).value_or(0);
  return port == 0 || links.has_tunnel(port);
}

// Where a tunnel's packets go cannot be seen, so it is taken to go the way of the rest of the internet.
bool may_be_cellular(const Routes::Way& way, const Address& to, Routes& routes,
                     const std::vector<unsigned>& modems) {
  const Result<Links> links = Links::read_layout(routes.socket());
  if (!links) return false;
  if (!leads_into_tunnel(way.hop, *links, routes))
    return !way.neighbour && links->has_modem(way.interface, modems);
  if (!links->has_any_modem(modems)) return false;
  for (const bool family : {is_ipv4(to), !is_ipv4(to)}) {
    // These addresses are set aside for documentation, so only a default route has them.
    const Address far = *parse_address(family ? "203.0.113.1:1" : "[2001:db8::1]:1");
    if (const auto out = routes.way_to(far))
      return links->has_modem(out->interface, modems) || leads_into_tunnel(out->hop, *links, routes);
  }
  return false;
}

}  // namespace

CellularFence::CellularFence(std::string modem, std::vector<Device> devices) {
  const std::scoped_lock lock(fences().mutex);
  fences().standing[this] = {std::move(modem), std::move(devices)};
}

CellularFence::~CellularFence() {
  const std::scoped_lock lock(fences().mutex);
  fences().standing.erase(this);
}

Result<unsigned> way_off_cellular(const Address& to, const Address& from, uint8_t protocol) {
  const std::optional<Orders> orders = is_loopback(to) ? std::nullopt : orders_for(to);
  if (!orders) return 0;
  return find_way(to, from, protocol, *orders);
}

Result<> keep_off_cellular(int socket, const Address& to) {
  const Result<unsigned> way = way_off_cellular(to, {}, IPPROTO_TCP);
  if (!way) return fail(way.error());
  std::array<char, IF_NAMESIZE> name{};
  if (*way != 0 && (if_indextoname(*way, name.data()) == nullptr ||
                    setsockopt(socket, SOL_SOCKET, SO_BINDTODEVICE, name.data(), name.size()) != 0))
    return fail("cannot bind to the interface that leads to {}: {}", ip_to_string(to), last_error());
  return {};
}

bool keep_client_off_cellular(int socket, const Address& peer, const Address& local) {
  const std::optional<Orders> orders = is_loopback(peer) ? std::nullopt : orders_for(peer);
  if (!orders) return true;
  Result<Routes> routes = Routes::open();
  if (!routes) return true;
  // A socket that is held to a link hears only that one. So a peer that cannot be answered by its own is left
  // to the routes.
  const unsigned arrival = link_of_arrival(socket);
  std::optional<Routes::Way> way = routes->way_to(peer, local, arrival, IPPROTO_TCP);
  if (!way || way->interface != arrival) way = routes->way_to(peer, local, 0, IPPROTO_TCP);
  if (!way || way->local || is_local(peer)) return true;
  if (way->interface == arrival) setsockopt(socket, SOL_SOCKET, SO_BINDTOIFINDEX, &arrival, sizeof arrival);
  return !may_be_cellular(*way, peer, *routes, orders->modems);
}

Result<unsigned> way_to_name_server(const Address& server, unsigned scope) {
  std::optional<Orders> orders = orders_for(server);
  if (!orders) return 0;
  Result<unsigned> way = is_loopback(server) ? 0 : find_way(server, {}, IPPROTO_UDP, *orders, scope);
  if (!way && !std::exchange(orders->device.interface, {}).empty())
    way = find_way(server, {}, IPPROTO_UDP, *orders, scope);
  const auto refuse = [&](const char* why) {
    return fail("the name server {} was not asked, since {}", ip_to_string(server), why);
  };
  if (!way) return refuse("its route may lead over cellular");
  if (*way == 0) return refuse("it runs on this car, and may pass the question on over cellular");
  if (const Result<Links> links = Links::read_layout(netlink::open());
      !links || links->has_modem(*way, orders->modems))
    return refuse("it is on the modem's link, and may pass the question on over cellular");
  return way;
}

}  // namespace sidelink::node

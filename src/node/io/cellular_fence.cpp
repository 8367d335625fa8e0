#include "node/io/cellular_fence.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <resolv.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <memory>
#include <mutex>

#include "node/io/links.h"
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

// `scope` is the link that a link-local server is given with.
Result<> check_name_server(const Address& server, unsigned scope) {
  const std::optional<Orders> orders = orders_for(server);
  const Result<unsigned> allowed = way_off_cellular(server);
  if (!orders || allowed.value_or(1) == 0) return {};
  Result<Routes> routes = Routes::open();
  const std::optional<Routes::Way> way = routes ? routes->way_to(server, {}, scope) : std::nullopt;
  if (way && (way->interface == allowed.value_or(0) || check_unnamed(*way, server, *orders))) return {};
  return fail("the name server {} was not asked, since its route may lead over cellular",
              ip_to_string(server));
}

// Every link has a route to the link-local addresses, so only our own address shows which one is meant.
unsigned scope_of(const Address& local) {
  ifaddrs* found = nullptr;
  if (!is_link_local(local) || getifaddrs(&found) != 0) return 0;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> all(found, freeifaddrs);
  for (const ifaddrs* each = found; each != nullptr; each = each->ifa_next) {
    if (each->ifa_addr == nullptr || each->ifa_addr->sa_family != AF_INET6) continue;
    SocketAddress own{};
    std::memcpy(&own.v6, each->ifa_addr, sizeof own.v6);
    if (from_socket_address(own).ip == local.ip) return own.v6.sin6_scope_id;
  }
  return 0;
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
  Result<Routes> routes = Routes::open();
  if (!routes) return fail(routes.error());
  std::optional<Routes::Way> way = routes->way_to(to, from, 0, protocol);
  if (way && way->local) return 0;

  const Device& device = orders->device;
  const bool named = !device.interface.empty();
  if (named) {
    const unsigned index = if_nametoindex(device.interface.c_str());
    way = routes->way_to(to, from, index, protocol);
    if (!way || way->interface != index)
      return fail("\"{}\", which {} names, is missing or has no route to {}", device.interface, device.key,
                  ip_to_string(to));
  }
  if (!way) return fail("there is no route to {}", ip_to_string(to));
  if (const Result<> safe = (named ? check_named : check_unnamed)(*way, to, *orders); !safe)
    return fail(safe.error());
  if (!has_carrier(way->name)) return fail("\"{}\" has no carrier", way->name);
  return way->interface;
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

// Each thread has a resolver of its own, which keeps what its program has changed.
Result<> keep_resolver_off_cellular() {
  Result<> all;
  for (int index = 0, count = res_init() == 0 ? _res.nscount : 0; index < count; ++index) {
    sockaddr_in& server = _res.nsaddr_list[index];
    const sockaddr_in6* ipv6 = server.sin_family == 0 ? _res._u._ext.nsaddrs[index] : nullptr;
    Result<> safe = check_name_server(
        from_socket_address(ipv6 != nullptr ? SocketAddress{.v6 = *ipv6} : SocketAddress{.v4 = server}),
        ipv6 != nullptr ? ipv6->sin6_scope_id : 0);
    if (safe) continue;
    server = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};  // nothing can listen on port 0
    all = std::move(safe);
  }
  return all;
}

bool answers_by_modem(const Address& peer, const Address& local) {
  const std::optional<Orders> orders = is_loopback(peer) ? std::nullopt : orders_for(peer);
  if (!orders) return false;
  Result<Routes> routes = Routes::open();
  const std::optional<Routes::Way> way =
      routes ? routes->way_to(peer, local, scope_of(local), IPPROTO_TCP) : std::nullopt;
  if (!way || way->local || way->neighbour) return false;
  const Result<Links> links = Links::read_layout(routes->socket());
  return links && links->has_modem(way->interface, orders->modems);
}

}  // namespace sidelink::node

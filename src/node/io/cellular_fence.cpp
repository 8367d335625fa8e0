#include "node/io/cellular_fence.h"

#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <functional>
#include <map>
#include <mutex>

#include "node/io/routes.h"

namespace sidelink::node {
namespace {

// A VPN takes the default route's place with two halves of it, or on IPv6 with 2000::/3.
constexpr int kDefaultPrefixBitsMax = 3;

// A modem may be a router on the car's Ethernet, where a display or a camera is its neighbour. But one that
// passes its carrier's address through may answer for all of 10.0.0.0/8.
constexpr int kSubnetPrefixBitsMin = 16;

constexpr size_t kRelaysAskedMax = 4;  // of each family
constexpr size_t kHomesMax = 1024;

struct Fence {
  std::string modem;
  std::vector<Address> relays;
};

// The narrowest route that an address has had. A link takes its routes with it when it goes down, and
// another's that is as wide or wider then takes over, though the address has not moved.
struct Home {
  bool radio = false;
  std::string interface;
  int prefix_bits = 0;

  bool is_left_for(const Routes::Way& way) const {
    return way.name != interface && way.prefix_bits <= prefix_bits;
  }
};

struct Fences {
  std::mutex mutex;
  std::map<const CellularFence*, Fence> standing;
  std::map<decltype(Address::ip), Home> homes;
};

Fences& fences() {
  static auto* const kAll = new Fences;  // a car in a library may outlive the statics
  return *kAll;
}

void change_home(const Address& address, const std::function<void(Home&)>& change) {
  const std::scoped_lock lock(fences().mutex);
  if (fences().homes.size() < kHomesMax || fences().homes.contains(address.ip))
    change(fences().homes[address.ip]);
}

// Why that way may lead over cellular, or nothing.
std::optional<std::string> danger_of(const Routes::Way& way, const Home& home, const Fence& fence,
                                     Routes& routes) {
  const bool named = !fence.modem.empty();
  const bool by_modem = way.translator || (named && way.name == main_name_of(fence.modem));
  const bool on_subnet = way.neighbour && way.prefix_bits >= kSubnetPrefixBitsMin && !way.translator;
  if (on_subnet && !home.is_left_for(way) && !(home.radio && (by_modem || way.tunnel))) return {};
  const auto leads_to = [&](const Address& relay) {
    const std::optional<Routes::Way> to_relay = routes.way_to(relay);
    return to_relay && !to_relay->neighbour && to_relay->interface == way.interface;
  };
  if (by_modem || (!named && std::ranges::any_of(fence.relays, leads_to)))
    return fmt::format("over cellular, by \"{}\"", way.name);
  if (way.tunnel) return fmt::format("by the tunnel \"{}\", which may lead over cellular", way.name);
  if (!named && way.prefix_bits <= kDefaultPrefixBitsMax)
    return fmt::format("the default one, by \"{}\", which may lead over cellular", way.name);
  if (home.radio && home.is_left_for(way))
    return fmt::format("by \"{}\" in place of the radio \"{}\", and may lead over cellular", way.name,
                       home.interface);
  return {};
}

}  // namespace

CellularFence::CellularFence(std::string modem) {
  const std::scoped_lock lock(fences().mutex);
  fences().standing[this] = {std::move(modem)};
}

CellularFence::~CellularFence() {
  const std::scoped_lock lock(fences().mutex);
  fences().standing.erase(this);
  if (fences().standing.empty()) fences().homes.clear();
}

void CellularFence::set_relays(const std::vector<Address>& relays) {
  std::vector<Address> asked;
  std::array<size_t, 2> of_family{};
  for (const Address& relay : relays)
    if (of_family[is_ipv4(relay) ? 0 : 1]++ < kRelaysAskedMax) asked.push_back(relay);
  const std::scoped_lock lock(fences().mutex);
  fences().standing[this].relays = std::move(asked);
}

void note_radio_peer(const Address& address) {
  change_home(address, [](Home& home) { home.radio = true; });
}

Result<unsigned> way_off_cellular(const Address& to, const Address& from) {
  if (is_loopback(to)) return 0;
  std::unique_lock lock(fences().mutex);
  const std::map<const CellularFence*, Fence> standing = fences().standing;
  const Home home = fences().homes.contains(to.ip) ? fences().homes.at(to.ip) : Home{};
  lock.unlock();
  if (standing.empty()) return 0;

  Result<Routes> routes = Routes::open();
  if (!routes) return fail(routes.error());
  const std::optional<Routes::Way> way = routes->way_to(to, from);
  if (!way) return fail("there is no route to {}", ip_to_string(to));
  if (way->local) return 0;
  for (const auto& [owner, fence] : standing) {
    if (const std::optional<std::string> danger = danger_of(*way, home, fence, *routes))
      return fail("the only route to {} is {}", ip_to_string(to), *danger);
  }
  if (!home.is_left_for(*way))
    change_home(to, [&](Home& kept) { kept = {kept.radio, way->name, way->prefix_bits}; });
  if (!has_carrier(way->name)) return fail("\"{}\" has no carrier", way->name);
  return way->interface;
}

Result<> keep_off_cellular(int socket, const Address& to) {
  const Result<unsigned> way = way_off_cellular(to);
  if (!way) return fail(way.error());
  if (*way != 0 && setsockopt(socket, SOL_SOCKET, SO_BINDTOIFINDEX, &*way, sizeof *way) != 0)
    return fail("cannot bind to the interface that leads to {}: {}", ip_to_string(to), last_error());
  return {};
}

}  // namespace sidelink::node

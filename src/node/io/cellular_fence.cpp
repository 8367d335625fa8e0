#include "node/io/cellular_fence.h"

#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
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

struct Fence {
  std::string modem;
  std::vector<Address> relays;
};

struct Fences {
  std::mutex mutex;
  std::map<const CellularFence*, Fence> standing;
};

Fences& fences() {
  static auto* const kAll = new Fences;  // a car in a library may outlive the statics
  return *kAll;
}

bool leads_over_cellular(const Routes::Way& way, const Fence& fence, Routes& routes) {
  if (way.translator) return true;
  if (way.neighbour && way.prefix_bits >= kSubnetPrefixBitsMin) return false;
  if (!fence.modem.empty()) return way.name == fence.modem;
  return std::ranges::any_of(fence.relays, [&](const Address& relay) {
    const std::optional<Routes::Way> to_relay = routes.way_to(relay);
    return to_relay && !to_relay->neighbour && to_relay->interface == way.interface;
  });
}

}  // namespace

CellularFence::CellularFence(std::string modem) {
  const std::scoped_lock lock(fences().mutex);
  fences().standing[this] = {std::move(modem)};
}

CellularFence::~CellularFence() {
  const std::scoped_lock lock(fences().mutex);
  fences().standing.erase(this);
}

void CellularFence::set_relays(const std::vector<Address>& relays) {
  std::vector<Address> asked;
  std::array<size_t, 2> of_family{};
  for (const Address& relay : relays)
    if (of_family[is_ipv4(relay) ? 0 : 1]++ < kRelaysAskedMax) asked.push_back(relay);
  const std::scoped_lock lock(fences().mutex);
  fences().standing[this].relays = std::move(asked);
}

Result<unsigned> way_off_cellular(const Address& to, const Address& from) {
  if (is_loopback(to)) return 0;
  std::unique_lock lock(fences().mutex);
  const std::map<const CellularFence*, Fence> standing = fences().standing;
  lock.unlock();
  if (standing.empty()) return 0;

  Result<Routes> routes = Routes::open();
  if (!routes) return fail(routes.error());
  const std::optional<Routes::Way> way = routes->way_to(to, from);
  if (!way) return fail("there is no route to {}", ip_to_string(to));
  if (way->local) return 0;
  for (const auto& [owner, fence] : standing) {
    if (leads_over_cellular(*way, fence, *routes))
      return fail("the only route to {} is over cellular, by \"{}\"", ip_to_string(to), way->name);
    if (way->prefix_bits <= kDefaultPrefixBitsMax && (fence.modem.empty() || way->tunnel))
      return fail("the only route to {} is the default one, by \"{}\", which may lead over cellular",
                  ip_to_string(to), way->name);
  }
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

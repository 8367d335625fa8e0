#include "node/io/cellular_fence.h"

#include <net/if.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <mutex>
#include <set>

#include "node/io/routes.h"

namespace sidelink::node {
namespace {

// A VPN takes the default route's place with two halves of it, or on IPv6 with 2000::/3.
constexpr int kDefaultPrefixBitsMax = 3;

// A modem may be a router on the car's Ethernet, where a display or a camera is its neighbour. But one that
// passes its carrier's address through may answer for all of 10.0.0.0/8.
constexpr int kSubnetPrefixBitsMin = 16;

constexpr size_t kRelaysAskedMax = 4;  // of each family
constexpr size_t kElsewhereMax = 1024;

struct Fence {
  std::string modem;
  std::vector<Address> relays;
};

struct Fences {
  std::mutex mutex;
  std::map<const CellularFence*, Fence> standing;
  std::set<decltype(Address::ip)> elsewhere;
};

Fences& fences() {
  static auto* const kAll = new Fences;  // a car in a library may outlive the statics
  return *kAll;
}

// Why that way may lead over cellular, or nothing. `elsewhere`: the address belongs on another link than the
// modem's, so the modem could only be answering for it.
std::optional<std::string> danger_of(const Routes::Way& way, bool elsewhere, const Fence& fence,
                                     Routes& routes) {
  const bool named = !fence.modem.empty();
  const bool by_modem = way.translator || (named && way.name == main_name_of(fence.modem));
  const bool on_subnet = way.neighbour && way.prefix_bits >= kSubnetPrefixBitsMin && !way.translator;
  if (on_subnet && !(elsewhere && (by_modem || way.tunnel))) return {};
  const auto leads_to = [&](const Address& relay) {
    const std::optional<Routes::Way> to_relay = routes.way_to(relay);
    return to_relay && !to_relay->neighbour && to_relay->interface == way.interface;
  };
  if (by_modem || (!named && std::ranges::any_of(fence.relays, leads_to)))
    return fmt::format("over cellular, by \"{}\"", way.name);
  if (way.tunnel) return fmt::format("by the tunnel \"{}\", which may lead over cellular", way.name);
  if (!named && way.prefix_bits <= kDefaultPrefixBitsMax)
    return fmt::format("the default one, by \"{}\", which may lead over cellular", way.name);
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
  if (fences().standing.empty()) fences().elsewhere.clear();
}

void CellularFence::set_relays(const std::vector<Address>& relays) {
  std::vector<Address> asked;
  std::array<size_t, 2> of_family{};
  for (const Address& relay : relays)
    if (of_family[is_ipv4(relay) ? 0 : 1]++ < kRelaysAskedMax) asked.push_back(relay);
  const std::scoped_lock lock(fences().mutex);
  fences().standing[this].relays = std::move(asked);
}

void note_on_another_link(const Address& address) {
  const std::scoped_lock lock(fences().mutex);
  if (fences().elsewhere.size() < kElsewhereMax) fences().elsewhere.insert(address.ip);
}

Result<unsigned> way_off_cellular(const Address& to, const Address& from) {
  if (is_loopback(to)) return 0;
  std::unique_lock lock(fences().mutex);
  const std::map<const CellularFence*, Fence> standing = fences().standing;
  const bool elsewhere = fences().elsewhere.contains(to.ip);
  lock.unlock();
  if (standing.empty()) return 0;

  Result<Routes> routes = Routes::open();
  if (!routes) return fail(routes.error());
  const std::optional<Routes::Way> way = routes->way_to(to, from);
  if (!way) return fail("there is no route to {}", ip_to_string(to));
  if (way->local) return 0;
  for (const auto& [owner, fence] : standing) {
    if (const std::optional<std::string> danger = danger_of(*way, elsewhere, fence, *routes))
      return fail("the only route to {} is {}", ip_to_string(to), *danger);
    if (!elsewhere && !danger_of(*way, true, fence, *routes)) note_on_another_link(to);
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

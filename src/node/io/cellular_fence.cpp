#include "node/io/cellular_fence.h"

#include <net/if.h>
#include <sys/socket.h>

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

struct Fences {
  std::mutex mutex;
  std::multiset<std::string> modems;
};

Fences& fences() {
  static auto* const kAll = new Fences;  // a car in a library may outlive the statics
  return *kAll;
}

}  // namespace

CellularFence::CellularFence(std::string modem) : modem_(std::move(modem)) {
  const std::scoped_lock lock(fences().mutex);
  fences().modems.insert(modem_);
}

CellularFence::~CellularFence() {
  const std::scoped_lock lock(fences().mutex);
  fences().modems.erase(fences().modems.find(modem_));
}

Result<unsigned> way_off_cellular(const Address& to) {
  if (is_loopback(to)) return 0;
  std::unique_lock lock(fences().mutex);
  const std::multiset<std::string> modems = fences().modems;
  lock.unlock();
  if (modems.empty()) return 0;

  Result<Routes> routes = Routes::open();
  if (!routes) return fail(routes.error());
  const std::optional<Routes::Way> way = routes->way_to(to);
  if (!way) return fail("there is no route to {}", ip_to_string(to));
  if (way->local) return 0;
  const bool beside_modem = way->neighbour && way->prefix_bits >= kSubnetPrefixBitsMin;
  if ((modems.contains(way->name) && !beside_modem) || way->translator)
    return fail("the only route to {} is over cellular, by \"{}\"", ip_to_string(to), way->name);
  if (way->prefix_bits <= kDefaultPrefixBitsMax && (modems.contains("") || way->tunnel))
    return fail("the only route to {} is the default one, by \"{}\", which may lead over cellular",
                ip_to_string(to), way->name);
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

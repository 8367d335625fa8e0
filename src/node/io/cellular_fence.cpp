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

constexpr int kIpv4Bits = 32;
constexpr size_t kRelaysAskedMax = 4;  // of each family
constexpr size_t kHomesMax = 1024;

struct Fence {
  std::string modem;
  std::vector<Address> relays;
};

// What is known of an address. A link takes its routes with it when it goes down, and another's then takes
// over, though the address has not moved.
struct Home {
  bool peer = false;
  std::optional<Subnet> had;  // the narrowest route that it has had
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

// How a way may lead over cellular.
struct Risk {
  std::string text;
  bool known = true;  // it is the modem or a tunnel, and not only taken for the modem
};

std::optional<Risk> risk_of(const Routes::Way& way, const Fence& fence, Routes& routes) {
  const bool named = if_nametoindex(fence.modem.c_str()) != 0;  // else it may be back under another name
  const auto leads_to = [&](const Address& relay) {
    const std::optional<Routes::Way> to_relay = routes.way_to(relay);
    return to_relay && !to_relay->neighbour && to_relay->interface == way.interface;
  };
  const std::string by_modem = fmt::format("over cellular, by \"{}\"", way.name);
  if (way.translator || (named && way.name == main_name_of(fence.modem))) return Risk{by_modem};
  if (!named && std::ranges::any_of(fence.relays, leads_to)) return Risk{by_modem, way.tunnel};
  if (way.tunnel) return Risk{fmt::format("by the tunnel \"{}\", which may lead over cellular", way.name)};
  if (!named && way.prefix_bits <= kDefaultPrefixBitsMax)
    return Risk{fmt::format("the default one, by \"{}\", which may lead over cellular", way.name), false};
  return {};
}

// An address, and the way that the kernel would take to it.
class Passage {
 public:
  Passage(const Address& to, const Routes::Way& way, const Home& home, Routes& routes)
      : to_(to), way_(way), home_(home), routes_(routes) {}

  // The rule: an address is sought only on the link where it belongs, and by one that may lead over cellular
  // only if it is a neighbour there. Gives why this way breaks it.
  std::optional<std::string> danger(const Fence& fence) const {
    const std::optional<Risk> risk = risk_of(way_, fence, routes_);
    const bool at_risk = risk.has_value();
    const Subnet* down = link_that_is_down(at_risk);
    const Subnet* earlier = earlier_home(at_risk);
    if (at_risk) return down != nullptr ? risk->text : why_no_neighbour(*risk, earlier != nullptr);
    if (down == nullptr && earlier == nullptr) return {};
    return fmt::format("by \"{}\" in place of \"{}\", and may lead over cellular", way_.name,
                       (down != nullptr ? down : earlier)->interface);
  }

  // What to remember of a way that may be taken.
  Subnet as_home() const {
    if (home_.had && takes_over_from(*home_.had, false)) return *home_.had;
    const auto own = std::ranges::find(subnets_, way_.name, &Subnet::interface);
    return {way_.name, own == subnets_.end() ? Address{} : own->own, way_.prefix_bits};
  }

 private:
  // A link is known by its name or by our address on it, since a reset may change either. A route that is as
  // narrow is a second link to the same subnet, unless it is at risk.
  bool takes_over_from(const Subnet& home, bool at_risk) const {
    const auto is_same = [&](const Subnet& each) {
      return each.interface == way_.name && each.own == home.own;
    };
    if (home.interface == way_.name || std::ranges::any_of(subnets_, is_same)) return false;
    return way_.prefix_bits < home.prefix_bits || (at_risk && way_.prefix_bits == home.prefix_bits);
  }

  const Subnet* earlier_home(bool at_risk) const {
    // Only a display or a camera may move to another subnet, as when a depot's network has covered it.
    const bool may_move = !at_risk && !home_.peer && way_.prefix_bits > kDefaultPrefixBitsMax;
    return home_.had && !may_move && takes_over_from(*home_.had, at_risk) ? &*home_.had : nullptr;
  }

  const Subnet* link_that_is_down(bool at_risk) const {
    const auto down = std::ranges::find_if(
        subnets_, [&](const Subnet& each) { return !each.up && takes_over_from(each, at_risk); });
    return down == subnets_.end() ? nullptr : &*down;
  }

  // A modem that answers ARP for others does so with its own hardware address. Where that cannot be checked,
  // an address is a neighbour unless it has been elsewhere. A route to one address says that it is there, as
  // a router's second address is. A peer is not asked first, since it may be out of range, and gets no video
  // before it answers.
  std::optional<std::string> why_no_neighbour(const Risk& risk, bool was_elsewhere) const {
    if (!way_.neighbour || way_.translator || way_.prefix_bits < kSubnetPrefixBitsMin ||
        (home_.peer && risk.known) || (was_elsewhere && (home_.peer || way_.tunnel)))
      return risk.text;
    const std::optional<Address> gateway = is_ipv4(to_) ? routes_.gateway_of(way_.interface) : std::nullopt;
    if (!gateway) return was_elsewhere ? std::optional(risk.text) : std::nullopt;
    if (gateway->ip == to_.ip || way_.prefix_bits == kIpv4Bits) return {};
    const std::optional<HardwareAddress> own = hardware_address_of(to_, way_.name);
    const std::optional<HardwareAddress> gateways = hardware_address_of(*gateway, way_.name);
    if (own && own == gateways) return risk.text + ", whose gateway answers for it";
    if (home_.peer && !own) return {};
    if (!gateways) ask_for_hardware_address(*gateway, way_.interface);
    if (own && (gateways || !was_elsewhere)) return {};  // a router that is dead must not stop its neighbours
    if (!own) ask_for_hardware_address(to_, way_.interface);
    return fmt::format("by \"{}\", where it has not answered yet", way_.name);
  }

  const Address& to_;
  const Routes::Way& way_;
  const Home& home_;
  Routes& routes_;
  const std::vector<Subnet> subnets_ = subnets_covering(to_);
};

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
  change_home(address, [](Home& home) { home.peer = true; });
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
  const Passage passage(to, *way, home, *routes);
  for (const auto& [owner, fence] : standing) {
    if (const std::optional<std::string> danger = passage.danger(fence))
      return fail("the only route to {} is {}", ip_to_string(to), *danger);
  }
  change_home(to, [had = passage.as_home()](Home& kept) { kept.had = had; });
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

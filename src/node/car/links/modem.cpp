#include "node/car/links/modem.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include "node/io/clock.h"
#include "node/io/links.h"
#include "node/io/socket_options.h"
#include "wire/format.h"

namespace sidelink::node {
namespace {

constexpr Duration kLookGap = 20ms;
// Longer than the time between frames, so that a look's tenth of a millisecond delays none of them.
constexpr Duration kLookAgeMax = 100ms;
constexpr Duration kStuckAfter = 300ms;
// The kernel drops what it holds for a silent gateway after 3 s, which does not mean that the modem is well.
constexpr Duration kStuckForgottenAfter = 2s;
constexpr size_t kRelaysTriedAtOnce = 4;

size_t narrow_mtu(size_t mtu) { return mtu < wire::kDatagramBytesMax + kIpv4HeaderBytes ? mtu : 0; }

// Only what arrives shows where the carrier cuts downlinks up. A fragment may be up to 7 bytes under the MTU.
size_t mtu_after(size_t known, const Arrival& arrival) {
  const size_t longest =
      arrival.fragment_bytes > 0 ? arrival.fragment_bytes : arrival.bytes.size() + kIpv4HeaderBytes;
  if (arrival.fragment_bytes > 0 && (known == 0 || longest + 8 <= known)) return longest;
  return known == 0 ? 0 : narrow_mtu(std::max(known, longest));
}

}  // namespace

Result<std::unique_ptr<Modem>> Modem::open(const UdpOptions& options, const std::vector<Address>& relays,
                                           const std::string& translator) {
  Result<Routes> routes = Routes::open();
  if (!routes) return fail(routes.error());
  std::unique_ptr<Modem> modem(new Modem(options, std::move(*routes)));
  modem->translator_ = translator;
  const bool any = options.bind.ip == Address{}.ip;
  for (const bool ipv6 : {false, true}) {
    if (!any && ipv6 == is_ipv4(options.bind)) continue;
    UdpOptions own = options;
    own.billed = own.counted = true;
    own.ipv6_only = ipv6;
    if (any && !ipv6) own.bind.ip[10] = own.bind.ip[11] = 0xff;
    Result<std::unique_ptr<UdpSocket>> socket = UdpSocket::open(own);
    if (!socket && any && ipv6 && !open_socket(AF_INET6) && errno == EAFNOSUPPORT)
      continue;  // a kernel without IPv6
    if (!socket) return fail(socket.error());
    if (!modem->readable_.add((*socket)->descriptor()))
      return fail("cannot watch a UDP socket: {}", last_error());
    modem->families_[ipv6 ? 1 : 0].socket = std::move(*socket);
  }
  modem->set_relays(relays);
  modem->is_up();
  return modem;
}

Modem::Modem(const UdpOptions& options, Routes routes)
    : interface_(options.interface), bound_to_(options.bind), routes_(std::move(routes)) {}

void Modem::set_relays(const std::vector<Address>& relays) {
  for (Family& family : families_) family.relays.clear();
  for (const Address& relay : relays) families_[is_ipv4(relay) ? 0 : 1].relays.push_back(relay);
  looked_at_ = kLongAgo;
}

// A batch is one socket's, and all is drained once both are in a row.
Batch Modem::receive() {
  for (size_t turn = 0; turn < families_.size(); ++turn) {
    Family& family = families_[receiving_++ % families_.size()];
    const Batch batch = family.socket ? family.socket->receive() : Batch{};
    if (batch.arrivals.empty()) continue;
    for (const Arrival& arrival : batch.arrivals)
      if (std::ranges::count(family.relays, arrival.from) > 0)
        set_mtu(arrival.from, &PathMtu::down, mtu_after(bearers().mtu_to(arrival.from).down, arrival));
    return {batch.arrivals, batch.drained && turn + 1 == families_.size()};
  }
  return {};
}

// A datagram that would go nowhere is reported as unsent.
bool Modem::send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) {
  look_at_network();
  Family& family = families_[is_ipv4(to) ? 0 : 1];
  // The kernel may be waiting only for that relay's address, so each other still gets one try.
  if (!up_ || !family.up || (stuck_ && family.socket->outflow()->holds_for(to)) ||
      !reaches(family, to, family.socket->interface())) {
    refused_.push_back(queued_++);
    return true;
  }
  family.places.push_back(queued_++);
  return family.socket->send_billed(to, bytes, send_by, ticket);
}

void Modem::flush() {
  refused_in_all_ += refused_.size();
  unsent_ = std::exchange(refused_, {});
  for (Family& family : families_) {
    if (family.places.empty()) continue;
    family.socket->flush();
    for (const size_t place : family.socket->unsent()) unsent_.push_back(family.places[place]);
    family.places.clear();
  }
  std::ranges::sort(unsent_);
  queued_ = 0;
}

// A backlog leaves at once when the uplink recovers, and would break the cap of that moment's windows.
void Modem::take_fates(std::vector<Fate>& out) {
  const size_t before = out.size();
  Instant oldest = kNever;
  for (const Family& family : families_) {
    if (!family.socket) continue;
    family.socket->take_fates(out);
    oldest = std::min(oldest, family.socket->outflow()->oldest_held());
  }
  const Instant now = system_now();
  if (oldest < now - kStuckAfter)
    stuck_until_ = now + kStuckForgottenAfter;
  else if (std::ranges::any_of(std::span(out).subspan(before), &Fate::left))
    stuck_until_ = kLongAgo;
  stuck_ = now < stuck_until_;
}

PortCounters Modem::counters() const {
  PortCounters all{.expired = refused_in_all_};
  for (const Family& family : families_)
    if (family.socket) all += family.socket->counters();
  return all;
}

void Modem::set_mtu(const Address& relay, size_t PathMtu::*way, size_t mtu) {
  if (mtu != 0 || narrow_paths_.contains(relay.ip)) narrow_paths_[relay.ip].*way = mtu;
}

bool Modem::is_up() {
  if (system_now() - looked_at_ >= kLookAgeMax) look_at_network();
  return up_;
}

void Modem::look_at_network() {
  const Instant now = system_now();
  if (now - looked_at_ < kLookGap) return;
  looked_at_ = now;
  std::string trouble = find_trouble();
  up_ = trouble.empty();
  if (up_ && stuck_)
    trouble = "the modem is stuck: it has a carrier, but leaves datagrams waiting in the kernel's queue";
  if (trouble != trouble_) {
    trouble_ = std::move(trouble);
    trouble_.empty() ? spdlog::info("cellular is back") : spdlog::warn("no repairs: {}", trouble_);
  }
}

std::string Modem::find_trouble() {
  if (!service_) return "the car's software says that there is no cellular service";
  if (!has_carrier(interface_, routes_.socket()))
    return fmt::format("interface \"{}\" is missing or has no carrier", interface_);
  for (Family& family : families_) {
    family.reached.reset();
    family.up = family.socket &&
                (find_route(family, interface_) || (&family == &ipv4() && find_translated_route())) &&
                family.socket->is_up();
  }
  if (std::ranges::any_of(families_, &Family::up)) {
    for (Family& family : families_) family.bearer.routed = family.up || family.relays.empty();
    return "";
  }
  for (const Family& family : families_)
    if (family.reached && !family.socket->bind_error().empty()) return family.socket->bind_error();
  if (!translator_doubt_.empty()) return translator_doubt_;
  return interface_.empty()
             ? "there is no route to any relay, or its interface has no carrier"
             : fmt::format("interface \"{}\" has no address, or no route to any relay", interface_);
}

bool Modem::find_route(Family& family, const std::string& interface) {
  for (size_t tries = 0; tries < std::min(kRelaysTriedAtOnce, family.relays.size()); ++tries) {
    if (reaches(family, family.relays[(family.relay_tried + tries) % family.relays.size()], interface)) {
      family.relay_tried += tries;
      family.socket->move_to(interface);
      return true;
    }
  }
  if (interface == interface_) family.relay_tried += kRelaysTriedAtOnce;
  return false;
}

// An IPv6 bearer carries IPv4 through a translator, which has an interface of its own. That keeps its address
// and route when the bearer behind it has lost its own.
bool Modem::find_translated_route() {
  translator_doubt_.clear();
  if (interface_.empty() || ipv4().relays.empty()) return false;
  const unsigned modem = if_nametoindex(interface_.c_str());
  const Result<Links> links = Links::read();
  if (!links || !links->has_ipv6_address(modem)) return false;
  if (!translator_.empty()) return find_route(ipv4(), translator_);
  const Result<std::optional<std::string>> translator = links->translator_of(modem);
  if (!translator)
    translator_doubt_ = translator.error().message + ": name the modem's in [cellular] translator";
  return translator && *translator && find_route(ipv4(), **translator);
}

bool Modem::reaches(Family& family, const Address& relay, const std::string& interface) {
  if (family.reached == relay) return true;
  const Address from{bound_to_.ip, family.socket->local_address().port};
  const std::optional<Routes::Source> source = routes_.source_for(relay, from, interface);
  if (!source) return false;
  family.reached = relay;
  family.bearer.translated = is_translator_address(source->address);
  set_mtu(relay, &PathMtu::up, narrow_mtu(source->mtu));
  return true;
}

}  // namespace sidelink::node

#include "lab/run/cell_sockets.h"

#include <sys/epoll.h>

#include "base/random.h"

namespace sidelink::lab::run {
namespace {

constexpr size_t kAddressesKept = 4;

}  // namespace

RelayDirectory::RelayDirectory(const std::vector<Address>& relays) {
  for (size_t site = 0; site < relays.size(); ++site)
    sites_[key_of(relays[site])] = static_cast<SiteId>(site);
}

std::optional<SiteId> RelayDirectory::find(const Address& address) const {
  const auto found = sites_.find(key_of(address));
  return found == sites_.end() ? std::nullopt : std::optional(found->second);
}

Result<CellSockets> CellSockets::open(const RunSetup& run_setup) {
  Descriptor poller(epoll_create1(EPOLL_CLOEXEC));
  if (!poller) return fail("cannot watch the cars' sockets: {}", last_error());
  return CellSockets(run_setup, std::move(poller));
}

CellSockets::CellSockets(const RunSetup& run_setup, Descriptor poller)
    : run_setup_(&run_setup),
      relays_(run_setup.relays),
      poller_(std::move(poller)),
      relay_clocks_(run_setup.relays.size()) {}

Result<> CellSockets::add_car(CarId car) { return add_address(car, modems_[car]); }

Result<> CellSockets::add_address(CarId car, ModemState& modem) {
  auto socket = node::UdpSocket::open({.bind = run_setup_->cars});
  if (!socket) return fail(socket.error());
  const uint64_t address = modem.address_first + modem.sources.size();
  epoll_event event{.events = EPOLLIN, .data = {.u64 = address << 32 | raw(car)}};
  if (epoll_ctl(poller_.get(), EPOLL_CTL_ADD, (*socket)->descriptor(), &event) != 0)
    return fail("cannot watch a car's socket: {}", last_error());
  modem.sources.push_back({std::move(*socket), static_cast<uint32_t>(mix(event.data.u64))});
  if (modem.sources.size() > kAddressesKept) {
    flush();
    epoll_ctl(poller_.get(), EPOLL_CTL_DEL, modem.sources.front().socket->descriptor(), nullptr);
    modem.sources.pop_front();
    ++modem.address_first;
  }
  return {};
}

Result<> CellSockets::send(const CellDatagram& datagram) {
  ModemState& modem = modems_.at(datagram.car);
  while (datagram.address >= modem.address_first + modem.sources.size()) {
    if (Result<> added = add_address(datagram.car, modem); !added) return added;
  }
  if (datagram.address < modem.address_first) return {};
  Source& source = modem.sources[datagram.address - modem.address_first];
  node::UdpSocket* socket = source.socket.get();
  if (socket != unflushed_) flush();
  const Address& to = run_setup_->relays.at(raw(datagram.relay));
  run_setup_->apart ? socket->send(to, source.trunk(datagram.relay).wrap(datagram.bytes))
                    : socket->send(to, datagram.bytes);
  unflushed_ = socket;
  return {};
}

void CellSockets::flush() {
  if (unflushed_ != nullptr) std::exchange(unflushed_, nullptr)->flush();
}

void CellSockets::receive(const RunClock& clock, const Take& take) {
  std::array<epoll_event, 256> events;
  for (int count = events.size(); count == static_cast<int>(events.size());) {
    count = epoll_wait(poller_.get(), events.data(), events.size(), 0);
    for (int i = 0; i < count; ++i)
      drain(static_cast<CarId>(events[i].data.u64), static_cast<uint32_t>(events[i].data.u64 >> 32), clock,
            take);
  }
}

void CellSockets::drain(CarId car, uint32_t address, const RunClock& clock, const Take& take) {
  ModemState& modem = modems_.at(car);
  Source& source = modem.sources[address - modem.address_first];
  for (bool drained = false; !drained;) {
    const node::Batch batch = source.socket->receive();
    drained = batch.drained;
    for (const node::Arrival& arrival : batch.arrivals) {
      const std::optional<SiteId> relay = relays_.find(arrival.from);
      if (!relay) continue;  // a stray from another run, to a port that it once had
      TrunkStreetEnd::Unwrapped got{arrival.bytes, arrival.at};
      if (run_setup_->apart)
        got = source.trunk(*relay).unwrap(arrival.bytes, arrival.at, relay_clocks_[raw(*relay)]);
      if (got.copy) source.socket->send(arrival.from, source.trunk(*relay).wrap({}));
      if (got.bytes.empty()) continue;
      take({car, address, *relay, clock.from_system(got.sent), {got.bytes.begin(), got.bytes.end()}},
           got.copy ? kEndOfTime : clock.from_system(arrival.at));
    }
  }
  source.socket->flush();
}

}  // namespace sidelink::lab::run

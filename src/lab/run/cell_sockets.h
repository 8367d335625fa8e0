// The real sockets that carry cars' cellular traffic to and from the relays: one for each source address that
// a car has had lately. What a relay sends to a dead address is still seen, because it is still billed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "lab/run/run_setup.h"
#include "lab/run/trunk.h"
#include "lab/world/interfaces.h"
#include "node/io/udp_socket.h"

namespace sidelink::lab::run {

// Tells which site's relay has an address.
class RelayDirectory {
 public:
  explicit RelayDirectory(const std::vector<Address>& relays);
  std::optional<SiteId> find(const Address& address) const;

 private:
  absl::flat_hash_map<AddressKey, SiteId> sites_;
};

class CellSockets {
 public:
  static Result<CellSockets> open(const RunSetup& run_setup);

  int descriptor() const { return poller_.get(); }  // readable when receive() has something

  Result<> add_car(CarId car);

  // From the datagram's address, which is opened if it is new. It leaves by the next flush() at the latest.
  Result<> send(const CellDatagram& datagram);
  void flush();

  // All that relays have sent, and when the kernel saw each arrive. That is also when it was sent, unless a
  // real network lies between; kEndOfTime if that network lost it.
  using Take = std::function<void(CellDatagram, RunTime arrived)>;
  void receive(const RunClock& clock, const Take& take);

 private:
  struct Source {
    std::unique_ptr<node::UdpSocket> socket;
    uint32_t name = 0;
    absl::flat_hash_map<SiteId, TrunkStreetEnd> trunks;

    TrunkStreetEnd& trunk(SiteId relay) { return trunks.try_emplace(relay, name).first->second; }
  };
  struct ModemState {
    uint32_t address_first = 0;
    std::deque<Source> sources;
  };

  CellSockets(const RunSetup& run_setup, Descriptor poller);
  Result<> add_address(CarId car, ModemState& modem);
  void drain(CarId car, uint32_t address, const RunClock& clock, const Take& take);

  const RunSetup* run_setup_;
  RelayDirectory relays_;
  Descriptor poller_;
  absl::flat_hash_map<CarId, ModemState> modems_;
  std::vector<TrunkClock> relay_clocks_;
  node::UdpSocket* unflushed_ = nullptr;
};

}  // namespace sidelink::lab::run

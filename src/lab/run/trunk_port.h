// A relay's socket on a machine apart from the streets. It labels the cars' traffic as trunk.h describes.
#pragma once

#include "lab/run/cell_sockets.h"
#include "lab/run/port_in_front.h"
#include "node/io/event_loop.h"
#include "relay/shared_map.h"

namespace sidelink::lab::run {

// One for all of a relay's threads, since each of a car's streams may be another worker's.
using SharedTrunk = relay::Guarded<TrunkRelayEnd>;

class TrunkPort final : public PortInFront {
 public:
  TrunkPort(node::EventLoop& loop, node::Port& socket, const RunSetup& run_setup, SharedTrunk& trunk);

  node::Batch receive() override;
  void send(const Address& to, ByteView bytes, Instant send_by) override;
  bool send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) override;
  void flush() override;
  void take_fates(std::vector<node::Fate>& out) override;

  void send_copies_too();  // for one port of each relay

 private:
  struct Queued {
    Address to;
    std::optional<uint32_t> number;  // none for a relay
    std::optional<uint64_t> ticket;  // if its fate will be told
  };

  ByteView label(const Address& to, ByteView bytes);
  void withdraw(const Queued& queued);
  Instant send_copies();

  node::EventLoop& loop_;
  RelayDirectory relays_;
  SharedTrunk& trunk_;
  Bytes labelled_;
  std::vector<Queued> queued_;
  absl::flat_hash_map<uint64_t, Queued> awaiting_fate_;
  std::vector<node::Arrival> arrivals_;
  std::optional<node::Task> copier_;
};

}  // namespace sidelink::lab::run

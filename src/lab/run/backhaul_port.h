// A relay's socket with the scenario's backhaul in front of it. What the relay sends to other relays is
// delayed, lost or cut on its way out. What it sends to cars passes at once: the streets emulate that side.
#pragma once

#include <atomic>

#include "lab/link/backhaul.h"
#include "lab/run/cell_sockets.h"
#include "lab/run/port_in_front.h"
#include "lab/world/agenda.h"
#include "node/io/event_loop.h"

namespace sidelink::lab::run {

// What the ports of all of a relay's threads share.
struct BackhaulEnd {
  SiteId site{};
  std::atomic<Instant> zero = kNever;  // of true time. Until it is known, the backhaul is perfect
  std::atomic<uint64_t> bytes = 0;     // of UDP payload, sent toward other relays
  std::atomic<uint32_t> turn = 0;
};

class BackhaulPort final : public PortInFront {
 public:
  // The references must outlive it.
  BackhaulPort(node::EventLoop& loop, node::Port& socket, const Scenario& scenario, const RunSetup& run_setup,
               BackhaulEnd& end);

  void send(const Address& to, ByteView bytes, Instant send_by) override;
  bool send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) override;
  void flush() override;
  std::span<const size_t> unsent() const override { return unsent_; }

 private:
  struct InFlight {
    Address to;
    Bytes bytes;
  };

  Instant release();

  BackhaulModel backhaul_;
  RelayDirectory relays_;
  BackhaulEnd& end_;
  Agenda<InFlight> in_flight_;
  size_t queued_ = 0;           // since the last flush
  std::vector<size_t> passed_;  // the places among those of the ones that went straight to the socket
  std::vector<size_t> unsent_;
  node::Task task_;
};

}  // namespace sidelink::lab::run

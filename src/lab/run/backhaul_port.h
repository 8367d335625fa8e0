// A relay's socket with the scenario's backhaul in front of it. What the relay sends to other relays is
// delayed, lost or cut on its way out. What it sends to cars passes at once: the streets emulate that side.
#pragma once

#include "lab/link/backhaul.h"
#include "lab/run/cell_sockets.h"
#include "lab/world/agenda.h"
#include "node/io/event_loop.h"

namespace sidelink::lab::run {

class BackhaulPort final : public node::Port {
 public:
  // The references must outlive it.
  BackhaulPort(node::EventLoop& loop, node::Port& socket, const Scenario& scenario, const RunSetup& run_setup,
               SiteId site);

  void start(const RunClock& clock) { clock_ = clock; }  // until then the backhaul is perfect
  uint64_t bytes() const { return bytes_; }              // of UDP payload, sent toward other relays

  int descriptor() const override { return socket_.descriptor(); }
  node::Batch receive() override { return socket_.receive(); }
  void send(const Address& to, ByteView bytes, Instant send_by) override;
  void flush() override;
  std::span<const size_t> unsent() const override { return unsent_; }
  node::PortCounters counters() const override { return socket_.counters(); }

 private:
  struct InFlight {
    Address to;
    Bytes bytes;
  };

  Instant release();

  node::Port& socket_;
  BackhaulModel backhaul_;
  RelayDirectory relays_;
  SiteId site_;
  std::optional<RunClock> clock_;
  Agenda<InFlight> in_flight_;
  size_t queued_ = 0;           // since the last flush
  std::vector<size_t> passed_;  // the places among those of the ones that went straight to the socket
  std::vector<size_t> unsent_;
  uint32_t turn_ = 0;
  uint64_t bytes_ = 0;
  node::Task task_;
};

}  // namespace sidelink::lab::run

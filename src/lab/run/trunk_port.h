// A relay's socket on a machine apart from the streets. It labels the cars' traffic as trunk.h describes.
#pragma once

#include "lab/run/cell_sockets.h"
#include "node/io/event_loop.h"

namespace sidelink::lab::run {

class TrunkPort final : public node::Port {
 public:
  TrunkPort(node::EventLoop& loop, node::Port& socket, const RunSetup& run_setup);

  int descriptor() const override { return socket_.descriptor(); }
  node::Batch receive() override;
  void send(const Address& to, ByteView bytes, Instant send_by) override;
  void flush() override;
  std::span<const size_t> unsent() const override { return socket_.unsent(); }

 private:
  struct Queued {
    Address to;
    std::optional<uint32_t> number;  // none for a relay
  };

  Instant send_copies();

  node::Port& socket_;
  RelayDirectory relays_;
  TrunkRelayEnd trunk_;
  std::vector<Queued> queued_;
  std::vector<node::Arrival> arrivals_;
  node::Task task_;
};

}  // namespace sidelink::lab::run

// The event `flood`: other cars than the run's ask a relay for more than it can do.
//
// They are a thread that sends uploads of many streams to the relay's socket. None has a good tag, so none is
// answered or billed. Instead, each one that the relay reads costs it the time of a slow machine's repair, so
// that one thread can overload it.
#pragma once

#include <thread>

#include "lab/run/backhaul_port.h"

namespace sidelink::lab::run {

// It sends during the floods of that site, until it is destroyed. `threads` serve the relay's cars.
std::jthread start_floods(const Scenario& scenario, SiteId site, const Address& relay, size_t threads,
                          const RunClock& clock);

// It makes its reader pay for each of their datagrams.
class FloodPort final : public PortInFront {
 public:
  using PortInFront::PortInFront;

  node::Batch receive() override;
  void send(const Address& to, ByteView bytes, Instant send_by) override {
    behind().send(to, bytes, send_by);
  }
  bool send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) override {
    return behind().send_billed(to, bytes, send_by, ticket);
  }
  void flush() override { behind().flush(); }
};

}  // namespace sidelink::lab::run

// Makes one queue of a cell whose cars are emulated on several machines. Each machine tells the others, a
// hundred times a second, how many bytes its cars have put into each cell, and they queue as many of their
// own.
#pragma once

#include <atomic>

#include "lab/link/site.h"
#include "lab/run/run_setup.h"
#include "node/io/event_loop.h"
#include "node/io/udp_socket.h"

namespace sidelink::lab::run {

// The bytes that this machine's streets have offered to one cell since the last exchange. It lives in shared
// memory.
struct CellLoad {
  std::atomic<uint64_t> up;
  std::atomic<uint64_t> down;
};

class CellExchange {
 public:
  // The references and spans must outlive it.
  CellExchange(node::EventLoop& loop, std::unique_ptr<node::UdpSocket> socket, std::vector<Address> peers,
               const CitySpec& city, std::span<SiteShare> shares, std::span<CellLoad> loads,
               const RunClock& clock);

 private:
  Instant cycle();
  void tell();
  void hear(ByteView datagram);

  std::unique_ptr<node::UdpSocket> socket_;
  std::vector<Address> peers_;
  const CitySpec& city_;
  std::span<SiteShare> shares_;
  std::span<CellLoad> loads_;
  const RunClock& clock_;
  Instant tell_next_ = kLongAgo;
  node::Task task_;
};

}  // namespace sidelink::lab::run

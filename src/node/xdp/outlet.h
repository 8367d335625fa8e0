// Sends one worker's datagrams straight to a link's driver, and tells of each whether the driver took it.
// What it cannot send so goes by a socket, which has evidence of its own.
#pragma once

#include <deque>

#include "node/io/udp_socket.h"
#include "node/xdp/next_hops.h"
#include "node/xdp/queue.h"

namespace sidelink::node::xdp {

// Its calls are those of a Port.
class Outlet {
 public:
  static constexpr size_t kFrames = 1024;  // that its queue should have for it

  struct Setup {
    std::shared_ptr<Queue> queue;
    unsigned interface = 0;
    std::function<void()> on_addresses_changed;  // the machine's
    // Frames for each system call. Before Linux 6.17 it sends one, since the kernel does not tell which of
    // several was dropped.
    uint32_t batch_max = 32;
  };

  // The socket must be counted, and outlive it.
  static Result<Outlet> open(Setup setup, UdpSocket& socket);

  void send(const Address& to, ByteView bytes, Instant send_by, std::optional<uint64_t> ticket);
  void flush();
  std::span<const size_t> unsent() const { return unsent_; }
  bool keeps_back() const { return !in_ring_.empty() || socket_->keeps_back(); }
  void take_fates(std::vector<Fate>& out);
  const PortCounters& counters() const { return counters_; }  // without the socket's
  void close();

 private:
  struct Queued {
    size_t place = 0;
    Address from;
    Address to;
    Instant send_by;
    std::optional<uint64_t> ticket;
    uint64_t frame = 0;
    size_t size = 0;
  };

  Outlet(Setup setup, UdpSocket& socket, NextHops hops)
      : setup_(std::move(setup)), socket_(&socket), local_(socket.local_address()), hops_(std::move(hops)) {}
  Result<> open_ring();
  void read_news(Instant now);
  bool can_put(Instant now);
  void put(const Queued& queued, bool has_room, Instant now);
  void pass_to_socket(const Queued& queued, ByteView bytes);
  void kick();
  void resume(Instant now);
  void settle(bool left);

  Setup setup_;
  UdpSocket* socket_;
  Address local_;
  NextHops hops_;
  Instant news_read_at_ = kLongAgo;
  std::optional<Socket> ring_;
  Instant reopen_at_ = kLongAgo;
  uint32_t settled_until_ = 0;  // the place in the ring of the first of these:
  std::deque<Queued> in_ring_;
  Instant put_at_;
  uint16_t number_ = 0;
  std::vector<uint64_t> spare_;
  std::vector<Queued> queued_;
  size_t places_ = 0;              // since the last flush
  std::vector<size_t> by_socket_;  // those of them that it has
  std::vector<size_t> unsent_;
  std::vector<Fate> fates_;
  PortCounters counters_;
};

}  // namespace sidelink::node::xdp

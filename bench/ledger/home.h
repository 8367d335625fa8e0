// One relay's ledger on a core of its own: the real replica, store and query server, on real sockets. In
// place of cars it submits entries at a set rate. In place of repairs it gets probes, and notes how long each
// waited.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

#include "lab/disk/faulty_disk.h"
#include "ledger/replica/replica.h"
#include "ledger/service/query_server.h"
#include "node/io/event_loop.h"
#include "node/io/udp_socket.h"

namespace sidelink::bench {

inline constexpr uint8_t kProbe = 0xff;  // a datagram's first byte; otherwise it is the sender's site

struct Samples {
  std::vector<double> acknowledgement_ms;
  std::vector<double> hold_ms;
};

class Home {
 public:
  struct Setup {
    SiteId site{};
    int core = -1;  // or any
    std::filesystem::path folder;
    Duration sync_extra{};
    wire::City city;
    wire::Identity identity;
    std::vector<CarId> cars;  // each updates two entries a second
    std::chrono::sys_days today;
    bool long_streams = false;  // or a new one after ten handoffs
  };

  Home(Setup setup, node::UdpSocket& socket);
  ~Home();

  uint16_t query_port() const { return query_port_; }
  bool ready() const { return ready_; }
  Samples take_samples();

 private:
  void run();
  Instant cycle(ledger::Replica& replica);
  LedgerEntry next_entry();

  Setup setup_;
  node::UdpSocket& socket_;
  node::EventLoop loop_;
  std::atomic<uint16_t> query_port_ = 0;
  std::atomic<bool> ready_ = false;
  uint64_t writer_ = SystemEntropy().next();
  uint64_t updates_ = 0;
  Instant next_update_;
  std::map<ledger::Ticket, Instant> submitted_;
  std::mutex mutex_;
  Samples samples_;
  std::thread thread_;
};

}  // namespace sidelink::bench

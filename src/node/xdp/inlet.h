// Receives one lane of one worker from all of a link's queues.
#pragma once

#include "node/io/port.h"
#include "node/io/reply_addresses.h"
#include "node/xdp/sorter.h"

namespace sidelink::node::xdp {

class Inlet {
 public:
  static constexpr size_t kBatchMax = 64;  // whose frames it keeps until the next

  // Just one of a queue's inlets is to count what the kernel drops there.
  void add(std::shared_ptr<Sorter> sorter, Tray& tray, bool counts_for_queue);
  bool has_sorted() const;  // that it has not read

  // Appends a batch, and gives true if nothing else was waiting. `replies` may be null.
  bool receive(std::vector<Arrival>& arrivals, ReplyAddresses* replies);
  const PortCounters& counters() const { return counters_; }
  void close() { sources_.clear(); }

 private:
  struct Source {
    std::shared_ptr<Sorter> sorter;
    Tray* tray = nullptr;
    bool counts_for_queue = false;
    std::vector<uint64_t> held;
  };

  void count_drops(Instant now);
  void read(Source& source, uint32_t count, std::vector<Arrival>& arrivals, ReplyAddresses* replies);

  std::vector<Source> sources_;
  size_t turn_ = 0;
  Instant drops_read_at_ = kLongAgo;
  PortCounters counters_;
};

}  // namespace sidelink::node::xdp

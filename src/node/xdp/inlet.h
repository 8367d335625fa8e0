// Receives one lane of one worker from all of a link's queues.
//
// A frame comes with no time. So each is dated when it is first seen, and the reader must look often. If it
// has not, the frames that it then finds say for how long.
#pragma once

#include "node/io/port.h"
#include "node/io/reply_addresses.h"
#include "node/xdp/queue.h"

namespace sidelink::node::xdp {

class Inlet {
 public:
  static constexpr size_t kBatchMax = 64;  // whose frames it keeps until the next
  static constexpr Duration kLookEvery = 10ms;

  void add(std::shared_ptr<Queue> queue, Socket socket);
  bool is_empty() const { return sources_.empty(); }

  // Appends a batch, and gives true if nothing else was waiting. `replies` may be null.
  bool receive(std::vector<Arrival>& arrivals, ReplyAddresses* replies);
  const PortCounters& counters() const { return counters_; }
  void close() { sources_.clear(); }

 private:
  struct Sighting {
    Instant at;
    Duration doubt{};
  };
  struct Source {
    std::shared_ptr<Queue> queue;
    Socket socket;
    std::vector<Sighting> sightings;  // by place in the ring
    uint32_t seen_until = 0;
    uint32_t read_until = 0;
    std::vector<uint64_t> held;
  };

  void look();
  void read(Source& source, size_t count, std::vector<Arrival>& arrivals, ReplyAddresses* replies);

  std::vector<Source> sources_;
  size_t turn_ = 0;
  Instant looked_at_ = kNever;
  Instant drops_read_at_ = kLongAgo;
  PortCounters counters_;
};

}  // namespace sidelink::node::xdp

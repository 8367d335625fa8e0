// What this process knows of one link's queues, and of those of every link below it: what they have dropped,
// by the kernel's own counts, and whether the driver stamps all that it sends. All counted sockets share it,
// from any thread.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/descriptor.h"
#include "base/time.h"

namespace sidelink::node {

class LinkQueue {
 public:
  struct Reading {
    bool exists = false;
    bool keeps_runs_whole = true;  // so that all of a run's datagrams share one fate
    bool drops_late = false;       // by design, some queue drops what it has taken
    bool is_below = false;         // some queue is another link's, whose refusals may not be passed up
    size_t queued = 0;             // packets, of any program's
    uint32_t sent = 0;             // likewise
    std::vector<int> roots;        // each queue's interface
  };

  explicit LinkQueue(unsigned interface) : interface_(interface) {}

  Reading read();  // asks the kernel
  void forget_layout();
  // 0 for any interface. A change may discard what is queued. Gives false if it is no concern of this link's.
  bool note_changed(unsigned interface, Instant now);
  void note_refusal() { ++refusals_; }  // a drop that failed its send
  void note_stamp(Instant now) { stamped_at_ = now; }

  bool has_stamped() const { return stamped_at_.load() != kLongAgo; }
  bool stamps_all(Instant now) const;        // as far as is known
  bool weighs_omissions(Instant now) const;  // if so, read() must come before explains_missing_stamp()
  // For a datagram that the kernel let go of with no transmit timestamp. It was dropped if the kernel has
  // since counted a drop that no other datagram accounts for. If it has counted none at all, the driver omits
  // stamps.
  bool explains_missing_stamp(Instant sent, Instant now);

  std::atomic<size_t> held = 0;  // of this process's datagrams, while the link is paced
  // For each send while the driver omits stamps. The kernel tells only one core at a time of a refusal.
  std::mutex turn;

 private:
  void count_drops(std::pair<unsigned, uint32_t> place, uint32_t total);
  void read_drivers_drops();

  const unsigned interface_;
  std::atomic<size_t> refusals_ = 0;  // since the last reading
  std::atomic<Instant> stamped_at_ = kLongAgo;
  std::atomic<Instant> omitted_at_ = kLongAgo;
  std::mutex mutex_;  // for the rest
  Descriptor netlink_;
  std::set<unsigned> below_;
  std::map<std::pair<unsigned, uint32_t>, uint32_t>
      drops_;  // by interface and parent, which is 0 for a driver
  bool was_read_ = false;
  size_t unclaimed_drops_ = 0;
  Instant dropped_by_ = kLongAgo;  // the last drop was no later
  Instant changed_by_ = kLongAgo;
};

}  // namespace sidelink::node

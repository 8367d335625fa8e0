// What a counted socket knows of one link's queue. Some queues drop what they have taken, and tell nobody:
// CoDel once a flow's datagrams stand for 5 ms, and others when they are full. Such a queue is left only what
// it sends in 2 ms, or else one datagram. While no stamp could show a drop it is left just one, which none of
// them drops unless another program's are there too.
#pragma once

#include <set>

#include "base/bytes.h"
#include "base/time.h"

namespace sidelink::node {

class LinkQueue {
 public:
  explicit LinkQueue(unsigned interface) : interface_(interface) {}

  // How many more datagrams it may be given, if the kernel holds `held` of ours. Once that is none, it stays
  // none for the same `now`, so that no datagram overtakes another.
  size_t room(size_t held, Instant now);
  void note_taken() { room_ -= room_ > 0 ? 1 : 0; }
  void note_entered() { ++entered_; }
  // The least number of ours that a queue held as it was deleted, by the count of packets in that news. It is
  // 0 where stamps can tell which they were.
  size_t never_sent_by(ByteView deleted, Instant now) const;
  void note_changed(unsigned interface, Instant now);  // 0 for any. That may discard what its queue holds
  size_t read(Instant now);                            // asks the kernel, and gives how many packets it holds
  bool exists() const { return exists_; }
  bool keeps_runs_whole() const { return whole_; }  // so that all of a run's datagrams share one fate

  // For a datagram that the kernel let go of with no transmit stamp. That shows a drop only if the queue has
  // dropped something since, and the driver has not been seen to omit a stamp.
  bool explains_missing_stamp(Instant sent, Instant now);
  bool stamps_all(Instant now) const;

 private:
  unsigned interface_;
  std::set<unsigned> below_;
  bool exists_ = false;
  bool whole_ = false;
  bool drops_late_ = false;
  size_t room_ = 0;
  bool full_ = false;
  Instant read_at_ = kLongAgo;
  size_t share_ = 1;   // how many of ours it may hold
  uint32_t sent_ = 0;  // by the queue, for anyone, until `measured_at_`
  Instant measured_at_ = kLongAgo;
  std::vector<std::pair<int, uint32_t>> roots_;  // each queue's interface, and the packets that it has sent
  uint32_t sent_before_ = 0;                     // by the only one, before `entered_` of ours entered it
  size_t entered_ = 0;
  uint32_t late_drops_ = 0;
  Instant dropped_by_ = kLongAgo;  // its last late drop was no later
  Instant unstamped_at_ = kLongAgo;
};

}  // namespace sidelink::node

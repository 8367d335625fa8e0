// Keeps a socket from leaving so much in a link's queue that the queue would drop some after taking it, which
// the kernel tells nobody. CoDel does that once a flow's datagrams stand for 5 ms, and others when they are
// full. So such a queue is left only what it sends in 2 ms, or else one datagram.
#pragma once

#include "base/time.h"

namespace sidelink::node {

class LinkQueue {
 public:
  // How many more datagrams it may be given, if the kernel holds `held` of ours. Once that is none, it stays
  // none for the same `now`, so that no datagram overtakes another.
  size_t room(unsigned interface, size_t held, Instant now);
  void note_taken() { room_ -= room_ > 0 ? 1 : 0; }

 private:
  size_t room_ = 0;
  bool full_ = false;
  Instant read_at_ = kLongAgo;
  size_t share_ = 1;   // how many of ours it may hold
  uint32_t sent_ = 0;  // by the queue, for anyone, until `measured_at_`
  Instant measured_at_ = kLongAgo;
};

}  // namespace sidelink::node

// How much one socket may give a link's queue. Some queues drop what they have taken: CoDel once a flow's
// datagrams stand for 5 ms, and others when they are full. The whole process leaves such a queue only what it
// sends in 2 ms, or else one datagram. While no timestamp could show a drop it is left just one, which none
// of them drops unless another program's are there too.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "node/io/carrier.h"
#include "node/io/link_queue.h"

namespace sidelink::node {

class QueueShare {
 public:
  explicit QueueShare(std::shared_ptr<LinkQueue> queue);
  ~QueueShare() { queue_->held -= held_told_; }
  QueueShare(const QueueShare&) = delete;
  QueueShare& operator=(const QueueShare&) = delete;

  LinkQueue& queue() const { return *queue_; }
  Carrier& carrier() { return carrier_; }
  bool exists() const { return reading_.exists; }
  bool keeps_runs_whole() const { return reading_.keeps_runs_whole; }

  // How many more datagrams it may be given. Once that is none, it stays none for the same `now`, so that no
  // datagram overtakes another.
  size_t room(Instant now);
  void note_taken() { room_ -= room_ > 0 ? 1 : 0; }
  void note_entered();
  void note_gone();
  void note_changed(unsigned interface, Instant now);  // 0 for any
  // The least number of ours that a queue held as it was deleted, by the count of packets in that news. It is
  // 0 where stamps can tell which they were.
  size_t never_sent_by(ByteView deleted, Instant now) const;

 private:
  bool is_paced() const { return reading_.drops_late || (reading_.is_below && !stamps_all_); }
  void tell_held();

  const std::shared_ptr<LinkQueue> queue_;
  Carrier carrier_;
  LinkQueue::Reading reading_;
  Instant read_at_ = kLongAgo;
  bool stamps_all_ = true;  // as of then
  size_t room_ = 0;
  bool full_ = false;
  size_t held_ = 0;
  size_t held_told_ = 0;  // our part of LinkQueue::held
  size_t share_ = 1;      // how many of the process's it may hold
  uint32_t sent_ = 0;     // by the queue, for anyone, until `measured_at_`
  Instant measured_at_ = kLongAgo;
  uint32_t sent_before_ = 0;  // by the only queue, before `entered_` of ours entered it
  size_t entered_ = 0;
};

}  // namespace sidelink::node

#include "node/io/queue_share.h"

#include <linux/pkt_sched.h>

#include <utility>

#include "node/io/netlink.h"

namespace sidelink::node {
namespace {

constexpr Duration kStandingMax = 2ms;
constexpr Duration kRateOver = 20ms;

}  // namespace

// The sockets that already have that queue may not have read their news for long.
QueueShare::QueueShare(std::shared_ptr<LinkQueue> queue) : queue_(std::move(queue)) {
  queue_->forget_layout();
}

void QueueShare::tell_held() {
  if (const size_t held = is_paced() ? held_ : 0; held != held_told_)
    queue_->held += held - std::exchange(held_told_, held);
}

void QueueShare::note_entered() {
  ++entered_;
  ++held_;
  tell_held();
}

void QueueShare::note_gone() {
  --held_;
  tell_held();
}

size_t QueueShare::room(Instant now) {
  if (full_ && now == read_at_) return 0;
  const bool stamps_all = queue_->stamps_all(now);
  const bool recount =
      !stamps_all && exists() && (is_paced() ? now != read_at_ : held_ == 0 && now > read_at_ + kRateOver);
  if (room_ > 0 && stamps_all == stamps_all_ && !recount) return room_;
  reading_ = queue_->read();
  read_at_ = now;
  stamps_all_ = stamps_all;
  tell_held();
  if (now >= measured_at_ + kRateOver) {
    const uint32_t sent = reading_.sent - std::exchange(sent_, reading_.sent);
    share_ = std::max<size_t>(1, sent * kStandingMax / (now - std::exchange(measured_at_, now)));
  }
  if (held_ == 0 && reading_.roots.size() == 1) {
    sent_before_ = reading_.sent;
    entered_ = 0;
  }
  // The kernel also holds what the driver has taken, and the queue also holds what others have sent.
  const size_t held = std::min(queue_->held.load(), reading_.queued);
  const size_t share = stamps_all ? share_ : 1;
  room_ = is_paced() ? share - std::min(share, held) : SIZE_MAX;
  full_ = room_ == 0;
  return room_;
}

void QueueShare::note_changed(unsigned interface, Instant now) {
  if (queue_->note_changed(interface, now)) room_ = entered_ = sent_before_ = 0;
}

size_t QueueShare::never_sent_by(ByteView deleted, Instant now) const {
  const netlink::Message<tcmsg> queue(deleted);
  if (queue_->stamps_all(now) || reading_.roots.size() != 1 ||
      queue.head.tcm_ifindex != reading_.roots.front() || queue.head.tcm_parent != TC_H_ROOT ||
      !queue.has(TCA_STATS))
    return 0;
  const uint32_t sent = netlink::head_of<tc_stats>(queue[TCA_STATS]).packets - sent_before_;
  return entered_ - std::min<size_t>(entered_, sent);
}

}  // namespace sidelink::node

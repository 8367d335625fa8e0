#include "node/io/link_queue.h"

#include <linux/pkt_sched.h>

#include <utility>

#include "node/io/links.h"
#include "node/io/netlink.h"

namespace sidelink::node {
namespace {

constexpr Duration kStandingMax = 2ms;
constexpr Duration kRateOver = 20ms;
constexpr Duration kOmissionKeptFor = 60s;
// These drop a datagram only as it is sent, and the send then fails.
constexpr std::array kRefusingKinds{"noqueue", "pfifo", "bfifo", "pfifo_fast", "fq",   "mq",
                                    "mqprio",  "prio",  "tbf",   "htb",        "netem"};
// These never cut up a run of datagrams that was sent as one.
constexpr std::array kWholeKinds{"noqueue", "pfifo", "pfifo_fast", "fq", "fq_codel", "mq", "mqprio", "prio"};

}  // namespace

// A VLAN, a bond or a modem's channel uses the queues of the links below it.
size_t LinkQueue::read(Instant now) {
  if (below_.empty()) below_ = Links::read().value_or(Links()).below(interface_);
  tc_stats whole{};
  uint32_t late_drops = 0;
  exists_ = drops_late_ = false;
  whole_ = true;
  roots_.clear();
  netlink::dump(netlink::open(), RTM_GETQDISC, [&](ByteView message) {
    const auto head = netlink::head_of<tcmsg>(message);
    if (!below_.contains(head.tcm_ifindex) || head.tcm_parent == TC_H_INGRESS) return;
    const netlink::Message<tcmsg> part(message);
    const std::string kind = netlink::text_in(part[TCA_KIND]);
    const auto counts = netlink::head_of<tc_stats>(part[TCA_STATS]);
    if (head.tcm_parent == TC_H_ROOT) {
      whole.packets += counts.packets;
      whole.qlen += counts.qlen;
      if (kind != "noqueue") roots_.emplace_back(head.tcm_ifindex, counts.packets);
    }
    whole_ &= std::ranges::count(kWholeKinds, kind) > 0;
    exists_ |= kind != "noqueue";
    if (std::ranges::count(kRefusingKinds, kind) > 0) return;
    drops_late_ = true;
    late_drops += counts.drops;
  });
  if (std::exchange(late_drops_, late_drops) != late_drops) dropped_by_ = std::max(dropped_by_, now);
  if (now >= measured_at_ + kRateOver) {
    const uint32_t sent = whole.packets - std::exchange(sent_, whole.packets);
    share_ = std::max<size_t>(1, sent * kStandingMax / (now - std::exchange(measured_at_, now)));
  }
  return whole.qlen;
}

size_t LinkQueue::room(size_t held, Instant now) {
  const bool recount = held == 0 && !stamps_all(now) && now > read_at_ + kRateOver;
  if (!recount && (full_ ? now == read_at_ : room_ > 0)) return room_;
  // The kernel also holds what the driver has taken, and the queue also holds what others have sent.
  const size_t queued = read(read_at_ = now);
  if (held == 0 && roots_.size() == 1) {
    sent_before_ = roots_.front().second;
    entered_ = 0;
  }
  held = std::min(held, queued);
  const size_t share = stamps_all(now) ? share_ : 1;
  room_ = drops_late_ ? share - std::min(share, held) : SIZE_MAX;
  full_ = room_ == 0;
  return room_;
}

void LinkQueue::note_changed(unsigned interface, Instant now) {
  if (interface != 0 && !below_.empty() && !below_.contains(interface)) return;
  below_.clear();
  dropped_by_ = now;
  room_ = entered_ = sent_before_ = 0;
}

size_t LinkQueue::never_sent_by(ByteView deleted, Instant now) const {
  const netlink::Message<tcmsg> queue(deleted);
  if (stamps_all(now) || roots_.size() != 1 || queue.head.tcm_ifindex != roots_.front().first ||
      queue.head.tcm_parent != TC_H_ROOT || !queue.has(TCA_STATS))
    return 0;
  const uint32_t sent = netlink::head_of<tc_stats>(queue[TCA_STATS]).packets - sent_before_;
  return entered_ - std::min<size_t>(entered_, sent);
}

bool LinkQueue::stamps_all(Instant now) const { return now >= unstamped_at_ + kOmissionKeptFor; }

bool LinkQueue::explains_missing_stamp(Instant sent, Instant now) {
  if (stamps_all(now) && dropped_by_ > sent) return true;
  if (stamps_all(now)) room_ = 0;
  unstamped_at_ = now;
  return false;
}

}  // namespace sidelink::node

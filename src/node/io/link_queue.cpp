#include "node/io/link_queue.h"

#include <linux/pkt_sched.h>

#include <optional>
#include <utility>

#include "node/io/netlink.h"

namespace sidelink::node {
namespace {

constexpr Duration kStandingMax = 2ms;
constexpr Duration kRateOver = 20ms;
constexpr Duration kReadingKeptFor = 100ms;
// These drop a datagram only as it is sent, and the send then fails.
constexpr std::array kRefusingKinds{"noqueue", "pfifo", "bfifo", "pfifo_fast", "fq",   "mq",
                                    "mqprio",  "prio",  "tbf",   "htb",        "netem"};

// Nothing if no part of the interface's queue drops what it has taken.
std::optional<tc_stats> read_queue(unsigned interface) {
  tc_stats whole{};
  bool drops_late = false;
  netlink::dump(netlink::open(), RTM_GETQDISC, [&](ByteView message) {
    const auto head = netlink::head_of<tcmsg>(message);
    if (std::cmp_not_equal(head.tcm_ifindex, interface) || head.tcm_parent == TC_H_INGRESS) return;
    const netlink::Message<tcmsg> part(message);
    if (head.tcm_parent == TC_H_ROOT) whole = netlink::head_of<tc_stats>(part[TCA_STATS]);
    drops_late |= std::ranges::count(kRefusingKinds, netlink::text_in(part[TCA_KIND])) == 0;
  });
  return drops_late ? std::optional(whole) : std::nullopt;
}

}  // namespace

size_t LinkQueue::room(unsigned interface, size_t held, Instant now) {
  if (full_ ? now == read_at_ : room_ > 0 && now < read_at_ + kReadingKeptFor) return room_;
  if (held == 0) return 1;
  room_ = SIZE_MAX;
  if (const std::optional<tc_stats> queue = read_queue(interface)) {
    if (now >= measured_at_ + kRateOver) {
      const uint32_t sent = queue->packets - std::exchange(sent_, queue->packets);
      share_ = std::max<size_t>(1, sent * kStandingMax / (now - std::exchange(measured_at_, now)));
    }
    // The kernel also holds what the driver has taken, and the queue also holds what others have sent.
    room_ = share_ - std::min<size_t>({share_, held, queue->qlen});
  }
  full_ = room_ == 0;
  read_at_ = now;
  return room_;
}

}  // namespace sidelink::node

#include "node/io/link_queue.h"

#include <linux/pkt_sched.h>

#include <utility>

#include "node/io/clock.h"
#include "node/io/links.h"
#include "node/io/netlink.h"
#include "node/io/routes.h"

namespace sidelink::node {
namespace {

constexpr Duration kOmissionKeptFor = 60s;
constexpr Duration kOmissionProvedEvery = 1s;
// These drop a datagram only as it comes, so nothing is gained by pacing them.
constexpr std::array kUnpacedKinds{"noqueue", "pfifo", "bfifo", "pfifo_fast", "fq",   "mq",
                                   "mqprio",  "prio",  "tbf",   "htb",        "netem"};
// These never cut up a run of datagrams that was sent as one.
constexpr std::array kWholeKinds{"noqueue", "pfifo", "pfifo_fast", "fq", "fq_codel", "mq", "mqprio", "prio"};

// Whether every queue is the link's own, and fails the send of whatever it drops.
bool only_refuses(const Descriptor& socket, unsigned interface, const std::set<unsigned>& below) {
  bool refuses = true;
  netlink::dump(socket, RTM_GETQDISC, [&](ByteView message) {
    const netlink::Message<tcmsg> queue(message);
    const std::string kind = netlink::text_in(queue[TCA_KIND]);
    const unsigned link = queue.head.tcm_ifindex;
    if (!below.contains(link) || queue.head.tcm_parent == TC_H_INGRESS || kind == "noqueue") return;
    refuses &= link == interface && kind != "netem" && std::ranges::count(kUnpacedKinds, kind) > 0;
  });
  return refuses;
}

}  // namespace

void LinkQueue::count_drops(std::pair<unsigned, uint32_t> place, uint32_t total) {
  const uint32_t before = std::exchange(drops_[place], total);
  if (!was_read_ || total == before) return;
  unclaimed_drops_ += total > before ? total - before : total;
  dropped_by_ = system_now();
}

void LinkQueue::read_drivers_drops() {
  for (const unsigned link : below_) count_drops({link, 0}, state_of(link, netlink_).sends_dropped);
}

// A VLAN, a bond or a modem's channel uses the queues of the links below it. A root counts its children's
// drops.
LinkQueue::Reading LinkQueue::read() {
  const std::scoped_lock lock(mutex_);
  if (!netlink_) netlink_ = netlink::open();
  if (below_.empty()) {
    below_ = Links::read_layout(netlink_).value_or(Links()).below(interface_);
    read_drivers_drops();  // or what the change itself dropped would be dated after the next send
  }
  const size_t refusals = refusals_.exchange(0);
  Reading all;
  netlink::dump(netlink_, RTM_GETQDISC, [&](ByteView message) {
    const auto head = netlink::head_of<tcmsg>(message);
    if (!below_.contains(head.tcm_ifindex)) return;
    const netlink::Message<tcmsg> part(message);
    const std::string kind = netlink::text_in(part[TCA_KIND]);
    const auto counts = netlink::head_of<tc_stats>(part[TCA_STATS]);
    const bool is_root = head.tcm_parent == TC_H_ROOT;
    if (is_root || kind == "clsact") count_drops({head.tcm_ifindex, head.tcm_parent}, counts.drops);
    if (head.tcm_parent == TC_H_INGRESS || kind == "noqueue") return;
    all.exists = true;
    all.keeps_runs_whole &= std::ranges::count(kWholeKinds, kind) > 0;
    all.drops_late |= std::ranges::count(kUnpacedKinds, kind) == 0;
    all.is_below |= std::cmp_not_equal(head.tcm_ifindex, interface_);
    if (!is_root) return;
    all.queued += counts.qlen;
    all.sent += counts.packets;
    all.roots.push_back(head.tcm_ifindex);
  });
  unclaimed_drops_ -= std::min(unclaimed_drops_, refusals);
  was_read_ = true;
  return all;
}

void LinkQueue::forget_layout() {
  const std::scoped_lock lock(mutex_);
  below_.clear();
}

bool LinkQueue::note_changed(unsigned interface, Instant now) {
  const std::scoped_lock lock(mutex_);
  if (interface != 0 && !below_.empty() && !below_.contains(interface)) return false;
  below_.clear();
  std::erase_if(drops_,
                [](const auto& each) { return each.first.second != 0; });  // a new queue counts from 0
  changed_by_ = std::max(changed_by_, now);
  return true;
}

bool LinkQueue::stamps_all(Instant now) const {
  const Instant omitted = omitted_at_;
  return omitted == kLongAgo || (now >= omitted + kOmissionKeptFor && stamped_at_.load() > omitted);
}

bool LinkQueue::weighs_omissions(Instant now) const {
  return now >= omitted_at_.load() + kOmissionProvedEvery;
}

bool LinkQueue::explains_missing_stamp(Instant sent, Instant now) {
  if (!weighs_omissions(now)) return false;
  const std::scoped_lock lock(mutex_);
  if (changed_by_ >= sent) return stamps_all(now);
  if (dropped_by_ < sent || unclaimed_drops_ == 0) read_drivers_drops();
  if (dropped_by_ < sent) omitted_at_ = now;
  if (!stamps_all(now) || unclaimed_drops_ == 0) return false;
  // Such a queue's drops are another program's, and say nothing for a driver that has never stamped.
  if (!has_stamped() && drops_[{interface_, TC_H_ROOT}] > 0 && only_refuses(netlink_, interface_, below_))
    return false;
  --unclaimed_drops_;
  return true;
}

}  // namespace sidelink::node

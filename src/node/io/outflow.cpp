#include "node/io/outflow.h"

#include <algorithm>

#include "node/io/clock.h"
#include "node/io/netlink.h"

namespace sidelink::node {
namespace {

// The kernel charges a socket at least this for a datagram, beyond its bytes.
constexpr size_t kOverheadBytesMin = 576;
// It keeps 208 kB for a neighbour that it waits for, and drops the oldest beyond that without a word.
constexpr size_t kWaitingMax = 48;
constexpr size_t kHopsMax = 100'000;
// An answer can be overtaken by news, so a wait is confirmed this often.
constexpr Duration kAskGap = 20ms;

}  // namespace

Result<Outflow> Outflow::open() {
  Descriptor news = netlink::open();
  const sockaddr_nl name{.nl_family = AF_NETLINK,
                         .nl_groups = RTMGRP_NEIGH | RTMGRP_LINK | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE |
                                      RTMGRP_IPV4_RULE | 1U << (RTNLGRP_IPV6_RULE - 1)};
  if (!news || bind(news.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0)
    return fail("cannot ask the kernel about its neighbours: {}", last_error());
  return Routes::open().map([&](Routes routes) { return Outflow(std::move(routes), std::move(news)); });
}

void Outflow::read_news() {
  for (std::array<uint8_t, 8192> block;;) {
    const ssize_t size = recv(news_.get(), block.data(), block.size(), 0);
    bool stale = size < 0 && errno == ENOBUFS;  // some news was missed
    if (size <= 0 && !stale) return;
    while (stale && !waiting_.empty()) end_wait(waiting_.begin()->first, false);
    for (const auto& [header, body] :
         netlink::split(ByteView(block).first(stale ? 0 : size), &nlmsghdr::nlmsg_len)) {
      if (header.nlmsg_type == RTM_NEWNEIGH || header.nlmsg_type == RTM_DELNEIGH)
        note_neighbour(body, header.nlmsg_type == RTM_DELNEIGH);
      else
        stale |= header.nlmsg_type >= RTM_BASE;
    }
    if (!stale) continue;
    hops_.clear();
    clear_.clear();
  }
}

void Outflow::note_neighbour(ByteView message, bool deleted) {
  const netlink::Message<ndmsg> entry(message);
  if (entry.head.ndm_family == AF_BRIDGE) return;
  const Hop hop = Hop::of(entry.head.ndm_ifindex, entry[NDA_DST]);
  const bool given_up = deleted || entry.head.ndm_state == NUD_FAILED;
  if (given_up) clear_.erase(hop);
  if (given_up || entry.head.ndm_state != NUD_INCOMPLETE)
    end_wait(hop, given_up);
  else if (clear_.erase(hop) > 0)
    waiting_.try_emplace(hop);
}

void Outflow::ask_about_neighbours(Instant now) {
  asked_at_ = now;
  netlink::ask_for_all(news_, RTM_GETNEIGH);
  read_news();
}

void Outflow::end_wait(const Hop& hop, bool dropped) {
  const auto ended = waiting_.extract(hop);
  if (!ended) return;
  for (const Datagram& datagram : ended.mapped()) {
    if (dropped)
      settle(datagram, false);
    else
      queue_bytes_ += queue_.emplace_back(datagram).bytes;
  }
}

Hop Outflow::hop_to(const Address& to, const Address& from, unsigned interface) {
  if (hops_.size() == kHopsMax) hops_.clear();
  const auto [known, is_new] = hops_.try_emplace(to.ip);
  if (is_new) known->second = routes_.hop_to(to, from, interface);
  return known->second;
}

bool Outflow::would_drop(const Hop& hop) const {
  return waiting_.contains(hop) && waiting_.at(hop).size() >= kWaitingMax;
}

size_t Outflow::room(const Hop& hop, Instant now) {
  return links_[hop.interface].room(hop.interface, queue_.size(), now);
}

void Outflow::note_taken(const Datagram& datagram) {
  const Hop& hop = datagram.hop;
  links_[hop.interface].note_taken();
  if (!waiting_.contains(hop) && clear_.insert(hop).second) ask_about_neighbours(datagram.sent);
  if (const auto waiting = waiting_.find(hop); waiting != waiting_.end())
    waiting->second.push_back(datagram);
  else
    queue_bytes_ += queue_.emplace_back(datagram).bytes;
}

// That is only done when its interface has gone.
void Outflow::note_socket_closed() {
  while (!waiting_.empty()) end_wait(waiting_.begin()->first, true);
  for (const Datagram& datagram : std::exchange(queue_, {})) settle(datagram, false);
  queue_bytes_ = 0;
  hops_.clear();
}

void Outflow::review(const Descriptor& socket, size_t held_bytes) {
  // What waits for a neighbour is among those bytes, which then say nothing of the other datagrams.
  if (!waiting_.empty()) held_bytes = 0;
  unsigned carrying = 0;  // the last interface that was found to have a carrier
  for (; queue_bytes_ + queue_.size() * kOverheadBytesMin > held_bytes; queue_.pop_front()) {
    const Datagram& oldest = queue_.front();
    const unsigned link = oldest.hop.interface;
    const bool left = link == 0 || link == carrying || has_carrier(socket, link);
    if (left) carrying = link;
    queue_bytes_ -= oldest.bytes;
    settle(oldest, left);
  }
  if (!waiting_.empty() && system_now() - asked_at_ >= kAskGap) ask_about_neighbours(system_now());
}

void Outflow::settle(const Datagram& datagram, bool left) {
  if (datagram.ticket) fates_.push_back({*datagram.ticket, left});
  if (left) newest_left_ = std::max(newest_left_, datagram.sent);
}

void Outflow::take_fates(std::vector<Fate>& out) {
  out.insert(out.end(), fates_.begin(), fates_.end());
  fates_.clear();
}

bool Outflow::holds_for(const Address& to) const {
  const auto has_one = [&](const auto& held) { return std::ranges::count(held, to, &Datagram::to) > 0; };
  return has_one(queue_) ||
         std::ranges::any_of(waiting_, [&](const auto& each) { return has_one(each.second); });
}

Instant Outflow::oldest_held() const {
  Instant oldest = queue_.empty() ? kNever : queue_.front().sent;
  for (const auto& [hop, waiting] : waiting_) {
    for (const Datagram& datagram : waiting)
      if (datagram.sent >= newest_left_) oldest = std::min(oldest, datagram.sent);
  }
  return oldest;
}

}  // namespace sidelink::node

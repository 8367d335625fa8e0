#include "node/io/outflow.h"

#include <linux/sock_diag.h>

#include <algorithm>
#include <functional>

#include "node/io/clock.h"
#include "node/io/netlink.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"
#include "node/io/transmit_timestamps.h"

namespace sidelink::node {
namespace {

// The kernel charges a socket at least this for a datagram, beyond its bytes.
constexpr size_t kOverheadBytesMin = 576;
// It keeps 208 kB for a neighbour that it waits for, and drops the oldest beyond that without a word. That is
// 90 full datagrams, and the whole process takes about half.
constexpr size_t kWaitingMax = 48;
constexpr size_t kStampsUnreadMax = 48;  // which the smallest usual buffer holds
constexpr size_t kExitsMax = 100'000;
// A route's MTU changes without news. A relay has too many to ask again, and is sent no such changes.
constexpr size_t kExitsAskedAgainMax = 64;
// A busy socket's queue is never empty. No datagram waits this long while later ones pass it.
constexpr Duration kOvertakenMax = 2s;
constexpr Duration kStoodAfter = 1ms;
// An answer can be overtaken by news, so a wait is confirmed this often.
constexpr Duration kAskGap = 20ms;
constexpr std::array<uint16_t, 6> kLinkNews{RTM_NEWLINK,  RTM_DELLINK,   RTM_NEWQDISC,
                                            RTM_DELQDISC, RTM_NEWTCLASS, RTM_DELTCLASS};

}  // namespace

Result<Outflow> Outflow::open() {
  Descriptor news = netlink::listen(netlink::kNewsOfWays | RTMGRP_TC);
  if (!news) return fail("cannot ask the kernel about its neighbours: {}", last_error());
  return Routes::open().map([&](Routes routes) { return Outflow(std::move(routes), std::move(news)); });
}

void Outflow::read_news() {
  const auto note_changed = [&](unsigned interface) {
    for (auto& [index, link] : links_) link.note_changed(interface, system_now());
  };
  bool missed = false;
  for (std::array<uint8_t, 8192> block;;) {
    const ssize_t size = recv(news_.get(), block.data(), block.size(), 0);
    bool stale = size < 0 && errno == ENOBUFS;  // some news was missed
    if (size <= 0 && !stale) break;
    missed |= stale;
    while (stale && !waiting_.empty()) end_wait(waiting_.begin()->first, false);
    if (stale) note_changed(0);
    for (const auto& [header, body] :
         netlink::split(ByteView(block).first(stale ? 0 : size), &nlmsghdr::nlmsg_len)) {
      bridges_.note(header.nlmsg_type, body);
      if (header.nlmsg_type == RTM_NEWNEIGH || header.nlmsg_type == RTM_DELNEIGH)
        note_neighbour(body, header.nlmsg_type == RTM_DELNEIGH);
      else
        stale |= header.nlmsg_type >= RTM_BASE;
      if (header.nlmsg_type == RTM_DELQDISC) note_queue_deleted(body);
      // News of links and of queues have the interface in the same place.
      if (std::ranges::count(kLinkNews, header.nlmsg_type) > 0)
        note_changed(netlink::head_of<ifinfomsg>(body).ifi_index);
    }
    if (!stale) continue;
    exits_.clear();
    mtus_.clear();
    clear_.clear();
  }
  if (missed) bridges_.read(routes_.socket());
}

void Outflow::note_queue_deleted(ByteView message) {
  for (auto& [interface, link] : links_) {
    size_t unsent = link.never_sent_by(message, system_now());
    for (auto each = queue_.rbegin(); each != queue_.rend() && unsent > 0; ++each) {
      if (each->hop.interface != interface) continue;
      each->discarded = true;
      --unsent;
    }
  }
}

void Outflow::note_neighbour(ByteView message, bool deleted) {
  const netlink::Message<ndmsg> entry(message);
  if (entry.head.ndm_family == AF_BRIDGE) return;
  const Hop hop = Hop::of(entry.head.ndm_ifindex, entry[NDA_DST]);
  const bool given_up = deleted || entry.head.ndm_state == NUD_FAILED;
  if (given_up && clear_.erase(hop) > 0) {
    for (Datagram& each : queue_) each.waited |= each.hop == hop;  // it may have been sent since
  }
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
  auto ended = waiting_.extract(hop);
  if (!ended) return;
  for (Datagram& datagram : ended.mapped()) {
    datagram.place.reset();
    datagram.waited = true;
    if (dropped)
      settle(datagram, false);
    else
      enqueue(datagram, system_now());
  }
}

QueueShare& Outflow::find_link(const Hop& hop) {
  const auto known = links_.find(hop.interface);
  link_last_ = &*(
      known != links_.end() ? known : links_.try_emplace(hop.interface, egress_->link(hop.interface)).first);
  return link_last_->second;
}

void Outflow::dequeue(const Datagram& datagram, bool left) {
  link(datagram.hop).note_gone();
  queue_bytes_ -= datagram.bytes;
  settle(datagram, left);
}

void Outflow::enqueue(const Datagram& datagram, Instant now) {
  QueueShare& share = link(datagram.hop);
  share.note_entered();
  Datagram& added = queue_.emplace_back(datagram);
  added.entered = now;
  added.queued = share.exists();
  queue_bytes_ += added.bytes;
}

Exit Outflow::exit_to(const Address& to, const Address& from, unsigned interface, Instant now) {
  if (exits_.size() == kExitsMax || (exits_.size() <= kExitsAskedAgainMax && now > exits_since_ + kAskGap)) {
    exits_.clear();
    exits_since_ = now;
  }
  const auto [known, is_new] = exits_.try_emplace(words_of(to.ip));
  Exit& exit = known->second;
  if (!is_new) return exit;
  exit = routes_.exit_to(to, from, interface);
  if (!mtus_.contains(exit.hop.interface))
    mtus_[exit.hop.interface] = mtu_of(exit.hop.interface, routes_.socket());
  if (exit.mtu == 0) exit.mtu = mtus_[exit.hop.interface];
  return exit;
}

bool Outflow::wants_stamp(const Hop& hop) {
  return link(hop).exists() || (hop.interface > kLoopback && !is_clear(hop));
}

// The sockets whose datagrams wait may not have heard yet that the neighbour has answered.
bool Outflow::would_drop(const Hop& hop) {
  if (is_clear(hop) || egress_->waiting_for(hop) < kWaitingMax) return false;
  if (!waiting_.contains(hop)) {
    clear_.insert(hop);
    ask_about_neighbours(system_now());
    clear_.erase(hop);
  }
  return waiting_.contains(hop);
}

std::unique_lock<std::mutex> Outflow::take_turn(const Hop& hop, Instant now) {
  const QueueShare& share = link(hop);
  if (!share.exists() || share.queue().stamps_all(now)) return {};
  return std::unique_lock(share.queue().turn);
}

size_t Outflow::room(const Hop& hop, Instant now) {
  return std::min(link(hop).room(now), is_clear(hop) ? SIZE_MAX : 1);
}

bool Outflow::waits_for(const Hop& hop, Instant now) {
  if (waiting_.empty() && is_clear(hop)) return false;
  if (clear_.size() >= kExitsMax) clear_.clear();  // with no gateway, each car is a hop
  if (!waiting_.contains(hop) && clear_.insert(hop).second) ask_about_neighbours(now);
  return waiting_.contains(hop);
}

void Outflow::note_taken(const Datagram& datagram, bool by_mark) {
  Hop hop = datagram.hop;
  link(hop).note_taken();
  if (by_mark) {
    const Hop unmarked = Hop::of(hop.interface, ip_of(datagram.to));
    if (waits_for(unmarked, datagram.sent)) hop = unmarked;
  }
  if (waits_for(hop, datagram.sent)) {
    Datagram& waiting = waiting_[hop].emplace_back(datagram);
    waiting.hop = hop;
    waiting.place = egress_->wait_for(hop);
  } else {
    enqueue(datagram, datagram.sent);
  }
  if (datagram.print.empty()) return;
  stamped_[is_ipv4(datagram.to) ? 0 : 1] = true;
  stamps_unread_ += datagram.count;
  if (stamps_unread_ >= kStampsUnreadMax) read_stamps();
}

// That is only done when its interface has gone.
void Outflow::note_socket_closed() {
  while (!waiting_.empty()) end_wait(waiting_.begin()->first, true);
  for (const Datagram& datagram : std::exchange(queue_, {})) dequeue(datagram, false);
  for (Descriptor& outlet : outlets_) outlet = Descriptor();
  exits_.clear();
}

void Outflow::set_outlet(bool ipv4, Descriptor outlet) {
  numbered_[ipv4 ? 0 : 1] = outlet && number_stamps(outlet);
  outlets_[ipv4 ? 0 : 1] = std::move(outlet);
}

bool Outflow::is_numbered(const Descriptor& socket) const {
  return (&socket == &outlet(true) && numbered_[0]) || (&socket == &outlet(false) && numbered_[1]);
}

Fingerprint Outflow::print_of(ByteView datagram, const Descriptor& sent_by) {
  if (!is_numbered(sent_by)) return Fingerprint(datagram);
  number_last_ = number_last_ % UINT32_MAX + 1;
  return Fingerprint(number_last_);
}

void Outflow::read_errors(const Descriptor& socket) {
  is_numbered(socket) ? read_stamp_numbers(socket, stamp_numbers_) : read_stamp_copies(socket, stamp_copies_);
}

void Outflow::read_stamps() {
  stamps_unread_ = 0;
  for (size_t i = 0; i < outlets_.size(); ++i)
    if (stamped_[i] && outlets_[i]) read_errors(outlets_[i]);
}

size_t Outflow::held_bytes(const Descriptor& socket) const {
  size_t bytes = bytes_in_kernel(socket);
  for (size_t i = 0; i < outlets_.size(); ++i)
    bytes += stamped_[i] && outlets_[i] ? bytes_in_kernel(outlets_[i]) : 0;
  return bytes;
}

Outflow::Datagram* Outflow::owner_of(ByteView copy) {
  Datagram* best = nullptr;
  const auto is_sure = [&](Datagram& each) {
    using enum Fingerprint::Match;
    const Fingerprint::Match match = each.stamped ? kNone : each.print.match(copy, each.to);
    if (match == kSure || (match == kBeginning && best == nullptr)) best = &each;
    return match == kSure;
  };
  if (std::ranges::any_of(queue_, is_sure)) return best;
  for (auto& [hop, waiting] : waiting_)
    if (std::ranges::any_of(waiting, is_sure)) break;
  return best;
}

// Stamps mostly come in order, so the search goes on from the `place` of the last.
Outflow::Datagram* Outflow::owner_of(uint32_t number, size_t& place) {
  for (size_t left = queue_.size(); left > 0; --left) {
    Datagram& each = queue_[place];
    place = place + 1 < queue_.size() ? place + 1 : 0;
    if (each.print.number() == number) return &each;
  }
  for (auto& [hop, waiting] : waiting_) {
    for (Datagram& each : waiting)
      if (each.print.number() == number) return &each;
  }
  return nullptr;
}

void Outflow::match_stamps() {
  for (const Bytes& copy : stamp_copies_)
    if (Datagram* owner = owner_of(copy)) owner->stamped = true;
  size_t place = 0;
  for (const uint32_t number : stamp_numbers_)
    if (Datagram* owner = owner_of(number, place)) owner->stamped = true;
  stamp_copies_.clear();
  stamp_numbers_.clear();
}

bool Outflow::carries(unsigned interface) {
  const auto [known, is_new] = carriers_.try_emplace(interface);
  if (is_new) known->second = link({interface}).carrier().is_there(interface, routes_.socket());
  return known->second;
}

bool Outflow::reaches(const Hop& hop) {
  const unsigned port = bridges_.port_to(hop).value_or(hop.interface);
  return carries(hop.interface) && (port == hop.interface || (port != 0 && carries(port)));
}

// None waits for an older one's fate, since the carrier might go meanwhile.
void Outflow::settle_stamped(Instant now) {
  const auto end = std::find_if(queue_.rbegin(), queue_.rend(), std::mem_fn(&Datagram::stamped)).base();
  std::optional<Hop> hop;
  bool reached = false;
  for (Datagram& each : std::ranges::subrange(queue_.begin(), end)) {
    each.overtaken = true;
    if (!each.stamped) continue;
    if (std::exchange(hop, each.hop) != each.hop) {
      link(each.hop).queue().note_stamp(now);
      reached = reaches(each.hop);
    }
    dequeue(each, reached);
  }
  queue_.erase(std::remove_if(queue_.begin(), end, std::mem_fn(&Datagram::stamped)), end);
}

bool Outflow::lacks_stamp(const Datagram& datagram) {
  return !datagram.print.empty() && datagram.sent > overflowed_by_ &&
         (datagram.queued || (datagram.waited && link(datagram.hop).queue().has_stamped()));
}

// The bytes say only that some datagram has gone. A queue may reorder, so where a timestamp is due, the
// oldest is given time to get one. What waits for a neighbour is among those bytes, which then say nothing.
bool Outflow::is_gone(const Datagram& oldest, size_t held_bytes, Instant now) {
  const bool some_gone = queue_bytes_ + queue_.size() * kOverheadBytesMin > held_bytes || !waiting_.empty();
  const bool stamp_due = lacks_stamp(oldest) && link(oldest.hop).queue().stamps_all(now);
  return some_gone && (!stamp_due || held_bytes == 0 || now - oldest.entered > kOvertakenMax);
}

bool Outflow::was_dropped(const Datagram& unstamped, Instant now) {
  LinkQueue& queue = link(unstamped.hop).queue();
  return unstamped.discarded || (unstamped.waited && queue.has_stamped() && queue.stamps_all(now)) ||
         queue.explains_missing_stamp(unstamped.sent, now);
}

void Outflow::settle_unstamped(size_t held_bytes, Instant now) {
  std::optional<unsigned> read;  // the last link whose queue was looked at
  for (; !queue_.empty() && is_gone(queue_.front(), held_bytes, now); queue_.pop_front()) {
    const Datagram& oldest = queue_.front();
    const unsigned interface = oldest.hop.interface;
    LinkQueue& queue = link(oldest.hop).queue();
    if (lacks_stamp(oldest) && (queue.weighs_omissions(now) || now - oldest.sent > kStoodAfter) &&
        std::exchange(read, interface) != interface) {
      queue.read();  // which waits for a change that is under way
      const size_t before = queue_.size();
      read_news();
      if (queue_.size() > before) break;  // the bytes are out of date
    }
    dequeue(oldest, reaches(oldest.hop) && !(lacks_stamp(oldest) && was_dropped(oldest, now)));
  }
}

void Outflow::review(const Descriptor& socket) {
  const size_t held = held_bytes(socket);
  const Instant now = system_now();
  read_stamps();
  if ((stamped_[0] && !outlets_[0]) || (stamped_[1] && !outlets_[1])) {
    read_errors(socket);
    std::array<uint32_t, SK_MEMINFO_VARS> memory{};
    socklen_t size = sizeof memory;
    getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
    if (std::exchange(overflows_, memory[SK_MEMINFO_DROPS]) != memory[SK_MEMINFO_DROPS]) overflowed_by_ = now;
  }
  match_stamps();
  carriers_.clear();
  settle_stamped(now);
  settle_unstamped(held, now);
  if (!waiting_.empty() && system_now() - asked_at_ >= kAskGap) ask_about_neighbours(system_now());
}

void Outflow::settle(const Datagram& datagram, bool left) {
  for (size_t place = 0; datagram.ticket && place < datagram.count; ++place)
    fates_.push_back({*datagram.ticket + place, left, datagram.part});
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
  const auto held = std::ranges::find(queue_, false, &Datagram::overtaken);
  Instant oldest = held == queue_.end() ? kNever : held->sent;
  for (const auto& [hop, waiting] : waiting_) {
    for (const Datagram& datagram : waiting)
      if (datagram.sent >= newest_left_) oldest = std::min(oldest, datagram.sent);
  }
  return oldest;
}

}  // namespace sidelink::node

#include "node/io/outflow.h"

#include <algorithm>

#include "node/io/clock.h"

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

void Outflow::read_news() {
  const Neighbours::News news = neighbours_.take_news();
  if (news.routes_changed) {
    hops_.clear();
    clear_.clear();
  }
  for (const auto& [hop, state] : news.neighbours) {
    if (state != Neighbours::State::kAsked) end_wait(hop, state == Neighbours::State::kGivenUp);
    const bool ours = state != Neighbours::State::kKnown && clear_.erase(hop) > 0;
    if (ours && state == Neighbours::State::kAsked) waiting_.try_emplace(hop);
  }
  while (news.some_missed && !waiting_.empty()) end_wait(waiting_.begin()->first, false);
}

void Outflow::ask_about_neighbours(Instant now) {
  asked_at_ = now;
  neighbours_.ask();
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

bool Outflow::has_room_for(const Address& to) const {
  const auto hop = waiting_.empty() ? hops_.end() : hops_.find(to.ip);
  const auto waiting = hop == hops_.end() ? waiting_.end() : waiting_.find(hop->second);
  return waiting == waiting_.end() || waiting->second.size() < kWaitingMax;
}

void Outflow::note_taken(Datagram datagram, const Address& from) {
  if (hops_.size() == kHopsMax) hops_.clear();
  const auto [known, is_new] = hops_.try_emplace(datagram.to.ip);
  if (is_new) known->second = routes_.hop_to(datagram.to, from, datagram.interface);
  const Hop hop = known->second;
  datagram.interface = hop.interface;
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
    const bool left =
        oldest.interface == 0 || oldest.interface == carrying || has_carrier(socket, oldest.interface);
    if (left) carrying = oldest.interface;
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

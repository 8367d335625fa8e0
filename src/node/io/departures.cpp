#include "node/io/departures.h"

#include <sys/socket.h>
// These need the types of the header above.
#include <linux/errqueue.h>
#include <linux/net_tstamp.h>
#include <linux/sock_diag.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "node/io/clock.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"

namespace sidelink::node {
namespace {

constexpr size_t kStampBatch = 32;
constexpr Duration kReviewGap = 1ms;
// A route may move to an interface whose driver gives no stamps.
constexpr Duration kDriverKnownFor = 10s;
// A busy socket's queue may never be empty. No datagram waits this long while later ones pass it.
constexpr Duration kOvertakenMax = 10s;
// Without stamps, a queue that moves does not say which have left it, so they count as held until it is
// empty. A car that knows of its backlog stops long before it has this many. A busy relay's queue may never
// be empty.
constexpr size_t kUnstampedMax = 256;
// A queue that only delays, as netem does, takes a datagram off the socket's account before its stamp.
constexpr Duration kStampLateMax = 2s;

struct alignas(cmsghdr) StampControl {
  std::array<char, CMSG_SPACE(sizeof(timespec)) + CMSG_SPACE(sizeof(scm_timestamping)) +
                       CMSG_SPACE(sizeof(sock_extended_err) + sizeof(SocketAddress))>
      bytes;
};

std::optional<sock_extended_err> stamp_in(msghdr& header) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&header); item != nullptr; item = CMSG_NXTHDR(&header, item)) {
    if (!(item->cmsg_level == IPPROTO_IP && item->cmsg_type == IP_RECVERR) &&
        !(item->cmsg_level == IPPROTO_IPV6 && item->cmsg_type == IPV6_RECVERR))
      continue;
    sock_extended_err stamp{};
    std::memcpy(&stamp, CMSG_DATA(item), sizeof stamp);
    if (stamp.ee_origin == SO_EE_ORIGIN_TIMESTAMPING) return stamp;
  }
  return {};
}

}  // namespace

bool Departures::begin_numbering(const Descriptor& socket) {
  return set_option(socket, SOL_SOCKET, SO_TIMESTAMPING, int{SOF_TIMESTAMPING_OPT_TSONLY}) &&
         set_option(socket, SOL_SOCKET, SO_TIMESTAMPING,
                    int{SOF_TIMESTAMPING_OPT_TSONLY | SOF_TIMESTAMPING_OPT_ID});
}

bool Departures::driver_stamps(Instant now) const {
  return stamped_at_ != kLongAgo && (one_driver_ || now - stamped_at_ < kDriverKnownFor);
}

uint32_t Departures::stamps_wanted(Instant now) const {
  return SOF_TIMESTAMPING_TX_SOFTWARE | (driver_stamps(now) ? 0 : SOF_TIMESTAMPING_TX_SCHED);
}

void Departures::note_sent(uint64_t ticket, const Address& to, Instant now) {
  open_.emplace(number_next_++, Open{ticket, to, now, false, driver_stamps(now)});
}

void Departures::note_socket_closed() {
  while (!open_.empty()) close(open_.begin(), false);
  stamped_at_ = kLongAgo;
  number_next_ = queue_bytes_ = drops_ = 0;
}

Departures::OpenSet::iterator Departures::close(OpenSet::iterator open, bool left) {
  fates_.push_back({open->second.ticket, left});
  if (left) {
    left_ += open->second.claims ? 0 : 1;
    newest_left_ = std::max(newest_left_, open->second.sent);
  }
  return open_.erase(open);
}

bool Departures::is_held(const Open& open) const {
  return open.missed == kNever && open.sent >= newest_left_;
}

// The numbers begin again after a send that fails, so datagrams may share one, and some may have been
// dropped. Those that could still be in the queue have left only once there is a stamp for each of them.
void Departures::note_left(uint32_t number) {
  std::vector<OpenSet::iterator> all, held;
  for (auto [each, end] = open_.equal_range(number); each != end; ++each) {
    all.push_back(each);
    if (is_held(each->second)) held.push_back(each);
  }
  const auto claims = [](OpenSet::iterator each) { return each->second.claims; };
  const std::vector<OpenSet::iterator>& rivals = std::ranges::all_of(held, claims) ? all : held;
  const auto oldest = std::ranges::find_if_not(rivals, claims);
  if (oldest == rivals.end()) return;
  (*oldest)->second.claims = true;
  ++left_;
  stamped_at_ = std::max(stamped_at_, (*oldest)->second.sent);
  newest_left_ = std::max(newest_left_, (*oldest)->second.sent);
  if (!std::ranges::all_of(rivals, claims)) return;
  for (const auto each : std::ranges::all_of(all, claims) ? all : rivals) close(each, true);
}

void Departures::read_stamps(const Descriptor& socket) {
  std::array<mmsghdr, kStampBatch> messages;
  std::array<StampControl, kStampBatch> controls;
  for (int count = kStampBatch; count == kStampBatch;) {
    for (size_t i = 0; i < kStampBatch; ++i)
      messages[i].msg_hdr = {.msg_control = &controls[i], .msg_controllen = sizeof controls[i]};
    count = recvmmsg(socket.get(), messages.data(), kStampBatch, MSG_ERRQUEUE | MSG_DONTWAIT, nullptr);
    for (int i = 0; i < count; ++i) {
      const std::optional<sock_extended_err> stamp = stamp_in(messages[i].msg_hdr);
      if (!stamp) continue;
      auto [open, end] = open_.equal_range(stamp->ee_data);
      if (open == end) continue;
      if (stamp->ee_info == SCM_TSTAMP_SND) {
        note_left(stamp->ee_data);
      } else {
        open = std::find_if(open, end, [](const auto& each) { return !each.second.queued; });
        if (open != end) open->second.queued = true;
      }
    }
  }
}

void Departures::review(const Descriptor& socket, const std::function<bool()>& has_carrier) {
  if (open_.empty()) return;
  read_stamps(socket);
  const Instant now = system_now();
  if (open_.empty() || (open_.size() > kStampBatch && now - reviewed_at_ < kReviewGap)) return;

  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  if (getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size) != 0) return;
  read_stamps(socket);  // of what left the queue just before it was measured
  const bool deaf = std::exchange(drops_, memory[SK_MEMINFO_DROPS]) != memory[SK_MEMINFO_DROPS] ||
                    memory[SK_MEMINFO_RMEM_ALLOC] > memory[SK_MEMINFO_RCVBUF] / 8 * 7;
  const bool empty = memory[SK_MEMINFO_WMEM_ALLOC] == 0;
  const bool moved =
      memory[SK_MEMINFO_WMEM_ALLOC] < std::exchange(queue_bytes_, memory[SK_MEMINFO_WMEM_ALLOC]);
  const Instant reviewed_before = std::exchange(reviewed_at_, now);
  const bool carried = (empty || moved) && has_carrier();
  const bool crowded = open_.size() > kUnstampedMax;
  for (auto each = open_.begin(); each != open_.end();) {
    Open& open = each->second;
    if (empty) open.missed = std::min(open.missed, now);
    const bool unstamped = open.queued && !open.driver_stamps && !driver_stamps(now);
    if (deaf && open.missed >= now)
      each = close(each, true);
    else if (unstamped && (empty || (crowded && moved && open.sent < reviewed_before)))
      each = close(each, carried);
    else if (open.missed < now - kStampLateMax || newest_left_ - open.sent > kOvertakenMax)
      each = close(each, unstamped);
    else
      ++each;
  }
}

void Departures::take_fates(std::vector<Fate>& out) {
  out.insert(out.end(), fates_.begin(), fates_.end());
  fates_.clear();
}

bool Departures::holds_any() const {
  return std::ranges::any_of(open_, [](const auto& each) { return each.second.missed == kNever; });
}

Instant Departures::oldest_held() const {
  Instant oldest = kNever;
  for (const auto& [number, open] : open_) {
    if (is_held(open) && !open.claims) oldest = std::min(oldest, open.sent);
  }
  return oldest;
}

bool Departures::holds_for(const Address& to) const {
  return std::ranges::any_of(
      open_, [&](const auto& each) { return each.second.to == to && each.second.missed == kNever; });
}

}  // namespace sidelink::node

// The kernel sends from the ring only during sendto(), frame by frame, and stops at one that the driver drops
// or has no room for. Only that call tells of a drop: the ring of completions gives dropped frames back too.
#include "node/xdp/outlet.h"

#include "base/random.h"
#include "node/io/clock.h"
#include "node/io/socket_options.h"

namespace sidelink::node::xdp {
namespace {

constexpr uint32_t kRingPlaces = 32;
constexpr size_t kBorrowedAtOnce = 64;
constexpr size_t kPayloadAt = 64;  // in its frame
static_assert(kPayloadAt >= kHeadersBytesMax);
// What waits in the ring is as in a link's queue. A driver that takes nothing for this long has stopped.
constexpr Duration kRingWaitMax = 20ms;
constexpr Duration kReopenGap = 100ms;
constexpr Duration kNewsGap = 100ms;  // while nothing is sent
constexpr int kSendBudgetOption = 9;  // XDP_MAX_TX_SKB_BUDGET, which came with Linux 6.17

}  // namespace

Result<Outlet> Outlet::open(Setup setup, UdpSocket& socket) {
  SIDELINK_ASSERT(socket.outflow() && setup.batch_max <= kRingPlaces);
  Result<NextHops> hops = NextHops::open(setup.interface);
  if (!hops) return fail(hops.error());
  Outlet outlet(std::move(setup), socket, std::move(*hops));
  outlet.number_ = static_cast<uint16_t>(SystemEntropy().next());
  return outlet.open_ring().map([&] { return std::move(outlet); });
}

Result<> Outlet::open_ring() {
  return setup_.queue->open_to_send(kRingPlaces).map([&](Socket opened) {
    if (!set_option(opened.descriptor, SOL_XDP, kSendBudgetOption, kRingPlaces)) setup_.batch_max = 1;
    ring_ = std::move(opened);
    settled_until_ = 0;
  });
}

void Outlet::send(const Address& to, ByteView bytes, Instant send_by, std::optional<uint64_t> ticket) {
  Queued queued{places_++, local_, to, send_by, ticket, 0, bytes.size()};
  if (const ReplyAddresses* addresses = socket_->reply_addresses())
    queued.from.ip = addresses->find(to).value_or(local_).ip;
  if (spare_.empty()) setup_.queue->borrow(kBorrowedAtOnce, spare_);
  if (spare_.empty() || !is_destination(queued.from) || is_ipv4(queued.from) != is_ipv4(to) ||
      kPayloadAt + bytes.size() > Queue::kFrameBytes)
    return pass_to_socket(queued, bytes);
  hops_.expect(queued.from, to);
  queued.frame = spare_.back();
  spare_.pop_back();
  std::copy_n(bytes.data(), bytes.size(), setup_.queue->at(queued.frame + kPayloadAt));
  queued_.push_back(queued);
}

void Outlet::pass_to_socket(const Queued& queued, ByteView bytes) {
  by_socket_.push_back(queued.place);
  if (queued.ticket)
    socket_->send_billed(queued.to, bytes, queued.send_by, *queued.ticket);
  else
    socket_->send(queued.to, bytes, queued.send_by);
}

void Outlet::read_news(Instant now) {
  news_read_at_ = now;
  if (hops_.read_news() && setup_.on_addresses_changed) setup_.on_addresses_changed();
}

void Outlet::flush() {
  unsent_.clear();
  read_news(system_now());
  resume(news_read_at_);
  for (size_t next = 0; next < queued_.size();) {
    const Instant now = system_now();
    const bool has_room = can_put(now);
    for (const size_t end = std::min(next + setup_.batch_max, queued_.size()); next < end; ++next)
      put(queued_[next], has_room, now);
    if (has_room) kick();
  }
  if (!by_socket_.empty()) {
    socket_->flush();
    for (const size_t place : socket_->unsent()) unsent_.push_back(by_socket_[place]);
    std::ranges::sort(unsent_);
  }
  queued_.clear();
  by_socket_.clear();
  places_ = 0;
}

// While the driver has no room, the socket's queue takes the rest.
bool Outlet::can_put(Instant now) {
  if (!ring_ && now >= reopen_at_ && !open_ring()) reopen_at_ = now + kReopenGap;
  return ring_ && in_ring_.empty();
}

void Outlet::put(const Queued& queued, bool has_room, Instant now) {
  const std::span payload(setup_.queue->at(queued.frame + kPayloadAt), queued.size);
  const bool in_time = queued.send_by >= now;
  const EthernetAddresses* ethernet =
      in_time && has_room ? hops_.find(queued.from, queued.to, queued.size, now) : nullptr;
  if (ethernet == nullptr) {
    pass_to_socket(queued, payload);  // which also counts a late one
    return spare_.push_back(queued.frame);
  }
  const size_t headers = write_headers(payload, queued.from, queued.to, *ethernet, number_++);
  ring_->ring[settled_until_ + in_ring_.size()] = {queued.frame + kPayloadAt - headers,
                                                   static_cast<uint32_t>(headers + queued.size)};
  in_ring_.push_back(queued);
  put_at_ = now;
}

// The kernel may not have moved its end of the ring past a dropped frame, if that was the call's first.
void Outlet::kick() {
  if (in_ring_.empty()) return;
  setup_.queue->note_written();
  ring_->ring.produce_until(settled_until_ + in_ring_.size());
  while (!in_ring_.empty()) {
    const bool dropped =
        sendto(ring_->descriptor.get(), nullptr, 0, MSG_DONTWAIT, nullptr, 0) < 0 && errno == EBUSY;
    const auto taken =
        std::max(static_cast<int32_t>(ring_->ring.consumed() - settled_until_), dropped ? 1 : 0);
    if (taken == 0) break;
    for (int32_t left = taken; left > 0; --left) settle(left > 1 || !dropped);
  }
}

void Outlet::resume(Instant now) {
  if (!in_ring_.empty()) now > put_at_ + kRingWaitMax ? close() : kick();
}

void Outlet::settle(bool left) {
  const Queued& first = in_ring_.front();
  if (first.ticket) fates_.push_back({*first.ticket, left});
  ++(left ? counters_.datagrams_out : counters_.send_errors);
  counters_.bytes_out += left ? first.size : 0;
  in_ring_.pop_front();
  ++settled_until_;
}

void Outlet::take_fates(std::vector<Fate>& out) {
  const Instant now = system_now();
  if (now >= news_read_at_ + kNewsGap) read_news(now);
  resume(now);
  out.insert(out.end(), fates_.begin(), fates_.end());
  fates_.clear();
  socket_->take_fates(out);
}

// Only this takes frames back from a ring.
void Outlet::close() {
  ring_.reset();
  for (; !in_ring_.empty(); settle(false)) spare_.push_back(in_ring_.front().frame);
  reopen_at_ = system_now() + kReopenGap;
}

}  // namespace sidelink::node::xdp

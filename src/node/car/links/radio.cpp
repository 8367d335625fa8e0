#include "node/car/links/radio.h"

#include <spdlog/spdlog.h>

#include "base/frame.h"
#include "node/car/links/radio_addresses.h"
#include "node/io/cellular_fence.h"
#include "node/io/clock.h"
#include "node/io/routes.h"
#include "wire/direct.h"
#include "wire/packet.h"

namespace sidelink::node {
namespace {

// As the kernel counts them, which is up to twice the payload: some 5 ms of a 24 Mbps radio.
constexpr size_t kKernelBytesMax = 24 << 10;
constexpr Duration kBusyPoll = 1ms;
constexpr Duration kIdlePoll = 100ms;

constexpr Duration kRateJudgedOver = 1s;
constexpr Duration kBusyMin = kRateJudgedOver / 20;  // a shorter time says little about the rate
constexpr double kRateMargin = 1.2;                  // for headers, feedback and uneven frames

}  // namespace

size_t video_bytes_in(ByteView datagram) {
  constexpr size_t kWrapBytes = wire::kPacketHeaderBytes + wire::kTagBytes;
  const std::optional<wire::DirectDatagram> parsed = wire::parse_direct(datagram);
  return parsed && parsed->kind == wire::Kind::kVideo ? std::max(parsed->body.size(), kWrapBytes) - kWrapBytes
                                                      : 0;
}

Result<std::unique_ptr<Radio>> Radio::open(EventLoop& loop, const UdpOptions& options,
                                           const std::vector<Address>& destinations, double stream_mbps) {
  std::vector<Lane> lanes(std::max<size_t>(destinations.size(), 1));
  UdpOptions own = options;
  own.counted = true;
  // Nothing is ever sent to the source of a multicast, and IPv6 lets any program make one up.
  own.any_source = options.group && !is_ipv4(*options.group);
  // Before the socket joins its group, which the kernel announces.
  const Result<> hardware = own.any_source ? change_hardware_address(options.interface) : Result<>();
  if (!own.any_source)
    spdlog::info(
        "the radio keeps its addresses, since [direct] has no IPv6 group; a listener can follow them");
  else if (!hardware)
    spdlog::info("{}; a listener can follow it until the system changes it", hardware.error().message);
  own.one_peer =
      options.interface.empty() && !options.group && !std::ranges::all_of(destinations, is_loopback);
  Result<std::unique_ptr<UdpSocket>> listener;
  if (own.one_peer && lanes.size() > 1) {
    listener = UdpSocket::open(options);
    if (!listener) return fail(listener.error());
    own.bind.port = 0;
  }
  for (size_t place = 0; place < lanes.size(); ++place) {
    Result<std::unique_ptr<UdpSocket>> socket = UdpSocket::open(own);
    if (!socket) return fail(socket.error());
    if (own.any_source) (*socket)->set_source(draw_link_local_address());
    lanes[place].socket = std::move(*socket);
    if (place < destinations.size()) lanes[place].to = destinations[place];
    own.bind.port = 0;  // only the first listens
  }
  std::unique_ptr<Radio> radio(
      new Radio(loop, options.interface, std::move(*listener), std::move(lanes), stream_mbps));
  radio->chooses_source_ = own.any_source;
  radio->keeps_an_address_ = !own.any_source || !hardware;
  return radio;
}

void Radio::change_addresses() {
  if (!chooses_source_) return;
  keeps_an_address_ = !change_hardware_address(interface_);
  listener().set_source(draw_link_local_address());
}

std::unique_ptr<Radio> Radio::over(EventLoop& loop, std::unique_ptr<UdpSocket> counted, const Address& to,
                                   double stream_mbps) {
  std::string interface = counted->interface();
  std::vector<Lane> lanes(1);
  lanes.front().to = to;
  lanes.front().socket = std::move(counted);
  return std::unique_ptr<Radio>(new Radio(loop, std::move(interface), {}, std::move(lanes), stream_mbps));
}

Radio::Radio(EventLoop& loop, std::string interface, std::unique_ptr<UdpSocket> listener,
             std::vector<Lane> lanes, double stream_mbps)
    : interface_(std::move(interface)),
      listener_(std::move(listener)),
      lanes_(std::move(lanes)),
      stream_mbps_(stream_mbps),
      judged_at_(system_now()),
      task_(loop, [this] { return pump(); }) {
  find_itself();
}

void Radio::send(const Address& to, ByteView bytes, Instant send_by) {
  const auto lane = std::ranges::find(lanes_, to, &Lane::to);
  SIDELINK_ASSERT(lane != lanes_.end());
  if (wire::is_request(bytes)) {
    lane->socket->send_urgent(to, bytes);
    return lane->socket->flush();
  }
  air_.add_copy(lane->number_next, video_bytes_in(bytes));
  lane->waiting.push_back({Bytes(bytes.begin(), bytes.end()),
                           std::min(send_by, system_now() + kFrameDeadline), lane->number_next++});
  lane->waiting_bytes += bytes.size();
}

void Radio::flush() {
  const uint64_t next = std::ranges::max_element(lanes_, {}, &Lane::number_next)->number_next;
  for (Lane& lane : lanes_) lane.number_next = next;
  task_.wake(pump());
}

void Radio::settle(const Lane& lane, uint64_t number, bool left) {
  air_.settle_copy(number, left && (!lane.itself || speaks_for_radio(lane)));
}

Instant Radio::pump() {
  const Instant now = system_now();
  for (Lane& lane : lanes_) pump(lane, now);
  if (now - judged_at_ >= kRateJudgedOver) {
    judged_at_ = now;
    find_itself();
    judge_link();
    judge_rate();
  }
  const bool busy = std::ranges::any_of(lanes_, [](const Lane& lane) { return lane.busy_at != kNever; });
  return now + (busy ? kBusyPoll : kIdlePoll);
}

void Radio::pump(Lane& lane, Instant now) {
  lane.socket->is_up();  // asking binds the socket again if the interface has been reset
  size_t in_kernel = lane.socket->queued_bytes();
  if (in_kernel > 0 && lane.busy_at != kNever) lane.busy_for += now - lane.busy_at;
  for (; !lane.waiting.empty(); lane.waiting.pop_front()) {
    const Waiting& next = lane.waiting.front();
    if (next.send_by < now) {
      ++expired_;
      settle(lane, next.number, false);
    } else if (in_kernel < kKernelBytesMax && hand_over(lane, next)) {
      in_kernel += next.bytes.size();
      if (in_kernel >= kKernelBytesMax || lane.waiting.size() == 1) in_kernel = lane.socket->queued_bytes();
    } else {
      break;
    }
    lane.waiting_bytes -= next.bytes.size();
  }
  lane.busy_at = in_kernel > 0 ? now : kNever;
  lane.socket->take_fates(fates_);
  for (const Fate& fate : fates_) settle(lane, fate.ticket, fate.left);
  fates_.clear();
}

// Gives false if the datagram should wait, because our own fill the kernel's queue. Each goes by itself, so
// that none overtakes one that waits.
bool Radio::hand_over(Lane& lane, const Waiting& datagram) {
  UdpSocket& socket = *lane.socket;
  socket.send_billed(lane.to, datagram.bytes, kNever, datagram.number);
  socket.flush();
  if (socket.queue_was_full() && socket.queued_bytes() > 0) {
    ++put_off_;
    return false;
  }
  const bool refused = !socket.unsent().empty();
  lane.dead = !socket.is_up() || (refused && !socket.queue_was_full());
  if (refused) settle(lane, datagram.number, false);
  lane.sent_bytes += datagram.bytes.size();
  return true;
}

// A convoy may share one list of peers. The radio's address can come and go, so this is asked again and
// again.
void Radio::find_itself() {
  if (lanes_.size() < 2) return;
  const Address own = listener().local_address();
  Result<Routes> routes = Routes::open();
  for (Lane& lane : lanes_) {
    if (lane.to.port != own.port || is_destination(own)) {
      lane.itself = lane.to == own;
    } else if (routes) {
      const std::optional<Routes::Way> way = routes->way_to(lane.to);
      lane.itself = way && way->local;
    }
  }
}

// A lane whose datagrams never meet the radio is always empty, which says nothing while there is another.
bool Radio::speaks_for_radio(const Lane& lane) const {
  const auto remoteness = [](const Lane& each) { return std::pair(each.itself, each.dead); };
  return remoteness(lane) == remoteness(*std::ranges::min_element(lanes_, {}, remoteness));
}

// A car that only listens sends nothing that could fail.
Result<> Radio::reach_a_peer() const {
  Result<> outcome;
  if (!interface_.empty()) return outcome;
  for (const Lane& lane : lanes_) {
    if (!is_destination(lane.to) || lane.itself) continue;
    outcome = way_off_cellular(lane.to, lane.socket->local_address()).map([](unsigned) {});
    if (outcome) break;
  }
  return outcome;
}

// Why nothing has left since the last call, if something was to.
std::optional<std::string> Radio::take_refusal() {
  std::optional<std::string> refusal;
  bool sent = false;
  for (Lane& lane : lanes_) {
    const PortCounters now = lane.socket->counters();
    const PortCounters before = std::exchange(lane.judged, now);
    if (lane.itself) continue;
    sent |= now.datagrams_out > before.datagrams_out;
    if (now.send_errors > before.send_errors) refusal = lane.socket->send_error();
  }
  return sent ? std::nullopt : refusal;
}

void Radio::judge_link() {
  // A driver that restarts may forget the group, and the socket still says that it is a member.
  if (listener().counters().datagrams_in == lanes_.front().judged.datagrams_in) listener().join_again();
  const std::optional<std::string> refusal = take_refusal();
  std::string cause;
  if (!has_carrier(interface_, listener().socket()))
    cause = "is missing or has no carrier";
  else if (!listener().bind_error().empty())
    cause = "cannot be used: " + listener().bind_error();
  else if (const Result<> reached = reach_a_peer(); !reached)
    cause = "reaches no peer: " + reached.error().message;
  else if (refusal)
    cause = "cannot send: " + *refusal;
  if (!cause.empty()) {
    cause =
        fmt::format("the direct link is down: {} {}", interface_.empty() ? "the radio" : interface_, cause);
  }
  if (std::exchange(down_, cause) == cause) return;
  cause.empty() ? spdlog::info("the radio is back") : spdlog::warn("{}", cause);
}

// A peer that is absent holds up only its own lane, so the best lane speaks for the radio.
void Radio::judge_rate() {
  double best_mbps = 0;
  for (Lane& lane : lanes_) {
    const Duration busy = std::exchange(lane.busy_for, 0us);
    const double bits = 8.0 * static_cast<double>(std::exchange(lane.sent_bytes, 0));
    if (speaks_for_radio(lane))
      best_mbps = std::max(best_mbps, busy < kBusyMin ? INFINITY : bits / 1e6 / to_seconds(busy));
  }
  const bool was_slow = !slow_.empty();
  slow_.clear();
  if (best_mbps < kRateMargin * stream_mbps_) {
    slow_ = fmt::format(
        "the radio is too slow: it carries {:.1f} Mbps, and the stream needs {:.1f}. The channel is crowded, "
        "or "
        "multicast goes at the lowest rate",
        best_mbps, kRateMargin * stream_mbps_);
    if (!was_slow) spdlog::warn("{}", slow_);
  } else if (was_slow) {
    spdlog::info("the radio keeps up again");
  }
}

size_t Radio::queued_bytes() const {
  size_t least = SIZE_MAX;
  for (const Lane& lane : lanes_)
    if (speaks_for_radio(lane)) least = std::min(least, lane.waiting_bytes + lane.socket->queued_bytes());
  return least;
}

Port::Unaired Radio::take_unaired() {
  const auto works = [&](const Lane& lane) { return speaks_for_radio(lane) && !lane.dead; };
  return {air_.take_dropped_bytes(), std::ranges::none_of(lanes_, works), air_.waiting_bytes()};
}

PortCounters Radio::counters() const {
  PortCounters all{.expired = expired_};
  for (const Lane& lane : lanes_) all += lane.socket->counters();
  if (listener_) all += listener_->counters();
  all.send_errors -= put_off_;
  return all;
}

}  // namespace sidelink::node

// How a UdpSocket sends: from a queue of its own, in batches, and only while each datagram is in time.
#include <linux/net_tstamp.h>
#include <net/if.h>
#include <netinet/udp.h>

#include <mutex>

#include "node/io/cellular_fence.h"
#include "node/io/clock.h"
#include "node/io/routes.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"
#include "node/io/transmit_timestamps.h"
#include "node/io/udp_calls.h"
#include "node/io/udp_socket.h"

namespace sidelink::node {
namespace {

using udp::add_item;
using udp::Control;
using udp::kTriesMax;

// A batch is sent on one reading of the clock, so it must take little time to send.
constexpr size_t kSendBatch = 16;
constexpr size_t kSegmentsMax = 48;
constexpr size_t kSegmentedBytesMax = 60'000;
constexpr Duration kStall = 1ms;
constexpr Duration kWayKeptFor = 100ms;
constexpr size_t kWaysMax = 64;
constexpr size_t kKeptMax = 1000;
constexpr Duration kKeptFor = 250ms;
// Class selector 6, which old and new kernels alike give to a Wi-Fi radio as voice traffic.
constexpr int kVoiceClass = 0xc0;

// Either of `source` and `interface` may be zero, for any.
void add_origin(msghdr& header, Control& control, const Address& source, unsigned interface, int family) {
  SocketAddress name{};
  to_socket_address(source, family, name);
  if (family == AF_INET)
    add_item(header, control, IPPROTO_IP, IP_PKTINFO,
             in_pktinfo{.ipi_ifindex = static_cast<int>(interface), .ipi_spec_dst = name.v4.sin_addr});
  else
    add_item(header, control, IPPROTO_IPV6, IPV6_PKTINFO, in6_pktinfo{name.v6.sin6_addr, interface});
}

Address any_like(const Address& address) {
  return is_ipv4(address) ? from_socket_address({.v4 = {.sin_family = AF_INET}}) : Address{};
}

bool means_no_network(int error) {
  return error == ENETUNREACH || error == ENETDOWN || error == ENODEV || error == ENXIO ||
         error == EADDRNOTAVAIL || error == EHOSTUNREACH;
}

}  // namespace

// One system call's worth.
struct UdpSocket::Messages {
  std::array<mmsghdr, kSendBatch> messages;
  std::array<iovec, kSendBatch> vectors;
  std::array<SocketAddress, kSendBatch> names;
  std::array<Control, kSendBatch> controls;
  std::array<Fingerprint, kSendBatch> prints;  // of those that are to be stamped
  std::array<size_t, kSendBatch + 1> starts;   // in the queue
};

void UdpSocket::send(const Address& to, ByteView bytes, Instant send_by) {
  queued_.push_back(
      {to, send_by, static_cast<uint32_t>(queued_bytes_.size()), static_cast<uint32_t>(bytes.size())});
  queued_bytes_.insert(queued_bytes_.end(), bytes.begin(), bytes.end());
}

void UdpSocket::send_urgent(const Address& to, ByteView bytes) {
  send(to, bytes);
  queued_.back().voice = options_.voice_priority;
}

bool UdpSocket::send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) {
  send(to, bytes, send_by);
  if (!outflow_) return false;
  queued_.back().ticket = ticket;
  outflow_->expect(to);
  return true;
}

void UdpSocket::take_fates(std::vector<Fate>& out) {
  if (!outflow_) return;
  if (outflow_->holds_any()) outflow_->review(socket_);
  if (kept_ > 0 && kept_ == queued_.size()) send_queued();
  outflow_->take_fates(out);
}

void UdpSocket::flush() {
  unsent_.clear();
  queue_was_full_ = false;
  send_queued();
}

void UdpSocket::send_queued() {
  if (outflow_) outflow_->read_news();
  if (ways_.size() > kWaysMax) ways_.clear();
  flushed_at_ = system_now();
  size_t kept = 0;
  uint32_t kept_bytes = 0;
  for (size_t next = 0; next < queued_.size();) {
    std::unique_lock<std::mutex> turn;
    if (outflow_) turn = outflow_->take_turn(route(queued_[next]), flushed_at_);
    const bool has_room = room_for(queued_[next]) > 0;
    const Instant now = system_now();
    if (!has_room && kept == kKeptMax) queued_[next].send_by = kLongAgo;
    if (!may_go(queued_[next], now)) {
      give_up(next++);
    } else if (has_room) {
      next = send_some(next, now);
    } else {
      Queued& each = queued_[kept++] = queued_[next++];
      if (each.offset != kept_bytes)
        std::copy_n(queued_bytes_.begin() + each.offset, each.size, queued_bytes_.begin() + kept_bytes);
      each.offset = std::exchange(kept_bytes, kept_bytes + each.size);
      each.send_by = std::min(each.send_by, now + kKeptFor);
    }
  }
  queued_.resize(kept_ = kept);
  queued_bytes_.resize(kept_bytes);
}

const Hop& UdpSocket::route(Queued& queued) {
  const Address from = reply_addresses_ ? reply_addresses_->find(queued.to).value_or(local_) : local_;
  queued.exit = outflow_->exit_to(queued.to, {from.ip, local_.port}, interface_index_, flushed_at_);
  return queued.exit.hop;
}

size_t UdpSocket::room_for(Queued& queued) {
  return outflow_ ? outflow_->room(route(queued), flushed_at_) : SIZE_MAX;
}

void UdpSocket::give_up(size_t place) {
  if (place >= kept_)
    unsent_.push_back(place - kept_);
  else
    outflow_->settle({queued_[place].ticket}, false);
}

// How many queued datagrams can go as one: same address and size, but for a shorter last one.
// Billed ones do so only where no part of a run can be dropped by itself.
size_t UdpSocket::run_length(size_t first, Instant now) {
  const Queued& head = queued_[first];
  size_t length = 1;
  while (segment_ && !head.is_cut_up() && first + length < queued_.size() && length < kSegmentsMax &&
         (length + 1) * head.size <= kSegmentedBytesMax) {
    const Queued& next = queued_[first + length];
    if (next.to != head.to || next.voice != head.voice || next.send_by < now || next.size > head.size ||
        next.size == 0 || next.ticket != (head.ticket ? std::optional(*head.ticket + length) : std::nullopt))
      break;
    if (head.ticket && length == 1 && !(options_.serves && outflow_->takes_runs(head.exit.hop))) break;
    ++length;
    if (next.size < head.size) break;
  }
  return length;
}

const Result<unsigned>& UdpSocket::way_to(const Address& to, Instant now) {
  static const Result<unsigned> kAny = 0;
  if (options_.billed || (!interface().empty() && !options_.one_peer) || is_loopback(to)) return kAny;
  Way& way = ways_[to.ip];
  if (now - way.found < kWayKeptFor) return way.interface;
  way.found = now;
  return way.interface =
             way_off_cellular(to, local_).and_then([&](unsigned link) { return hold_to(link, to, way); });
}

Result<unsigned> UdpSocket::hold_to(unsigned link, const Address& to, Way& way) {
  if (way.interface.value_or(0) != link) way.outlet = Descriptor();
  if (link == 0 || way.outlet) return link;
  std::array<char, IF_NAMESIZE> name{};
  if (if_indextoname(link, name.data()) == nullptr) {
    if (link == interface_index_) return link;
    return fail("cannot name the link to {}: {}", ip_to_string(to), last_error());
  }
  if (!options_.one_peer) {
    UdpOptions bound = options_;
    bound.interface = name.data();
    way.outlet = open_outlet(socket_, local_.port, is_ipv4(to) ? AF_INET : AF_INET6, bound);
    if (!way.outlet) return fail("cannot open a socket on \"{}\"", bound.interface);
    return link;
  }
  options_.interface = name.data();
  options_.bind.port = local_.port;
  if (interface_index_ == 0 && bind_to_interface(socket_, interface())) {
    interface_index_ = link;
    open_outlets();
  }
  if (!attach()) return fail("cannot use \"{}\": {}", interface(), bind_error_);
  return link;
}

// One that may not go is counted.
bool UdpSocket::may_go(const Queued& queued, Instant now) {
  if (queued.send_by < now) {
    ++counters_.expired;
    return false;
  }
  const Result<unsigned>& way = way_to(queued.to, now);
  if (way && (!outflow_ || !outflow_->would_drop(queued.exit.hop))) return true;
  ++counters_.send_errors;
  send_error_ = way ? "the next hop does not answer" : way.error().message;
  return false;
}

// Peers answer to a server's listed address, so its socket for the other family only ever sends.
const Descriptor& UdpSocket::socket_for(const Queued& queued) {
  const Address& to = queued.to;
  if (const auto way = ways_.find(to.ip); way != ways_.end() && way->second.outlet) return way->second.outlet;
  const bool both = family_ == AF_INET6 && local_.ip == Address{}.ip;
  if (both || is_ipv4(to) == is_ipv4(local_)) {
    const bool stamped = outflow_ && outflow_->outlet(is_ipv4(to)) && outflow_->wants_stamp(queued.exit.hop);
    return stamped ? outflow_->outlet(is_ipv4(to)) : socket_;
  }
  if (!options_.serves) return socket_;
  if (!other_family_) {
    other_family_ = open_socket(is_ipv4(to) ? AF_INET : AF_INET6);
    if (!bind_to_interface(other_family_, interface())) other_family_ = Descriptor();
  }
  return other_family_;
}

void UdpSocket::compose(Messages& batch, size_t place, Instant now) {
  const size_t length = run_length(batch.starts[place], now);
  batch.starts[place + 1] = batch.starts[place] + length;
  const Queued& head = queued_[batch.starts[place]];
  const Queued& tail = queued_[batch.starts[place + 1] - 1];
  const int own_family = is_ipv4(head.to) ? AF_INET : AF_INET6;
  const Descriptor* const socket = &socket_for(head);
  const int family = socket == &socket_ ? family_ : own_family;
  batch.vectors[place] = {queued_bytes_.data() + head.offset, tail.offset + tail.size - head.offset};
  msghdr& header = batch.messages[place].msg_hdr;
  header = {&batch.names[place], to_socket_address(head.to, family, batch.names[place]),
            &batch.vectors[place], 1};
  Control& control = batch.controls[place];
  if (length > 1) add_item(header, control, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(head.size));
  if (head.ticket && socket != &other_family_ && outflow_->wants_stamp(head.exit.hop)) {
    const Fingerprint& print = batch.prints[place] =
        outflow_->print_of(ByteView(queued_bytes_).subspan(head.offset, head.size), *socket);
    add_item(header, control, SOL_SOCKET, SO_TIMESTAMPING, int{SOF_TIMESTAMPING_TX_SOFTWARE});
    if (print.number() != 0) add_item(header, control, SOL_SOCKET, kStampNumberItem, print.number());
  }
  if (head.voice && is_ipv4(head.to)) add_item(header, control, IPPROTO_IP, IP_TOS, kVoiceClass);
  if (head.voice && !is_ipv4(head.to)) add_item(header, control, IPPROTO_IPV6, IPV6_TCLASS, kVoiceClass);
  std::optional<Address> source = reply_addresses_ ? reply_addresses_->find(head.to) : source_;
  if (socket != &socket_ && socket != &other_family_ && is_destination(local_) && !is_multicast(local_))
    source = local_;
  if (const unsigned way = *way_to(head.to, now); source || way != 0)
    add_origin(header, control, source.value_or(is_multicast(local_) ? any_like(local_) : local_), way,
               own_family);
}

std::optional<Fate::Part> UdpSocket::Queued::first_fragments(uint64_t count) const {
  const auto step = static_cast<uint32_t>((exit.mtu - Fate::Part::kIpBytes) / 8 * 8);
  const auto bytes = static_cast<uint32_t>(size + kIpv4HeaderBytes - Fate::Part::kIpBytes);
  const uint32_t all = (bytes + step - 1) / step;
  const auto taken = static_cast<uint32_t>(std::min<uint64_t>(count, all - 1));
  return taken > 0 ? std::optional(Fate::Part{taken, all, taken * step, bytes}) : std::nullopt;
}

// One system call's worth, from queued_[first] on. Returns where the next should begin.
size_t UdpSocket::send_some(size_t first, Instant now) {
  const Descriptor& socket = socket_for(queued_[first]);
  size_t count = 0;
  const auto joins = [&](Queued& next) {
    return next.send_by >= now && way_to(next.to, now) && count < room_for(next) &&
           &socket_for(next) == &socket && !next.is_cut_up() && !queued_[first].is_cut_up();
  };
  Messages batch;
  batch.starts[0] = first;
  do {
    compose(batch, count++, now);
  } while (count < kSendBatch && batch.starts[count] < queued_.size() && joins(queued_[batch.starts[count]]));

  // A send fails at the first fragment that a queue refuses, and only the machine's count tells which that
  // was.
  static std::mutex cutting;
  std::unique_lock cut(cutting, std::defer_lock);
  if (options_.billed && queued_[first].is_cut_up()) cut.lock();
  const uint64_t fragments_before = cut ? fragments_taken() : 0;
  int sent = hand_over(socket, batch, count);
  const int error = errno;
  const auto part =
      cut && sent < 0 ? queued_[first].first_fragments(fragments_taken() - fragments_before) : std::nullopt;
  if (part) sent = 1;
  for (int i = 0; i < sent; ++i) {
    counters_.bytes_out += batch.vectors[i].iov_len;
    const Queued& each = queued_[batch.starts[i]];
    const size_t bytes = part ? part->bytes : batch.vectors[i].iov_len;
    if (outflow_)
      outflow_->note_taken({each.ticket, each.to, bytes, now, each.exit.hop, part, batch.prints[i],
                            batch.starts[i + 1] - batch.starts[i]},
                           each.exit.by_mark);
  }
  if (sent > 0) {
    if (const Instant done = options_.on_stall ? system_now() : now; done - now > kStall)
      options_.on_stall(now, done);
    counters_.datagrams_out += batch.starts[sent] - first;
    return batch.starts[sent];
  }
  const size_t end = batch.starts[1];
  if (mend(queued_[first], end - first, error)) return first;
  send_error_ = error == EADDRNOTAVAIL ? "it has no address" : std::generic_category().message(error);
  if (outflow_ && error == ENOBUFS) outflow_->note_refused(queued_[first].exit.hop);
  queue_was_full_ = queue_was_full_ || (error == ENOBUFS && end > kept_);
  if (means_no_network(error)) {
    unreachable_ = queued_[first].to;
    unreachable_since_ = now;
    up_ = false;
  }
  for (size_t i = first; i < end; ++i) give_up(i);
  counters_.send_errors += end - first;
  return end;
}

// As sendmmsg(), but that an error is the first datagram's own.
int UdpSocket::hand_over(const Descriptor& socket, Messages& batch, size_t count) {
  for (int tries = 1;; ++tries) {
    const int sent = sendmmsg(socket.get(), batch.messages.data(), count, MSG_DONTWAIT);
    const bool hears_errors = outflow_ || options_.hears_bounces;
    if (!hears_errors || std::cmp_equal(sent, count) ||
        (sent < 0 && (errno == ENOBUFS || tries == kTriesMax)))
      return sent;
    read_errors(socket);
    if (sent > 0) return sent;
  }
}

// Gives true if it has changed something, so that a run which the kernel refused is worth sending again.
bool UdpSocket::mend(const Queued& refused, size_t run, int error) {
  // The machine may no longer have the address that the peer wrote to.
  if ((error == EINVAL || error == ENETUNREACH || error == EADDRNOTAVAIL) && reply_addresses_) {
    if (const std::optional<Address> source = reply_addresses_->find(refused.to);
        source && !is_local(*source)) {
      reply_addresses_->forget(refused.to);
      return true;
    }
  }
  if (run > 1 && (error == EIO || error == EINVAL || error == EMSGSIZE)) {
    segment_ = false;  // this interface cannot
    return true;
  }
  return error == EMSGSIZE && allow_fragments();
}

// Lets datagrams be fragmented, for a path that has turned out too narrow for a whole one. Gives false if
// that was allowed already.
bool UdpSocket::allow_fragments() {
  const auto allow = [](const Descriptor& each) {
    return set_option(each, IPPROTO_IP, IP_MTU_DISCOVER, int{IP_PMTUDISC_WANT});
  };
  if (std::exchange(fragments_allowed_, true)) return false;
  if (outflow_ && outflow_->outlet(true)) allow(outflow_->outlet(true));
  return allow(socket_);
}

size_t UdpSocket::queued_bytes() const {
  return (outflow_ ? outflow_->held_bytes(socket_) : bytes_in_kernel(socket_)) +
         (kept_ > 0 ? queued_bytes_.size() : 0);
}

}  // namespace sidelink::node

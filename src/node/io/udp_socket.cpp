#include "node/io/udp_socket.h"

#include <net/if.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include "base/system_call.h"
#include "node/io/cellular_fence.h"
#include "node/io/clock.h"
#include "node/io/routes.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"
#include "node/io/timestamp_reader.h"

namespace sidelink::node {
namespace {

constexpr Duration kProbeEvery = 20ms;
// One address without a route must not keep the port down for all others.
constexpr Duration kUnreachableMax = 500ms;

}  // namespace

Result<std::unique_ptr<UdpSocket>> UdpSocket::open(const UdpOptions& options) {
  std::unique_ptr<UdpSocket> socket(new UdpSocket(options));
  if (!options.interface.empty() || options.one_peer) socket->readable_.emplace();
  return socket->bind().map([&] { return std::move(socket); });
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::adopt(Descriptor socket, const UdpOptions& options) {
  std::unique_ptr<UdpSocket> adopted(new UdpSocket(options));
  // Its owner chose its link, so no socket of ours can take its place.
  adopted->beside_ = adopted->adopted_ = true;
  if (!options.interface.empty()) adopted->interface_index_ = if_nametoindex(options.interface.c_str());
  tune(socket, options);
  return adopted->take(std::move(socket)).map([&] { return std::move(adopted); });
}

Result<std::unique_ptr<UdpSocket>> UdpSocket::open_beside(int buffer_bytes, bool same_thread) {
  set_option(socket_, SOL_SOCKET, SO_REUSEPORT, 1);
  UdpOptions options = options_;
  options.bind.port = local_.port;
  options.buffer_bytes = buffer_bytes;
  options.counted = options.counted && !same_thread;
  std::unique_ptr<UdpSocket> other(new UdpSocket(options));
  other->beside_ = true;
  if (const Result<> bound = other->bind(); !bound) return fail(bound.error());
  if (other->interface_index_ != interface_index_) return fail("interface \"{}\" was made anew", interface());
  if (same_thread) other->reply_addresses_ = reply_addresses_;
  return other;
}

UdpSocket::UdpSocket(UdpOptions options) : options_(std::move(options)) {
  slewed_ = TimestampReader(wall_offset_, {}).slewed();
}

Result<> UdpSocket::bind() {
  Address local = options_.bind;
  const bool any = local.ip == Address{}.ip;
  const std::optional<Address>& group = options_.group;
  int family = is_ipv4(local) || (group && is_ipv4(*group)) ? AF_INET : AF_INET6;
  Descriptor socket = open_socket(family);
  if (!socket && any && !options_.ipv6_only) socket = open_socket(family = AF_INET);  // a kernel without IPv6
  if (!socket) return fail("cannot open a UDP socket: {}", last_error());
  if (any && family == AF_INET) local.ip[10] = local.ip[11] = 0xff;
  if (options_.ipv6_only) set_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 1);

  const unsigned index = interface().empty() ? 0 : if_nametoindex(interface().c_str());
  const bool missing = !interface().empty() && index == 0;
  if (missing && !options_.interface_may_come)
    return fail("there is no network interface \"{}\"", interface());
  if (!missing && !bind_to_interface(socket, interface()))
    return fail("cannot bind to interface \"{}\": {}", interface(), last_error());
  tune(socket, options_);
  if (beside_) set_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  if (options_.address_may_come) set_option(socket, IPPROTO_IP, IP_FREEBIND, 1);
  if (is_multicast(local)) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);  // other programs may listen too
  SocketAddress name{};
  if (::bind(socket.get(), &name.any, to_socket_address(local, family, name)) != 0)
    return fail("cannot listen on UDP {}: {}", to_string(local), last_error());
  if (group && !join_group(socket, *group, index))
    return fail("cannot join the multicast group on \"{}\": {}", interface(), last_error());
  return take(std::move(socket)).map([&] { interface_index_ = index; });
}

Result<> UdpSocket::take(Descriptor socket) {
  SocketAddress name{};
  socklen_t length = sizeof name;
  if (getsockname(socket.get(), &name.any, &length) != 0)
    return fail("descriptor {} is not a socket: {}", socket.get(), last_error());
  if (readable_ && !readable_->add(socket.get())) return fail("cannot watch a UDP socket: {}", last_error());
  if (options_.counted && !outflow_) {
    Result<Outflow> outflow = Outflow::open();
    if (!outflow) return fail(outflow.error());
    outflow_ = std::move(*outflow);
  }
  segment_ = options_.offload && can_segment(socket);
  socket_ = std::move(socket);
  ++bindings_;
  family_ = name.any.sa_family;
  local_ = from_socket_address(name);
  open_outlets();
  up_ = has_carrier(interface());
  if (options_.serves && !is_destination(local_)) {
    reply_addresses_ = std::make_shared<ReplyAddresses>();
    family_ == AF_INET ? set_option(socket_, IPPROTO_IP, IP_PKTINFO, 1)
                       : set_option(socket_, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  }
  return {};
}

void UdpSocket::open_outlets() {
  fragments_allowed_ = options_.billed;
  if (!outflow_ || adopted_) return;
  const bool both = local_.ip == Address{}.ip && !options_.ipv6_only;
  for (const bool ipv4 : {true, false}) {
    if (both || ipv4 == is_ipv4(local_))
      outflow_->set_outlet(ipv4, open_outlet(socket_, local_.port, ipv4 ? AF_INET : AF_INET6, options_));
  }
}

Address UdpSocket::local_address() const { return local_; }

// Connecting a UDP socket asks the kernel for a route and sends nothing, so it is never billed.
bool UdpSocket::has_route(const Address& to) const {
  const Descriptor probe = open_socket(family_);
  SocketAddress name{};
  return probe && bind_to_interface(probe, interface()) &&
         ::connect(probe.get(), &name.any, to_socket_address(to, family_, name)) == 0;
}

bool UdpSocket::is_up() {
  if (up_ && interface().empty()) return true;
  const Instant now = system_now();
  if (now < probe_next_) return up_;
  probe_next_ = now + kProbeEvery;
  if (unreachable_ && (now > unreachable_since_ + kUnreachableMax || has_route(*unreachable_)))
    unreachable_.reset();
  return up_ = attach() && !unreachable_ && has_carrier(interface(), socket_);
}

// A radio or modem that was reset comes back as a new interface of the same name. Without CAP_NET_RAW a
// socket can be bound to an interface only once, so it takes a new socket.
bool UdpSocket::attach() {
  if (interface().empty() || (beside_ && !adopted_)) return true;
  const unsigned index = index_of(interface(), socket_);
  if (index == 0 || (socket_ && index == interface_index_)) return index != 0;
  if (adopted_) {
    const bool bound = bind_to_interface(socket_, interface());
    bind_error_ = bound ? "" : "it was made anew, and the given sockets are bound to the old one";
    if (bound) interface_index_ = index;
    return bound;
  }
  close();
  options_.address_may_come = true;
  const Result<> bound = bind();
  bind_error_ = bound ? "" : bound.error().message;
  return bound && interface_index_ != 0;
}

void UdpSocket::read_errors(const Descriptor& socket) {
  if (outflow_) return outflow_->read_errors(socket);
  while (options_.hears_bounces && recv(socket.get(), nullptr, 0, MSG_ERRQUEUE | MSG_DONTWAIT) >= 0)
    bounced_ = true;
}

bool UdpSocket::take_bounced() {
  read_errors(socket_);
  return std::exchange(bounced_, false);
}

void UdpSocket::close() {
  if (outflow_) outflow_->note_socket_closed();
  socket_ = Descriptor();
  other_family_ = Descriptor();
}

void UdpSocket::join_again() {
  if (!options_.group) return;
  leave_group(socket_, *options_.group, interface_index_);
  join_group(socket_, *options_.group, interface_index_);
}

void UdpSocket::move_to(const std::string& interface) {
  if (std::exchange(options_.interface, interface) != interface) probe_next_ = kLongAgo;
}

}  // namespace sidelink::node

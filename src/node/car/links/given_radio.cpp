#include "node/car/links/given_radio.h"

#include <fcntl.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/system_call.h"
#include "node/io/cellular_fence.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"
#include "wire/format.h"

namespace sidelink::node {
namespace {

int option_of(int socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  return getsockopt(socket, level, name, &value, &size) == 0 ? value : 0;
}

Result<Descriptor> copy_of(int socket, std::string_view name) {
  if (option_of(socket, SOL_SOCKET, SO_TYPE) != SOCK_DGRAM)
    return fail("the radio's {} is not a datagram socket", name);
  Descriptor copy(fcntl(socket, F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail("cannot copy the radio's {}: {}", name, last_error());
  return copy;
}

std::string name_of_link(unsigned index) {
  std::array<char, IF_NAMESIZE> name{};
  return index > 0 && if_indextoname(index, name.data()) != nullptr ? name.data() : "";
}

// Empty if the maker chose none. Connecting to an address on one link chooses that link.
std::string link_of(int socket, const Address& to) {
  int index = option_of(socket, SOL_SOCKET, SO_BINDTOIFINDEX);
  if (index == 0 && is_multicast(to) && !is_ipv4(to))
    index = option_of(socket, IPPROTO_IPV6, IPV6_MULTICAST_IF);
  return name_of_link(index);
}

// Only a socket that is bound to its link stays there, whatever becomes of routes and a firewall's marks.
Result<std::string> hold_to_link(const Descriptor& socket, const Address& to, const std::string& named) {
  std::string link = link_of(socket.get(), to);
  if (link.empty()) link = named;
  if (link.empty()) {
    SocketAddress own{};
    socklen_t size = sizeof own;
    getsockname(socket.get(), &own.any, &size);
    const CellularFence as_a_peer("", {{to, "", "[direct] interface"}});
    const Result<unsigned> way = way_off_cellular(to, from_socket_address(own));
    if (!way) return fail(way.error());
    link = name_of_link(*way);
  }
  if (option_of(socket.get(), SOL_SOCKET, SO_BINDTOIFINDEX) != 0 || bind_to_interface(socket, link))
    return link;
  return fail("cannot bind it to interface \"{}\": {}", link, last_error());
}

}  // namespace

Result<GivenRadio::Flow> GivenRadio::open_flow(EventLoop& loop, int socket, std::string_view name,
                                               const std::string& interface, double stream_mbps) {
  Result<Descriptor> copy = copy_of(socket, name);
  if (!copy) return fail(copy.error());
  SocketAddress peer{};
  socklen_t size = sizeof peer;
  if (getpeername(socket, &peer.any, &size) != 0)
    return fail("the radio's {} has no destination: connect() it first", name);
  const Address to = from_socket_address(peer);
  const Result<std::string> link = hold_to_link(*copy, to, interface);
  if (!link) return fail("the radio's {}: {}", name, link.error().message);
  const UdpOptions options{.interface = *link, .counted = true, .offload = false};
  return UdpSocket::adopt(std::move(*copy), options).map([&](std::unique_ptr<UdpSocket> counted) {
    return Flow{to, Radio::over(loop, std::move(counted), to, stream_mbps)};
  });
}

Result<std::unique_ptr<GivenRadio>> GivenRadio::open(EventLoop& loop, const GivenSockets& given,
                                                     double stream_mbps, const std::string& interface) {
  if (given.payload_bytes_max < wire::kDatagramBytesMax)
    return fail("the radio's largest payload is {} bytes, and our datagrams need {}", given.payload_bytes_max,
                wire::kDatagramBytesMax);
  Result<Flow> video = open_flow(loop, given.video, "video_socket", interface, stream_mbps);
  if (!video) return fail(video.error());
  Result<Flow> messages = open_flow(loop, given.messages, "message_socket", interface, 0);
  if (!messages) return fail(messages.error());
  auto listener = copy_of(given.receiving, "receive_socket").and_then([](Descriptor copy) {
    return UdpSocket::adopt(std::move(copy));
  });
  if (!listener) return fail(listener.error());
  std::unique_ptr<GivenRadio> radio(new GivenRadio);
  radio->video_ = std::move(*video);
  radio->messages_ = std::move(*messages);
  radio->listener_ = std::move(*listener);
  return radio;
}

void GivenRadio::send(const Address& /*to*/, ByteView bytes, Instant send_by) {
  const Flow& flow = wire::kind_of(bytes) == wire::Kind::kVideo ? video_ : messages_;
  if (suspended_.empty()) return flow.radio->send(flow.to, bytes, send_by);
  ++withheld_;
  withheld_video_bytes_ += video_bytes_in(bytes);
}

void GivenRadio::flush() {
  messages_.radio->flush();
  video_.radio->flush();
}

Port::Unaired GivenRadio::take_unaired() {
  const Unaired sent = video_.radio->take_unaired();
  return {sent.video_bytes + std::exchange(withheld_video_bytes_, 0), sent.dead || !suspended_.empty(),
          sent.waiting_bytes};
}

PortCounters GivenRadio::counters() const {
  PortCounters all{.send_errors = withheld_};
  return ((all += listener_->counters()) += video_.radio->counters()) += messages_.radio->counters();
}

const std::string& GivenRadio::down() const {
  if (!suspended_.empty()) return suspended_;
  return video_.radio->down().empty() ? messages_.radio->down() : video_.radio->down();
}

void GivenRadio::set_suspended(const std::optional<std::string>& cause) {
  const std::string text = cause ? "the direct link is down: the radio is suspended: " + *cause : "";
  if (std::exchange(suspended_, text) == text) return;
  cause ? spdlog::warn("{}", text) : spdlog::info("the radio is back");
}

}  // namespace sidelink::node

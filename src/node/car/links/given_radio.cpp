#include "node/car/links/given_radio.h"

#include <fcntl.h>
#include <net/if.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/system_call.h"
#include "node/io/cellular_fence.h"
#include "node/io/socket_address.h"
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

// Empty if the maker chose none. Connecting to an address on one link chooses that link.
std::string link_of(int socket, const Address& to) {
  int index = option_of(socket, SOL_SOCKET, SO_BINDTOIFINDEX);
  if (index == 0 && is_multicast(to) && !is_ipv4(to))
    index = option_of(socket, IPPROTO_IPV6, IPV6_MULTICAST_IF);
  std::array<char, IF_NAMESIZE> name{};
  return index > 0 && if_indextoname(index, name.data()) != nullptr ? name.data() : "";
}

}  // namespace

Result<GivenRadio::Flow> GivenRadio::open_flow(EventLoop& loop, int socket, std::string_view name,
                                               double stream_mbps) {
  Result<Descriptor> copy = copy_of(socket, name);
  if (!copy) return fail(copy.error());
  SocketAddress peer{};
  socklen_t size = sizeof peer;
  if (getpeername(socket, &peer.any, &size) != 0)
    return fail("the radio's {} has no destination: connect() it first", name);
  const Address to = from_socket_address(peer);
  const UdpOptions options{.interface = link_of(socket, to), .counted = true, .offload = false};
  if (const Result<unsigned> way = options.interface.empty() ? way_off_cellular(to) : 0U; !way)
    return fail("the radio's {}: {}", name, way.error().message);
  return UdpSocket::adopt(std::move(*copy), options).map([&](std::unique_ptr<UdpSocket> counted) {
    return Flow{to, Radio::over(loop, std::move(counted), to, stream_mbps)};
  });
}

Result<std::unique_ptr<GivenRadio>> GivenRadio::open(EventLoop& loop, const GivenSockets& given,
                                                     double stream_mbps) {
  if (given.payload_bytes_max < wire::kDatagramBytesMax)
    return fail("the radio's largest payload is {} bytes, and our datagrams need {}", given.payload_bytes_max,
                wire::kDatagramBytesMax);
  Result<Flow> video = open_flow(loop, given.video, "video_socket", stream_mbps);
  if (!video) return fail(video.error());
  Result<Flow> messages = open_flow(loop, given.messages, "message_socket", 0);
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
  return {sent.video_bytes + std::exchange(withheld_video_bytes_, 0), sent.dead || !suspended_.empty(), sent.waiting_bytes};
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

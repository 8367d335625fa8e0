#include "node/car/links/given_radio.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "node/io/cellular_fence.h"
#include "node/io/clock.h"
#include "node/io/socket_address.h"
#include "wire/format.h"

namespace sidelink::node {
namespace {

Result<Descriptor> copy_of(int socket, std::string_view name, bool sends) {
  int type = 0;
  socklen_t size = sizeof type;
  if (getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) != 0 || type != SOCK_DGRAM)
    return fail("the radio's {} is not a datagram socket", name);
  SocketAddress peer{};
  size = sizeof peer;
  if (sends && getpeername(socket, &peer.any, &size) != 0)
    return fail("the radio's {} has no destination: connect() it first", name);
  // A group, or an address on one link, is reached by the interface that the maker chose.
  if (const Address to = sends ? from_socket_address(peer) : Address{};
      sends && !is_multicast(to) && !is_link_local(to)) {
    if (const Result<unsigned> way = way_off_cellular(to); !way)
      return fail("the radio's {}: {}", name, way.error().message);
  }
  Descriptor copy(fcntl(socket, F_DUPFD_CLOEXEC, 0));
  if (copy.get() < 0)
    return fail("cannot copy the radio's {}: {}", name, std::generic_category().message(errno));
  return copy;
}

}  // namespace

Result<std::unique_ptr<GivenRadio>> GivenRadio::open(const GivenSockets& given) {
  if (given.payload_bytes_max < wire::kDatagramBytesMax)
    return fail("the radio's largest payload is {} bytes, and our datagrams need {}", given.payload_bytes_max,
                wire::kDatagramBytesMax);
  Result<Descriptor> video = copy_of(given.video, "video_socket", true);
  Result<Descriptor> messages = copy_of(given.messages, "message_socket", true);
  Result<Descriptor> receiving = copy_of(given.receiving, "receive_socket", false);
  for (const auto* copy : {&video, &messages, &receiving})
    if (!*copy) return fail(copy->error());
  auto listener = UdpSocket::adopt(std::move(*receiving));
  if (!listener) return fail(listener.error());
  std::unique_ptr<GivenRadio> radio(new GivenRadio);
  radio->video_ = std::move(*video);
  radio->messages_ = std::move(*messages);
  radio->listener_ = std::move(*listener);
  return radio;
}

void GivenRadio::send(const Address& /*to*/, ByteView bytes, Instant /*send_by*/) {
  if (suspended_.empty()) {
    const int socket = (wire::kind_of(bytes) == wire::Kind::kVideo ? video_ : messages_).get();
    if (::send(socket, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL) >= 0) {
      if (socket == refused_by_) refusal_.clear();
      sent_ += {.datagrams_out = 1, .bytes_out = bytes.size()};
      return;
    }
    if (const int error = errno; error == EAGAIN || error == ENOBUFS) {
      full_.note(system_now());
    } else {
      refused_by_ = socket;
      refusal_ = "the direct link is down: the radio cannot send: " + std::generic_category().message(error);
    }
  }
  ++sent_.send_errors;
  unaired_bytes_ += video_bytes_in(bytes);
}

Port::Unaired GivenRadio::take_unaired() { return {std::exchange(unaired_bytes_, 0), !down().empty()}; }

PortCounters GivenRadio::counters() const { return listener_->counters() += sent_; }

bool GivenRadio::too_slow() const { return full_.lasts(system_now()); }

const std::string& GivenRadio::trouble() const {
  static const std::string kSlow = "the radio is too slow: its socket's queue keeps overflowing";
  return down().empty() && too_slow() ? kSlow : down();
}

void GivenRadio::set_suspended(const std::optional<std::string>& cause) {
  const std::string text = cause ? "the direct link is down: the radio is suspended: " + *cause : "";
  if (std::exchange(suspended_, text) == text) return;
  cause ? spdlog::warn("{}", text) : spdlog::info("the radio is back");
}

}  // namespace sidelink::node

// The relays that sidelink's is measured beside: coturn, through TURN channels (RFC 8656) with no
// authentication, and a bare forwarder.
#include <sys/socket.h>

#include "node/io/clock.h"
#include "node/io/socket_address.h"
#include "node/io/udp_socket.h"
#include "relay/convoy.h"
#include "wire/format.h"

namespace sidelink::bench {
namespace {

constexpr size_t kPayloadBytes = wire::kDatagramBytesMax - sizeof(uint32_t);

// Both relays take a four-byte header that says where the rest goes.
class HeaderConvoy : public Convoy {
 public:
  using Convoy::Convoy;

  void repair(const Repair& repair) override {
    const Instant now = node::system_now();
    for (uint16_t i = 0; i < repair.packets; ++i) {
      datagram_.clear();
      ByteWriter(datagram_).put(header_for(repair.receiver));
      grant(meter().put_payload(datagram_, kPayloadBytes), repair.receiver, now);
      send(kSender, datagram_, now);
    }
    flush();
  }

 protected:
  virtual uint32_t header_for(size_t receiver) const = 0;

  void on_datagram(size_t car, ByteView datagram, Instant arrived) override {
    on_repair(car, datagram, arrived);
  }

 private:
  Bytes datagram_;
};

class BareConvoy final : public HeaderConvoy {
 public:
  using HeaderConvoy::HeaderConvoy;

  bool connected() const override { return true; }

 private:
  uint32_t header_for(size_t receiver) const override { return number_of(receiver); }
};

// The sender holds an allocation, with a channel to each receiver. Step 0 allocates, and step N binds channel
// N.
class TurnConvoy final : public HeaderConvoy {
 public:
  using HeaderConvoy::HeaderConvoy;

  bool connected() const override { return step_ == kConvoyCars; }

  Instant connect() override {
    request_step();
    return connected() ? kNever : node::system_now() + 500ms;
  }

 private:
  static constexpr uint32_t kCookie = 0x2112a442;
  static constexpr uint16_t kAllocate = 0x0003;
  static constexpr uint16_t kChannelBind = 0x0009;
  static constexpr uint16_t kSuccess = 0x0100;
  static constexpr uint16_t kChannelNumber = 0x000c;
  static constexpr uint16_t kPeerAddress = 0x0012;
  static constexpr uint16_t kRequestedTransport = 0x0019;

  static constexpr uint32_t pair(uint32_t high, size_t low) { return high << 16 | low; }
  static constexpr uint32_t channel_of(size_t receiver) { return 0x4000 + receiver; }

  uint32_t header_for(size_t receiver) const override { return pair(channel_of(receiver), kPayloadBytes); }

  uint16_t method() const { return step_ == 0 ? kAllocate : kChannelBind; }

  std::vector<uint32_t> attributes() const {
    if (step_ == 0) return {pair(kRequestedTransport, 4), IPPROTO_UDP << 24};
    const Address peer = address_of(step_);
    const auto ip = ByteReader(ByteView(peer.ip).last(4)).get<uint32_t>();
    return {pair(kChannelNumber, 4), pair(channel_of(step_), 0), pair(kPeerAddress, 8),
            pair(1, peer.port ^ kCookie >> 16), ip ^ kCookie};
  }

  void request_step() {
    if (connected()) return;
    const std::vector<uint32_t> body = attributes();
    Bytes request;
    ByteWriter out(request);
    for (const uint32_t word : {pair(method(), 4 * body.size()), kCookie, step_, number_of(kSender), 0U})
      out.put(word);
    for (const uint32_t word : body) out.put(word);
    send(kSender, request, node::system_now());
    flush();
  }

  void on_datagram(size_t car, ByteView datagram, Instant arrived) override {
    if (car != kSender) return HeaderConvoy::on_datagram(car, datagram, arrived);
    ByteReader in(datagram);
    const bool succeeded = in.get<uint32_t>() >> 16 == (method() | kSuccess);
    if (!succeeded || in.get<uint32_t>() != kCookie || in.get<uint32_t>() != step_) return;
    ++step_;
    request_step();
  }

  uint32_t step_ = 0;
};

}  // namespace

std::unique_ptr<Convoy> turn_convoy(const Convoy::Setup& setup) {
  return std::make_unique<TurnConvoy>(setup);
}
std::unique_ptr<Convoy> bare_convoy(const Convoy::Setup& setup) {
  return std::make_unique<BareConvoy>(setup);
}

// Blocking recvfrom and sendto, with none of the project's datapath, so that it is a fixed yardstick.
Result<> run_bare_forwarder(const Address& listen, const Address& cars) {
  const int socket = ::socket(AF_INET, SOCK_DGRAM, 0);
  const int buffer_bytes = node::UdpOptions{}.buffer_bytes;
  if (setsockopt(socket, SOL_SOCKET, SO_RCVBUFFORCE, &buffer_bytes, sizeof buffer_bytes) != 0)
    setsockopt(socket, SOL_SOCKET, SO_RCVBUF, &buffer_bytes, sizeof buffer_bytes);
  const int yes = 1;
  setsockopt(socket, SOL_SOCKET, SO_REUSEPORT, &yes, sizeof yes);
  node::SocketAddress name{};
  if (bind(socket, &name.any, node::to_socket_address(listen, AF_INET, name)) != 0)
    return fail("cannot listen at {}: {}", to_string(listen), last_error());

  for (Bytes datagram(wire::kDatagramBytesMax);;) {
    socklen_t length = sizeof name;
    const ssize_t size = recvfrom(socket, datagram.data(), datagram.size(), 0, &name.any, &length);
    if (size < 0) return fail("cannot receive: {}", last_error());
    const Address to = car_address(cars, ByteReader(datagram).get<uint32_t>(), ntohs(name.v4.sin_port));
    sendto(socket, &datagram[sizeof(uint32_t)], size - sizeof(uint32_t), 0, &name.any,
           node::to_socket_address(to, AF_INET, name));
  }
}

}  // namespace sidelink::bench

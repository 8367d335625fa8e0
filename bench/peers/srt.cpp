// SRT in live mode, with the settings that missed the fewest frames under the cap (docs/benchmarks.md).
#include <srt/srt.h>

#include <thread>

#include "node/io/socket_address.h"
#include "peers/peer.h"

namespace sidelink::bench {
namespace {

constexpr size_t kHeaderBytes = 16;
// SRT holds every packet for this long plus the path's delay, which with encoding comes to about 48 ms.
constexpr int kLatencyMs = 42;

Contents classify(ByteView datagram) {
  const bool control = datagram.size() <= kHeaderBytes || (datagram[0] & 0x80) != 0;
  if (control) return {};
  const bool retransmitted = (datagram[4] & 0x04) != 0;
  return {retransmitted ? Kind::kRepair : Kind::kVideo, datagram.subspan(kHeaderBytes)};
}

class Srt final : public Peer {
 public:
  // A request over cellular comes later, so there the sender must keep packets longer to be of any use.
  // A resend on the direct link is quick and free, so it is worth trying until the last moment.
  static Tuning usual_tuning(const RoutePolicy& policy) {
    return {{"latency-ms", kLatencyMs},
            {"packet-life-ms", policy.resend_direct         ? 44
                               : policy.control_on_cellular ? 35
                                                            : 25},
            {"periodic-requests", policy.control_on_cellular || policy.resend_direct ? 1 : 0},
            {"reorder-packets", 0}};
  }

  explicit Srt(Tuning tuning) : tuning_(std::move(tuning)) {
    srt_startup();
    srt_setloglevel(LOG_CRIT);
  }

  ~Srt() override {
    for (const SRTSOCKET socket : {sockets_[kSender], sockets_[kReceiver], accepted_}) srt_close(socket);
    if (reader_.joinable()) reader_.join();
    srt_cleanup();
  }

  Result<> connect(Road& road, uint32_t receiver, Deliver deliver) {
    Road::Ends listeners;
    for (const Side side : {kSender, kReceiver}) {
      if (!open(sockets_[side], listeners[side])) return failure();
    }
    const auto doors = road.open_lane(receiver, listeners, classify);
    if (!doors) return fail(doors.error());

    node::SocketAddress door{};
    const auto length = static_cast<int>(node::to_socket_address((*doors)[kSender], AF_INET, door));
    if (srt_listen(sockets_[kReceiver], 1) != 0 || srt_connect(sockets_[kSender], &door.any, length) != 0)
      return failure();
    accepted_ = srt_accept(sockets_[kReceiver], nullptr, nullptr);
    if (accepted_ == SRT_INVALID_SOCK) return failure();

    reader_ = std::thread([this, deliver = std::move(deliver)] {
      Bytes payload(SRT_LIVE_MAX_PLSIZE);
      auto* buffer = reinterpret_cast<char*>(payload.data());
      for (int size = 0; (size = srt_recvmsg(accepted_, buffer, SRT_LIVE_MAX_PLSIZE)) > 0;)
        deliver(ByteView(payload).first(size));
    });
    return {};
  }

  Result<> send(const Packet& packet) override {
    SRT_MSGCTRL control = srt_msgctrl_default;
    control.msgttl = tuning_.at("packet-life-ms");
    const auto* data = reinterpret_cast<const char*>(packet.payload.data());
    if (srt_sendmsg2(sockets_[kSender], data, static_cast<int>(packet.payload.size()), &control) < 0)
      return failure();
    return {};
  }

 private:
  static Result<> failure() { return fail("SRT: {}", srt_getlasterror_str()); }

  bool open(SRTSOCKET& socket, Address& bound) const {
    socket = srt_create_socket();
    const auto set = [&](SRT_SOCKOPT option, auto value) {
      return srt_setsockflag(socket, option, &value, sizeof value) == 0;
    };
    node::SocketAddress address{};
    auto length = static_cast<int>(node::to_socket_address(loopback_address(0), AF_INET, address));
    const bool opened = set(SRTO_LATENCY, tuning_.at("latency-ms")) &&
                        set(SRTO_LOSSMAXTTL, tuning_.at("reorder-packets")) && set(SRTO_DRIFTTRACER, false) &&
                        set(SRTO_NAKREPORT, tuning_.at("periodic-requests") != 0) &&
                        set(SRTO_PEERIDLETIMEO, 3'600'000) && srt_bind(socket, &address.any, length) == 0 &&
                        srt_getsockname(socket, &address.any, &length) == 0;
    bound = node::from_socket_address(address);
    return opened;
  }

  Tuning tuning_;
  std::array<SRTSOCKET, 2> sockets_{SRT_INVALID_SOCK, SRT_INVALID_SOCK};
  SRTSOCKET accepted_ = SRT_INVALID_SOCK;
  std::thread reader_;
};

}  // namespace

Result<std::unique_ptr<Peer>> start_srt(Road& road, uint32_t receiver, const RoutePolicy& policy,
                                        const Tuning& tuning, Deliver deliver) {
  Tuning settings = Srt::usual_tuning(policy);
  for (const auto& [name, value] : tuning) {
    if (!settings.contains(name)) return fail("SRT has no setting named {}", name);
    settings[name] = value;
  }
  auto peer = std::make_unique<Srt>(std::move(settings));
  if (const auto connected = peer->connect(road, receiver, std::move(deliver)); !connected)
    return fail(connected.error());
  return peer;
}

}  // namespace sidelink::bench

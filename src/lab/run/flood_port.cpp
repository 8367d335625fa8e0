#include "lab/run/flood_port.h"

#include "base/random.h"
#include "node/io/udp_socket.h"
#include "wire/cellular.h"

namespace sidelink::lab::run {
namespace {

constexpr Duration kCost = 100us;
constexpr Duration kSendEvery = 500us;
constexpr Duration kCaughtUpMax = 5ms;  // after a stall of its own
constexpr uint64_t kStreams = 10'000;
constexpr std::array<uint8_t, 8> kMark{'a', ' ', 'c', 'r', 'o', 'w', 'd', '.'};  // where a tag would end

Bytes upload_of(uint64_t stream) {
  Bytes datagram =
      wire::begin_cellular({.kind = wire::Kind::kUpload, .stream = make_stream_id({}, mix(stream))});
  datagram.resize(wire::kDatagramBytesMax);
  std::ranges::copy_backward(kMark, datagram.end());
  return datagram;
}

}  // namespace

std::jthread start_floods(const Scenario& scenario, SiteId site, const Address& relay, size_t threads,
                          const RunClock& clock) {
  std::vector<Event> floods;
  std::ranges::copy_if(scenario.events, std::back_inserter(floods),
                       [&](const Event& event) { return event.fault == Fault::kFlood && event.names(site); });
  if (floods.empty()) return {};
  return std::jthread([=, seed = scenario.seed](const std::stop_token& stop) {
    pthread_setname_np(pthread_self(), "flood");
    const auto socket = node::UdpSocket::open({.bind = {relay.ip}, .billed = true, .offload = false}).value();
    SeededEntropy entropy(seed);
    double owed = 0;
    for (RunTime before = clock.now(); !stop.stop_requested(); std::this_thread::sleep_for(kSendEvery)) {
      const RunTime now = clock.now();
      const double span_s = to_seconds(std::min(now - std::exchange(before, now), kCaughtUpMax));
      for (const Event& flood : floods)
        if (flood.covers(now)) owed += flood.load * static_cast<double>(threads) * span_s / to_seconds(kCost);
      for (; owed >= 1; --owed) socket->send(relay, upload_of(entropy.next() % kStreams));
      socket->flush();
    }
  });
}

node::Batch FloodPort::receive() {
  const node::Batch batch = behind().receive();
  const auto count = std::ranges::count_if(batch.arrivals, [](const node::Arrival& each) {
    return each.bytes.size() == wire::kDatagramBytesMax &&
           std::ranges::equal(each.bytes.last(kMark.size()), kMark);
  });
  for (const Instant until = node::system_now() + count * kCost; node::system_now() < until;) continue;
  return batch;
}

}  // namespace sidelink::lab::run

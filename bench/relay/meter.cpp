#include "relay/meter.h"

#include "base/random.h"
#include "wire/format.h"

namespace sidelink::bench {
namespace {

ByteView noise(uint64_t payload, size_t size) {
  constexpr size_t kStarts = 1021;
  static const Bytes kNoise = [] {
    Bytes bytes(kStarts + wire::kDatagramBytesMax);
    for (size_t i = 0; i < bytes.size(); ++i) bytes[i] = static_cast<uint8_t>(mix(i));
    return bytes;
  }();
  return ByteView(kNoise).subspan(payload % kStarts, size - sizeof payload);
}

}  // namespace

Meter::Flow& Meter::flow(Message message, Instant at) {
  const size_t second = (at - from) / 1s;
  if (second >= seconds.size()) seconds.resize(second + 1);
  return seconds[second][static_cast<size_t>(message)];
}

void Meter::heard_first_relay(Instant at) {
  if (covers(heard_) && at - heard_ > silence_.second) silence_ = {heard_, at - heard_};
  heard_ = std::max(heard_, at);
}

std::pair<Instant, Duration> Meter::longest_silence() const {
  return covers(heard_) && until - heard_ > silence_.second ? std::pair(heard_, until - heard_) : silence_;
}

uint64_t Meter::put_payload(Bytes& datagram, size_t size) {
  payload_size_ = size;
  ByteWriter out(datagram);
  out.put(++payloads_);
  out.put_bytes(noise(payloads_, size));
  return payloads_;
}

void Meter::grant(uint64_t payload, uint32_t car, Instant now) {
  granted_.emplace_hint(granted_.end(), std::pair(payload, car), now);
  sent(Message::kRepair, now);
}

std::optional<Instant> Meter::deliver(ByteView payload, uint32_t car, Instant at) {
  ByteReader in(payload);
  const auto number = in.get<uint64_t>();
  const auto granted = granted_.extract({number, car});
  if (!granted || !std::ranges::equal(in.get_rest(), noise(number, payload_size_))) {
    ++wrong;
    return {};
  }
  if (at - granted.mapped() > kGrantLife) return {};
  arrived(Message::kRepair, granted.mapped(), at);
  return granted.mapped();
}

}  // namespace sidelink::bench

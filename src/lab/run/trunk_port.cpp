#include "lab/run/trunk_port.h"

#include "base/random.h"

namespace sidelink::lab::run {
namespace {

constexpr Duration kCopiesEvery = 250ms;

}  // namespace

TrunkPort::TrunkPort(node::EventLoop& loop, node::Port& socket, const RunSetup& run_setup)
    : socket_(socket),
      relays_(run_setup.relays),
      trunk_(static_cast<uint32_t>(SystemEntropy().next())),
      task_(loop, [this] { return send_copies(); }) {}

node::Batch TrunkPort::receive() {
  const node::Batch batch = socket_.receive();
  arrivals_.clear();
  for (node::Arrival arrival : batch.arrivals) {
    if (!relays_.find(arrival.from)) arrival.bytes = trunk_.unwrap(arrival.from, arrival.bytes);
    if (!arrival.bytes.empty()) arrivals_.push_back(arrival);
  }
  return {arrivals_, batch.drained};
}

void TrunkPort::send(const Address& to, ByteView bytes, Instant send_by) {
  Queued& queued = queued_.emplace_back(Queued{to});
  if (relays_.find(to)) return socket_.send(to, bytes, send_by);
  const TrunkRelayEnd::Labelled labelled = trunk_.wrap(to, bytes, node::system_now());
  queued.number = labelled.number;
  socket_.send(to, labelled.bytes, send_by);
}

void TrunkPort::flush() {
  socket_.flush();
  for (const size_t place : socket_.unsent()) {
    if (const Queued& queued = queued_[place]; queued.number) trunk_.withdraw(queued.to, *queued.number);
  }
  queued_.clear();
}

Instant TrunkPort::send_copies() {
  const Instant now = node::system_now();
  trunk_.send_copies(now, [this](const Address& to, ByteView copy) { socket_.send(to, copy, kNever); });
  socket_.flush();
  return now + kCopiesEvery;
}

}  // namespace sidelink::lab::run

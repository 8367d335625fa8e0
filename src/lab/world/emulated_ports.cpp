#include "lab/world/emulated_ports.h"

#include "lab/link/direct.h"

namespace sidelink::lab {

WallTime PlannedClock::wall() const {
  const RunTime now = context_.host.now();
  const CarClock& clock = context_.plan.clock;
  Duration elapsed = clock.read(now) - clock.read({}) + clock.offset;
  for (const Event* event : context_.plan.faults) {
    if (event->fault == Fault::kClockStep && event->at <= now) elapsed += from_ms(event->ms);
  }
  return context_.options.wall_at_start + days_skipped(context_.scenario, now) +
         std::chrono::floor<std::chrono::seconds>(elapsed);
}

void EmulatedPort::deliver(RunTime arrival, ByteView datagram) {
  if (waiting_.size() == kSocketDatagramsMax) return;
  if (waiting_.size() >= buffers_.size()) buffers_.resize(waiting_.size() + 1);
  Bytes& buffer = buffers_[waiting_.size()];
  buffer.assign(datagram.begin(), datagram.end());
  lend(arrival, buffer);
}

void EmulatedPort::lend(RunTime arrival, ByteView datagram) {
  if (waiting_.size() == kSocketDatagramsMax) return;
  node::Arrival& added = waiting_.emplace_back();
  added.at = recorded(arrival);
  added.bytes = datagram;
}

node::Batch EmulatedPort::receive() {
  read_.swap(waiting_);
  waiting_.clear();
  return {read_};
}

void RadioPort::send(const Address& /*to*/, ByteView bytes, Instant /*send_by*/) {
  if (!waits_too_long(spec_, queue_time()))
    free_at_ = std::max(free_at_, host_.now()) + airtime_of(spec_, bytes.size());
  host_.send_direct(bytes);
}

size_t RadioPort::queued_bytes() const {
  return static_cast<size_t>(to_seconds(queue_time()) * spec_.rate_mbps * 1e6 / 8);
}

void ModemPort::send(const Address& to, ByteView bytes, Instant send_by) {
  if (recorded(host_.now()) > send_by) {
    expired_.push_back(queued_);
  } else {
    host_.send_cellular(product_.site_at(to), bytes);
  }
  ++queued_;
}

void ModemPort::flush() {
  unsent_.swap(expired_);
  expired_.clear();
  queued_ = 0;
}

}  // namespace sidelink::lab

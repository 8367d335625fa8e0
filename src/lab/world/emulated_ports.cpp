#include "lab/world/emulated_ports.h"

#include "lab/link/direct.h"

namespace sidelink::lab {

// A step that is given time is a slew.
Duration PlannedClock::wall_elapsed(RunTime now) const {
  const CarClock& clock = context_.plan.clock;
  Duration elapsed = clock.read(now) - clock.read({}) + clock.offset;
  for (const Event* event : context_.plan.faults) {
    if (event->fault != Fault::kClockStep || event->at > now) continue;
    const bool slewing = event->until != kEndOfTime && now < event->until;
    elapsed += from_ms(event->ms * (slewing ? to_ms(now - event->at) / to_ms(event->until - event->at) : 1));
  }
  return elapsed;
}

WallTime PlannedClock::wall() const {
  const RunTime now = context_.host.now();
  return context_.options.wall_at_start + days_skipped(context_.scenario, now) +
         std::chrono::floor<std::chrono::seconds>(wall_elapsed(now));
}

std::optional<wire::SharedTime> PlannedClock::shared_time() const {
  const RunTime now = context_.host.now();
  const double shared_clock_ms =
      context_.scenario.groups[place_of(context_.scenario, context_.plan.id).group].shared_clock_ms;
  return wire::SharedTime{wire::timestamp_of(context_.plan.clock.read(now)),
                          wire::Timestamp{} + wall_elapsed(now), from_ms(shared_clock_ms)};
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

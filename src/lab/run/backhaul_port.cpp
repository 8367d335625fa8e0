#include "lab/run/backhaul_port.h"

namespace sidelink::lab::run {
namespace {

// Datagrams this close behind one another leave together, a little early, which saves the relay's thread a
// wake-up for each. The hop through the kernel takes about as long.
constexpr Duration kEarlyMax = 50us;

}  // namespace

BackhaulPort::BackhaulPort(node::EventLoop& loop, node::Port& socket, const Scenario& scenario,
                           const RunSetup& run_setup, BackhaulEnd& end)
    : PortInFront(socket), backhaul_(scenario), relays_(run_setup.relays), end_(end), task_(loop, [this] {
        return release();
      }) {}

void BackhaulPort::send(const Address& to, ByteView bytes, Instant send_by) {
  const std::optional<SiteId> peer = relays_.find(to);
  const Instant zero = end_.zero;
  const size_t place = queued_++;
  if (!peer || zero == kNever) {
    passed_.push_back(place);
    return behind().send(to, bytes, send_by);
  }
  const Instant now = node::system_now();
  if (now > send_by) return;
  end_.bytes += bytes.size();
  if (const auto arrival = backhaul_.carry(end_.site, *peer, now - zero, end_.turn++)) {
    in_flight_.add(*arrival, {to, Bytes(bytes.begin(), bytes.end())});
    task_.wake(zero + *arrival);
  }
}

// Only what goes to a car is billed.
bool BackhaulPort::send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) {
  passed_.push_back(queued_++);
  return behind().send_billed(to, bytes, send_by, ticket);
}

void BackhaulPort::flush() {
  behind().flush();
  unsent_.clear();
  for (const size_t place : behind().unsent()) unsent_.push_back(passed_[place]);
  passed_.clear();
  queued_ = 0;
}

Instant BackhaulPort::release() {
  if (in_flight_.next() == kEndOfTime) return kNever;
  const RunClock clock{end_.zero};
  for (const RunTime until = clock.now() + kEarlyMax; in_flight_.next() <= until;) {
    const InFlight datagram = in_flight_.take();
    behind().send(datagram.to, datagram.bytes, kNever);
  }
  behind().flush();
  return clock.to_system(in_flight_.next());
}

}  // namespace sidelink::lab::run

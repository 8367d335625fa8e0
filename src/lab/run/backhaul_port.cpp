#include "lab/run/backhaul_port.h"

namespace sidelink::lab::run {
namespace {

// Datagrams this close behind one another leave together, a little early, which saves the relay's thread a
// wake-up for each. The hop through the kernel takes about as long.
constexpr Duration kEarlyMax = 50us;

}  // namespace

BackhaulPort::BackhaulPort(node::EventLoop& loop, node::Port& socket, const Scenario& scenario,
                           const RunSetup& run_setup, SiteId site)
    : socket_(socket), backhaul_(scenario), relays_(run_setup.relays), site_(site), task_(loop, [this] {
        return release();
      }) {}

void BackhaulPort::send(const Address& to, ByteView bytes, Instant send_by) {
  const std::optional<SiteId> peer = relays_.find(to);
  const size_t place = queued_++;
  if (!peer || !clock_) {
    passed_.push_back(place);
    return socket_.send(to, bytes, send_by);
  }
  const RunTime now = clock_->now();
  if (clock_->to_system(now) > send_by) return;
  bytes_ += bytes.size();
  if (const auto arrival = backhaul_.carry(site_, *peer, now, turn_++)) {
    in_flight_.add(*arrival, {to, Bytes(bytes.begin(), bytes.end())});
    task_.wake(clock_->to_system(*arrival));
  }
}

void BackhaulPort::flush() {
  socket_.flush();
  unsent_.clear();
  for (const size_t place : socket_.unsent()) unsent_.push_back(passed_[place]);
  passed_.clear();
  queued_ = 0;
}

Instant BackhaulPort::release() {
  if (!clock_) return kNever;
  for (const RunTime until = clock_->now() + kEarlyMax; in_flight_.next() <= until;) {
    const InFlight datagram = in_flight_.take();
    socket_.send(datagram.to, datagram.bytes, kNever);
  }
  socket_.flush();
  return clock_->to_system(in_flight_.next());
}

}  // namespace sidelink::lab::run

#include "lab/run/trunk_port.h"

namespace sidelink::lab::run {
namespace {

constexpr Duration kCopiesEvery = 250ms;

}  // namespace

TrunkPort::TrunkPort(node::EventLoop& loop, node::Port& socket, const RunSetup& run_setup, SharedTrunk& trunk)
    : PortInFront(socket), loop_(loop), relays_(run_setup.relays), trunk_(trunk) {}

node::Batch TrunkPort::receive() {
  const node::Batch batch = behind().receive();
  arrivals_.clear();
  for (node::Arrival arrival : batch.arrivals) {
    if (!relays_.find(arrival.from))
      trunk_.use([&](TrunkRelayEnd& trunk) { arrival.bytes = trunk.unwrap(arrival.from, arrival.bytes); });
    if (!arrival.bytes.empty()) arrivals_.push_back(arrival);
  }
  return {arrivals_, batch.drained};
}

ByteView TrunkPort::label(const Address& to, ByteView bytes) {
  Queued& queued = queued_.emplace_back(Queued{to});
  if (relays_.find(to)) return bytes;
  trunk_.use([&](TrunkRelayEnd& trunk) {
    const TrunkRelayEnd::Labelled labelled = trunk.wrap(to, bytes, node::system_now());
    queued.number = labelled.number;
    labelled_.assign(labelled.bytes.begin(), labelled.bytes.end());
  });
  return labelled_;
}

void TrunkPort::send(const Address& to, ByteView bytes, Instant send_by) {
  behind().send(to, label(to, bytes), send_by);
}

bool TrunkPort::send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) {
  if (behind().send_billed(to, label(to, bytes), send_by, ticket)) queued_.back().ticket = ticket;
  return queued_.back().ticket.has_value();
}

void TrunkPort::withdraw(const Queued& queued) {
  if (queued.number) trunk_.use([&](TrunkRelayEnd& trunk) { trunk.withdraw(queued.to, *queued.number); });
}

void TrunkPort::flush() {
  behind().flush();
  for (const size_t place : behind().unsent()) withdraw(std::exchange(queued_[place], {}));
  for (const Queued& queued : queued_)
    if (queued.ticket) awaiting_fate_.emplace(*queued.ticket, queued);
  queued_.clear();
}

void TrunkPort::take_fates(std::vector<node::Fate>& out) {
  const size_t earlier = out.size();
  behind().take_fates(out);
  for (const node::Fate& fate : std::span(out).subspan(earlier)) {
    if (const auto sent = awaiting_fate_.extract(fate.ticket); sent && !fate.left) withdraw(sent.mapped());
  }
}

void TrunkPort::send_copies_too() {
  copier_.emplace(loop_, [this] { return send_copies(); });
}

Instant TrunkPort::send_copies() {
  const Instant now = node::system_now();
  trunk_.use([&](TrunkRelayEnd& trunk) {
    trunk.send_copies(now, [this](const Address& to, ByteView copy) { behind().send(to, copy, kNever); });
  });
  behind().flush();
  return now + kCopiesEvery;
}

}  // namespace sidelink::lab::run

#include "car/car.h"

#include "car/sides/parts.h"

namespace sidelink::car {
namespace {

// It is whole before any part that reads it is made.
Context context_of(Config config, Entropy& entropy, WallTime wall) {
  const wire::Trust trust = config.city->trust;
  return {std::move(config), entropy, wall, WriterId{entropy.next()}, std::nullopt, trust};
}

void route_direct(Parts& parts, ByteView datagram, Instant arrived, Instant now) {
  Context& context = parts.context;
  std::optional<Sender>& sender = parts.outbound.sender;
  parts.usage.advance(now);
  const std::optional<wire::DirectDatagram> parsed = wire::parse_direct(datagram);
  if (!parsed)
    return context.counters.add(wire::is_old_version(datagram) ? Counter::kOldVersion : Counter::kMalformed);
  const bool ours = sender && sender->stream() == parsed->stream;
  context.channel.overhear(*parsed, arrived);
  switch (parsed->kind) {
    case wire::Kind::kOffer:
      return parts.inbound.on_offer(datagram, arrived);
    case wire::Kind::kRepeatedOffer:
      parts.repeated_offers.on_offer(parsed->body, arrived);
      return;
    case wire::Kind::kHail:
      if (ours) sender->on_hail();
      return;
    case wire::Kind::kRecords:
      // Else a recorded question would find its car again on any later drive.
      if (!ours && !parts.offers.has_asked(parsed->stream, now) &&
          std::ranges::count(parts.streams(), parsed->stream) == 0)
        return;
      parts.offers.on_records(datagram, now);
      return parts.membership.enforce_trust(now);
    case wire::Kind::kDeposit:
      return parts.depositor.on_deposit(parsed->stream, parsed->body, now);
    case wire::Kind::kJoin:
      if (ours) sender->on_join(*parsed, arrived, now);
      return;
    case wire::Kind::kFeedback:
      parts.offers.on_viewer(parsed->stream, parsed->receiver, now);
      if (ours) sender->on_direct_feedback(parsed->receiver, parsed->body, arrived, now);
      for (Watch& watch : parts.inbound.watches) {
        if (Receiver* receiver = watch.receiver();
            receiver != nullptr && receiver->stream() == parsed->stream)
          receiver->on_companion(parsed->receiver, parsed->body, arrived, now);
      }
      return;
    case wire::Kind::kWelcome:
    case wire::Kind::kNotice:
      if (parsed->receiver != context.id()) return;
      [[fallthrough]];
    default:
      if (ours && parsed->kind == wire::Kind::kResend) sender->on_resend(parsed->body);
      for (Watch& watch : parts.inbound.watches) {
        if (!watch.on_direct(*parsed, arrived, now)) continue;
        // After a pause, offers that follow it may be read with no tick between.
        if (parsed->kind == wire::Kind::kWelcome) parts.inbound.note_joined(watch, arrived);
        return;
      }
  }
}

}  // namespace

Parts::Parts(Config config, Entropy& entropy, WallTime wall)
    : context(context_of(std::move(config), entropy, wall)) {
  review_headers();
}

void Parts::leave_streams(Instant now) {
  context.channel.drop_pieces();
  outbound.end_stream(now);
  for (Watch& watch : inbound.watches) watch.start_over(now);
  context.output.frames.clear();
  context.output.pieces.clear();
}

Car::Car(Config config, Entropy& entropy, WallTime wall, Instant now)
    : Car(std::make_unique<Parts>(std::move(config), entropy, wall)) {
  parts_->context.channel.note_listening(now);
}

Car::Car(std::unique_ptr<Parts> parts)
    : SendingSide(*parts),
      WatchingSide(*parts),
      CellularSide(*parts),
      UsageSide(*parts),
      FleetSide(*parts),
      PrivacySide(*parts),
      parts_(std::move(parts)) {}

Car::~Car() = default;

void Car::set_pose(const Pose& pose) { parts_->context.pose = pose; }

const std::optional<Pose>& Car::pose() const { return parts_->context.pose; }

void Car::set_shared_time(std::optional<wire::SharedTime> time) {
  parts_->context.shared_time = time && time->error <= wire::kSharedErrorMax ? time : std::nullopt;
}

void Car::note_clock_broken(Instant now) { parts_->leave_streams(now); }

void Car::on_direct(ByteView datagram, Instant arrived, Instant now) {
  parts_->count_airtime(datagram, now);
  parts_->through_channel(now, [&] { route_direct(*parts_, datagram, arrived, now); });
}

void Car::tick(Instant now) {
  parts_->ticked_at = now;
  parts_->usage.advance(now);
  parts_->membership.enforce_trust(now);
  parts_->membership.follow_settings(now);
  parts_->outbound.send_held_pieces(now);
  if (parts_->outbound.sender && now >= parts_->outbound.sender->ends_at()) parts_->outbound.end_stream(now);
  parts_->link.tick(now);
  parts_->through_channel(now, [&] {
    if (parts_->outbound.sender) parts_->outbound.sender->tick(now);
    parts_->outbound.count_stream_bytes(now);
    parts_->inbound.tick(now);
    parts_->tick_depositor(now);
  });
}

Instant Car::next_wakeup() const {
  Instant next = std::min(parts_->link.next_wakeup(), parts_->context.channel.next_wakeup());
  next = std::min({next, parts_->depositor.next_wakeup(), parts_->inbound.views.next_wakeup()});
  if (parts_->outbound.sender) next = std::min(next, parts_->outbound.sender->next_wakeup());
  for (const Watch& watch : parts_->inbound.watches) next = std::min(next, watch.next_wakeup());
  return next;
}

Output& Car::output() { return parts_->context.output; }

Troubles& Car::troubles() { return parts_->context.troubles; }

const Counters<Counter>& Car::counters() const { return parts_->context.counters; }

void Car::restore(const std::vector<LedgerEntry>& entries, const std::vector<Bytes>& revocations) {
  parts_->usage.restore(entries);
  for (const Bytes& record : revocations) parts_->context.trust.apply_revocations(record);
  for (const Bytes& record : revocations) {
    if (wire::is_slip(record)) parts_->context.learn(record);
  }
  parts_->membership.follow_settings(parts_->ticked_at);
}

}  // namespace sidelink::car

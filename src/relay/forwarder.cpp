#include "relay/forwarder.h"

namespace sidelink::relay {
namespace {

constexpr Duration kCrossingMax = 40ms;  // the usual round trip to a car is shorter

}  // namespace

bool Forwarder::on_upload(Session& from, ByteView body, Moment moment) {
  const std::optional<wire::Upload> upload = wire::parse_upload(body);
  if (!upload) return false;
  const wire::Grant& grant = upload->grant;
  context_.counters.add(Counter::kUploads);
  context_.cell.observe(from.stream, wire::stamp(moment.now) - grant.sent, body.size(), moment.now);

  const Instant send_by = wire::unwrap(grant.send_by, moment.now);
  if (send_by < moment.now) from.refused_late = true;
  repair(from, {grant.receivers, send_by}, upload->packet, moment);
  if (grant.receivers.size() == kReceiversMax || send_by < moment.now) return true;
  const Cache::Key key{from.stream, from.car, upload->header.frame, upload->header.index};
  for (const Cache::Claim& claim : cache_.put(key, upload->packet))
    repair(from, claim, upload->packet, moment);
  return true;
}

bool Forwarder::on_release(Session& from, ByteView body, Moment moment) {
  const std::optional<wire::Release> release = wire::parse_release(body);
  if (!release) return false;
  const Cache::Claim claim{release->grant.receivers, wire::unwrap(release->grant.send_by, moment.now)};
  if (claim.send_by < moment.now) {
    from.refused_late = true;
    context_.counters.add(Counter::kRefusedLate, release->packets.size() * claim.receivers.size());
    return true;
  }
  for (const uint16_t index : release->packets) {
    const std::optional<ByteView> packet =
        cache_.claim({from.stream, from.car, release->frame, index}, claim);
    if (packet) repair(from, claim, *packet, moment);
  }
  return true;
}

void Forwarder::repair(const Session& from, const Cache::Claim& claim, ByteView packet, Moment moment) {
  if (claim.send_by < moment.now) return context_.counters.add(Counter::kRefusedLate, claim.receivers.size());
  for (const CarId receiver : claim.receivers) {
    Session* seat = route(from, receiver);
    if (seat == nullptr) continue;
    context_.counters.add(Counter::kRepairs);
    sessions_.send_repair(*seat, packet, {.send_by = claim.send_by, .arrived = moment.arrived}, moment.now);
  }
}

void Forwarder::on_probe(Session& seat, const wire::Probe& probe, Moment moment) {
  // A try makes the seat usable again, since its car may have left the stream and come back.
  if (probe.trying) seat.routed = true;
  // An answer will do for a try that was made while it was on its way.
  if (probe.trying && moment.arrived - seat.answered_at < kCrossingMax) return;
  if (probe.paid) return pass_on(seat, probe, moment);
  if (!probe.answer_wanted || !probe.feedback.empty() || probe.counter != seat.channel->newest()) return;
  hold(seat, probe, moment.arrived);
  pass_on_held(seat, moment);
}

void Forwarder::hold(Session& seat, const wire::Probe& probe, Instant arrived) const {
  seat.held = probe;
  seat.held->feedback = {};
  seat.held_until = kLongAgo;
  seat.echo = static_cast<uint16_t>(probe.counter);
  seat.echo_arrived = arrived;
  if (probe.trying) seat.revocation_version = probe.trying->revocation_version;
}

void Forwarder::note_prepaid(Session& seat, Moment moment) {
  seat.paid_until = moment.arrived + kProbeLife;
  pass_on_held(seat, moment);
}

// Sends the receiver's held probe on to its sender, if the sender has paid for that leg. The probe is kept
// until it is answered, so that if it is lost on the way, the sender can pay to have it sent again.
void Forwarder::pass_on_held(Session& seat, Moment moment) {
  if (!seat.held || moment.now < seat.held_until || moment.now > seat.paid_until ||
      moment.now - seat.echo_arrived > kProbeLife)
    return;
  seat.paid_until = kLongAgo;
  seat.held_until = moment.now + 3 * kCrossingMax;
  pass_on(seat, *seat.held, moment);
}

void Forwarder::pass_on(const Session& seat, const wire::Probe& probe, Moment moment) {
  Session* sender = route(seat, seat.sender);
  if (sender == nullptr) return;
  sessions_.send(*sender, {.reply = sessions_.take_reply(*sender, moment.now), .probe = probe},
                 {.send_by = moment.arrived + kWaitMax, .arrived = moment.arrived}, moment.now);
}

void Forwarder::on_answer(const Session& from, const wire::Answer& answer, Moment moment) {
  Session* seat = route(from, answer.car);
  if (seat == nullptr) return;
  wire::Reply reply = sessions_.take_reply(*seat, moment.now);
  if (answer.greeted) reply.greeting = {seat->name, context_.wall};
  sessions_.send(*seat, {.reply = reply, .answer = answer},
                 {.send_by = moment.arrived + kWaitMax, .arrived = moment.arrived}, moment.now);
  if (answer.echo) {
    seat->held.reset();
    seat->answered_at = moment.now;
  }
  if (answer.prepaid) note_prepaid(*seat, moment);
}

Session* Forwarder::route(const Session& from, CarId to) {
  Session* session = to == from.car ? nullptr : sessions_.route(from.stream, from.sender, to);
  if (session == nullptr) context_.counters.add(Counter::kNoRoute);
  return session;
}

}  // namespace sidelink::relay

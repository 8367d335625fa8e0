#include "relay/forwarder.h"

#include "relay/introductions.h"

namespace sidelink::relay {

bool Forwarder::on_upload(Session& from, ByteView body, Moment moment) {
  const std::optional<wire::Upload> upload = wire::parse_upload(body);
  if (!upload) return false;
  const wire::Grant& grant = upload->grant;
  context_.counters.add(Counter::kUploads);
  from.cell->observe(from.stream, wire::timestamp_of(moment.now) - grant.sent, body.size(), moment.now);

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
    sessions_.send_repair(*seat, packet, {.send_by = claim.send_by, .arrived = moment.arrived}, moment.now);
  }
}

void Forwarder::on_probe(Session& seat, const wire::Probe& probe, Moment moment) {
  keep_introduced(seat, probe, context_, moment.now);
  if (probe.trying) {
    seat.routed = true;  // its car may have left the stream and come back
    seat.revocation_version = probe.trying->revocation_version;
  }
  if (probe.urgent) {
    Session* sender = route(seat, seat.sender);
    if (sender == nullptr) return;
    sessions_.send(*sender, {sessions_.take_reply(*sender, moment.now), {probe}},
                   {.send_by = moment.arrived + kWaitMax, .arrived = moment.arrived});
  } else if (probe.answer_wanted && (!seat.held || probe.counter > seat.held->counter)) {
    const ByteView feedback =
        probe.trying || probe.feedback.size() > wire::kHeldFeedbackBytesMax ? ByteView{} : probe.feedback;
    seat.held = {moment.arrived, probe.counter, probe.trying, probe.credit_wanted,
                 Bytes(feedback.begin(), feedback.end())};
  }
}

// A probe is kept until it is answered, in case this reply is lost. Its feedback was paid for only once.
void Forwarder::reply(Session& to, const wire::Reply& reply, Moment moment) {
  wire::DownMessage message{reply};
  std::array<Bytes, kReceiversMax> feedbacks;
  for (const Sessions::Member& member :
       to.is_seat() ? std::span<const Sessions::Member>{} : sessions_.members(to.stream)) {
    if (member.sender != to.car || member.car == to.car || message.probes.size() == kReceiversMax) continue;
    std::optional<HeldProbe>& held = member.session->held;
    if (!held || !member.session->routed || moment.now - held->arrived > kProbeLife) continue;
    const Bytes& feedback = feedbacks[message.probes.size()] = std::exchange(held->feedback, {});
    message.probes.push_back({.answer_wanted = true,
                              .trying = held->trying,
                              .feedback = feedback,
                              .car = member.car,
                              .counter = held->counter,
                              .credit_wanted = held->credit_wanted,
                              .held = moment.now - held->arrived});
  }
  sessions_.send(to, message, {.arrived = moment.arrived});
}

void Forwarder::on_answer(const Session& from, const wire::Answer& answer, Moment moment) {
  Session* seat = route(from, answer.car);
  if (seat == nullptr) return;
  wire::Reply reply = sessions_.take_reply(*seat, moment.now);
  if (answer.greeted) reply.greeting = {seat->name, context_.wall};
  sessions_.send(*seat, {.reply = reply, .answer = answer},
                 {.send_by = moment.arrived + kWaitMax, .arrived = moment.arrived});
  if (seat->held && answer.echo == static_cast<uint16_t>(seat->held->counter)) seat->held.reset();
}

Session* Forwarder::route(const Session& from, CarId to) {
  Session* session = to == from.car ? nullptr : sessions_.route(from.stream, from.sender, to);
  if (session == nullptr) context_.counters.add(Counter::kNoRoute);
  return session;
}

}  // namespace sidelink::relay

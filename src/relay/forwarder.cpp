#include "relay/forwarder.h"

namespace sidelink::relay {

bool Forwarder::on_upload(CarId from, const wire::CellularDatagram& datagram, Moment moment) {
  const std::optional<wire::Upload> upload = wire::parse_upload(datagram.body);
  if (!upload) return false;
  const wire::Grant& grant = upload->grant;
  context_.counters.add(Counter::kUploads);
  context_.cell.observe(datagram.stream, wire::stamp(moment.now) - grant.sent, datagram.body.size(),
                        moment.now);

  const Binding binding{datagram.stream, from};
  const Instant send_by = wire::unwrap(grant.send_by, moment.now);
  repair(binding, {grant.receivers, send_by}, upload->packet, moment);
  if (grant.receivers.size() == kReceiversMax || send_by < moment.now) return true;
  const Cache::Key key{datagram.stream, from, upload->header.frame, upload->header.index};
  for (const Cache::Claim& claim : cache_.put(key, upload->packet))
    repair(binding, claim, upload->packet, moment);
  return true;
}

bool Forwarder::on_release(CarId from, const wire::CellularDatagram& datagram, Moment moment) {
  const std::optional<wire::Release> release = wire::parse_release(datagram.body);
  if (!release) return false;
  const Cache::Claim claim{release->grant.receivers, wire::unwrap(release->grant.send_by, moment.now)};
  if (claim.send_by < moment.now) {
    context_.counters.add(Counter::kRefusedLate, release->packets.size() * claim.receivers.size());
    return true;
  }
  for (const uint16_t index : release->packets) {
    const std::optional<ByteView> packet =
        cache_.claim({datagram.stream, from, release->frame, index}, claim);
    if (packet) repair({datagram.stream, from}, claim, *packet, moment);
  }
  return true;
}

void Forwarder::repair(const Binding& binding, const Cache::Claim& claim, ByteView packet, Moment moment) {
  if (claim.send_by < moment.now) return context_.counters.add(Counter::kRefusedLate, claim.receivers.size());
  for (const CarId receiver : claim.receivers) {
    Session* session = find(receiver, binding);
    if (session == nullptr) continue;
    context_.counters.add(Counter::kRepairs);
    Bytes datagram = sessions_.begin(*session, wire::Kind::kRepair, binding.stream);
    ByteWriter(datagram).put_bytes(packet);
    sessions_.send(*session, binding.stream,
                   {.bytes = std::move(datagram), .send_by = claim.send_by, .arrived = moment.arrived},
                   moment.now);
  }
}

bool Forwarder::carry(Session& from, const wire::CellularDatagram& datagram, const wire::Carried& carried,
                      Moment moment) {
  const bool to_sender = datagram.kind == wire::Kind::kFeedbackUp;
  const Binding binding{datagram.stream, to_sender ? carried.peer : from.car};
  from.bind(binding);
  Session* to = find(carried.peer, binding);
  if (to == nullptr) return false;
  Bytes bytes =
      sessions_.begin(*to, to_sender ? wire::Kind::kFeedbackDown : wire::Kind::kNoticeDown, binding.stream);
  ByteWriter out(bytes);
  wire::put_message(
      out, {sessions_.take_reply(*to, binding.stream, moment.now), wire::Carried{from.car, carried.sealed}});
  sessions_.send(*to, binding.stream,
                 {.bytes = std::move(bytes), .send_by = moment.arrived + kWaitMax, .arrived = moment.arrived},
                 moment.now);
  return true;
}

Session* Forwarder::find(CarId car, const Binding& binding) {
  Session* session = sessions_.find(car);
  if (session != nullptr && session->has(binding)) return session;
  context_.counters.add(Counter::kNoRoute);
  return nullptr;
}

}  // namespace sidelink::relay

#include "relay/admission.h"

namespace sidelink::relay {
namespace {

// At most this many attaches may wait, and as many invitations.
constexpr size_t kWaitingMax = 2048;

constexpr size_t kAnsweredMax = 200'000;

constexpr size_t kCrowd = 64;

// How many cars of a queue to let in at once. Each holds up repairs for about 0.1 ms, which is worth it when
// a dead relay's cars all need a path.
size_t turns_for(size_t waiting) { return std::min<size_t>((waiting + 7) / 8, 6); }

std::optional<wire::Probe> try_in(const wire::CellularDatagram& parsed) {
  const std::optional<wire::UpMessage> message = wire::parse_up_message(parsed);
  return message && message->probe->trying ? message->probe : std::nullopt;
}

}  // namespace

void Admission::on_attach(const Uplink& uplink) {
  if (attaches_.size() >= kWaitingMax) return context_.counters.add(Counter::kAttachesShed);
  attaches_.push_back({uplink.from, Bytes(uplink.bytes.begin(), uplink.bytes.end()), uplink.moment.arrived});
}

// The answer is billed at once, since only the relay knows of an answer that is lost.
void Admission::attach(const WaitingAttach& waiting, Instant now) {
  const wire::CellularDatagram parsed = *wire::parse_cellular(waiting.datagram);
  const std::optional<wire::Attach> attach = wire::parse_attach(parsed.body);
  const uint64_t name = wire::attach_name(waiting.datagram);
  if (!attach) return context_.counters.add(Counter::kMalformed);
  const bool fresh = parsed.site == context_.config.site && !answered_.contains(name);
  const auto proof = fresh ? known_cars_.check(*attach, waiting.datagram) : std::nullopt;
  if (!proof) return context_.counters.add(Counter::kUnauthentic);
  Session* session = sessions_.add({.car = attach->car,
                                    .sender = attach->car,
                                    .stream = parsed.stream,
                                    .address = waiting.from,
                                    .day = accounts_.day_for(parsed.day),
                                    .name = name,
                                    .echo = static_cast<uint16_t>(attach->number),
                                    .echo_arrived = waiting.arrived,
                                    .revocation_version = attach->revocation_version,
                                    .writer = attach->writer,
                                    .attach_number = attach->number,
                                    .credential = proof->credential},
                                   now);
  if (session == nullptr) return;
  remember(name);

  wire::Reply reply = sessions_.status(*session, now);
  reply.greeting = {++salt_last_, context_.wall};
  Bytes datagram = wire::begin_cellular(
      {.kind = wire::Kind::kAttached, .stream = parsed.stream, .site = parsed.site, .day = session->day});
  session->channel = proof->secret.write_attached(name, reply, datagram);
  session->echo = UINT16_MAX;
  accounts_.count_handshake(session->payer(), parsed.stream_on_day(),
                            {waiting.datagram.size(), datagram.size()}, now);
  context_.send({.to = waiting.from, .bytes = std::move(datagram)});
}

void Admission::remember(uint64_t name) {
  if (answered_order_.size() == kAnsweredMax) {
    answered_.erase(answered_order_.front());
    answered_order_.pop_front();
  }
  answered_.insert(name);
  answered_order_.push_back(name);
}

bool Admission::on_invitation(const Session& sender, const wire::Invitation& invitation, Moment moment) {
  const WaitingInvitation waiting{sender.stream, sender.car, invitation, moment.arrived};
  if (invitation.car == sender.car) return true;
  if (!invitation.credential || known_cars_.knows(*invitation.credential)) return seat(waiting, moment.now);
  if (invitations_.size() < kWaitingMax) {
    invitations_.push_back(waiting);
  } else {
    context_.counters.add(Counter::kAttachesShed);
  }
  return true;
}

// A seat of an earlier run of that car is of no more use.
Session* Admission::find_seat(const WaitingInvitation& waiting) {
  for (const Sessions::Member& member : sessions_.members(waiting.stream)) {
    if (member.car != waiting.invitation.car || member.sender != waiting.sender) continue;
    if (member.session->writer == waiting.invitation.writer) return member.session;
    sessions_.erase(member.session->id);
    break;
  }
  return nullptr;
}

bool Admission::seat(const WaitingInvitation& waiting, Instant now) {
  const wire::Invitation& invitation = waiting.invitation;
  const KnownCars::Car* car = known_cars_.find(invitation.car);
  if (car == nullptr) return false;
  Session* seat = find_seat(waiting);
  if (seat == nullptr) {
    seat = sessions_.add({.car = invitation.car,
                          .sender = waiting.sender,
                          .stream = waiting.stream,
                          .writer = invitation.writer},
                         now);
  }
  if (seat == nullptr) return true;
  seat->credential = car->credential;
  seat->counter_min = std::max(seat->counter_min, invitation.counter_min);
  if (!seat->proved) seat->last_heard = now;

  for (const WaitingRoom::Try& each : waiting_room_.take(waiting.stream, invitation.car, now)) {
    const wire::CellularDatagram parsed = *wire::parse_cellular(each.bytes());
    if (!open_with_new_keys(*seat, {each.from, each.bytes(), parsed, {each.arrived, now}})) continue;
    forwarder_.hold(*seat, *try_in(parsed), each.arrived);
    break;
  }
  forwarder_.note_prepaid(*seat, {waiting.arrived, now});
  return true;
}

Session* Admission::on_unopened_probe(const Uplink& uplink) {
  if (!try_in(uplink.parsed)) return nullptr;
  for (const Sessions::Member& member : sessions_.members(uplink.parsed.stream)) {
    if (member.car == uplink.parsed.car && member.session->is_seat() &&
        open_with_new_keys(*member.session, uplink))
      return member.session;
  }
  waiting_room_.keep(uplink.parsed, uplink.bytes, uplink.from, uplink.moment.arrived);
  return nullptr;
}

// A seat that has keys gets new ones only if its car has changed to another of the relay's keys.
bool Admission::open_with_new_keys(Session& seat, const Uplink& uplink) {
  const uint32_t counter = uplink.parsed.counter;
  const KnownCars::Car* car = known_cars_.find(seat.car);
  if (car == nullptr || counter < seat.counter_min || (seat.channel && counter <= seat.channel->newest()))
    return false;
  const wire::SeatName name{seat.stream, seat.sender, seat.writer};
  for (const wire::PairSecret& secret : car->secrets) {
    wire::Channel channel({secret.downlink_key(name, salt_last_ + 1), secret.probe_key(name)});
    if (!channel.open(uplink.bytes, counter)) continue;
    seat.channel = std::move(channel);
    seat.name = ++salt_last_;
    seat.counter_min = counter;
    sessions_.note_opened(seat, uplink);
    return true;
  }
  return false;
}

void Admission::tick(Instant now) {
  for (; !attaches_.empty() && now - attaches_.front().arrived > kWaitMax; attaches_.pop_front())
    context_.counters.add(Counter::kAttachesShed);
  for (size_t left = turns_for(attaches_.size()); left > 0 && invitations_.size() < kCrowd; --left) {
    attach(attaches_.front(), now);
    attaches_.pop_front();
  }
  for (size_t left = turns_for(invitations_.size()); left > 0; --left) {
    known_cars_.introduce(*invitations_.front().invitation.credential);
    seat(invitations_.front(), now);
    invitations_.pop_front();
  }
}

Instant Admission::next_wakeup() const {
  return !invitations_.empty() ? invitations_.front().arrived
         : !attaches_.empty()  ? attaches_.front().arrived
                               : kNever;
}

}  // namespace sidelink::relay

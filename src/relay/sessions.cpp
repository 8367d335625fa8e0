#include "relay/sessions.h"

namespace sidelink::relay {
namespace {

constexpr size_t kWaitingMax = 2048;
constexpr size_t kAnsweredMax = 200'000;
constexpr Duration kRoundPeriod = 2s;  // and so the life of a session that is never proved
constexpr Duration kIdleMax = 20s;
constexpr int kSessionsPerTick = 64;

}  // namespace

void Sessions::on_attach(const Address& from, ByteView datagram, Instant arrived) {
  if (waiting_.size() >= kWaitingMax) return context_.counters.add(Counter::kAttachesShed);
  waiting_.push_back({from, Bytes(datagram.begin(), datagram.end()), arrived});
}

void Sessions::attach(const Waiting& waiting, Instant now) {
  const wire::CellularDatagram parsed = *wire::parse_cellular(waiting.datagram);
  const wire::Trust& trust = context_.config.city->trust;
  const uint64_t name = wire::handshake_name(parsed.body);
  if (parsed.site != context_.config.site || answered_.contains(name)) {
    return context_.counters.add(Counter::kUnauthentic);
  }
  if (sessions_.size() >= context_.config.cars_max) return context_.counters.add(Counter::kLimitReached);

  const std::optional<wire::Responder> responder =
      wire::Responder::read_first(context_.config.identity, trust, context_.wall, parsed.header, parsed.body);
  const std::optional<wire::Attach> attach =
      responder ? wire::parse_attach(responder->payload()) : std::nullopt;
  if (!attach || responder->peer().role != wire::Role::kCar)
    return context_.counters.add(Counter::kUnauthentic);
  remember(name);
  const CarId car{responder->peer().id};
  accounts_.note_car_clocks(car, attach->clocks, now);

  uint32_t id = 0;
  while (id == 0 || sessions_.contains(id)) id = static_cast<uint32_t>(context_.entropy.next());
  const wire::RelayStatus status{context_.draining, backhaul_.isolated(now),
                                 attach->peer_site != kNoSite && !backhaul_.reaches(attach->peer_site, now)};
  Bytes datagram = wire::begin_cellular({wire::Kind::kAttached, parsed.stream, context_.config.site});
  const wire::SessionKeys keys =
      responder->write_second(wire::encode(wire::Attached{id, wire::stamp(now), status,
                                                          trust.revocation_version(), accounts_.time()}),
                              context_.entropy, datagram);
  accounts_.count_handshake(name, car, parsed.stream, {waiting.datagram.size(), datagram.size()},
                            attach->clocks.day, now);
  sessions_.emplace(
      id,
      Session{id, car, attach->writer, responder->peer(), wire::Channel(keys), waiting.from, now, {}, name});
  rounds_.emplace_back(now + kRoundPeriod, id);
  context_.send({.to = waiting.from, .bytes = std::move(datagram)});
}

void Sessions::remember(uint64_t name) {
  if (answered_order_.size() == kAnsweredMax) {
    answered_.erase(answered_order_.front());
    answered_order_.pop_front();
  }
  answered_.insert(name);
  answered_order_.push_back(name);
}

Session* Sessions::open(const Address& from, const wire::CellularDatagram& parsed, ByteView datagram,
                        Instant arrived, Instant now) {
  Session* session = find(parsed.session);
  if (session == nullptr || !session->channel.open(datagram, parsed.counter)) {
    context_.counters.add(Counter::kUnauthentic);
    return nullptr;
  }
  if (!session->proved) prove(*session);
  if (parsed.counter == session->channel.newest()) {
    session->address = from;
    // A held datagram can prove a session after its successor, so downlinks follow the one that is in use.
    by_car_[session->car] = session;
  }
  session->last_heard = std::max(session->last_heard, arrived);
  accounts_.count_received(session->car, parsed.stream, datagram.size(), parsed.day, now);
  return session;
}

void Sessions::prove(Session& session) {
  session.proved = true;
  accounts_.note_handshake_proved(session.handshake_name);
  // One older session lingers, because datagrams sealed for it may still be on their way.
  if (Session* older = std::exchange(by_car_[session.car], &session)) {
    session.predecessor = older->id;
    const Session* oldest = find(older->predecessor);
    if (oldest != nullptr && oldest != &session && oldest->car == session.car) erase(oldest->id);
  }
  context_.counters.add(Counter::kAttaches);
}

Bytes Sessions::begin(const Session& session, wire::Kind kind, StreamId stream) const {
  return wire::begin_cellular(
      {kind, stream, context_.config.site, 0, session.channel.counter(), accounts_.day_mark()},
      context_.buffers.take());
}

void Sessions::send(Session& session, StreamId stream, Send send, Instant now) {
  session.channel.seal(send.bytes);
  accounts_.count_sent(session.car, stream, send.bytes.size(), now);
  send.to = session.address;
  send.session = session.id;
  context_.send(std::move(send));
}

void Sessions::note_unsent(const Send& send) {
  const Session* session = find(send.session);
  if (session == nullptr) return;
  const StreamId stream = wire::parse_cellular(send.bytes)->stream;
  accounts_.take_back(session->car, stream, send.bytes.size());
}

Session* Sessions::find(uint32_t id) {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : &found->second;
}

Session* Sessions::find(CarId car) {
  const auto found = by_car_.find(car);
  return found == by_car_.end() ? nullptr : found->second;
}

void Sessions::erase(uint32_t id) {
  const Session& session = sessions_.at(id);
  if (find(session.car) == &session) by_car_.erase(session.car);
  sessions_.erase(id);
}

void Sessions::end_invalid() {
  for (const auto& [due, id] : rounds_) {
    const Session* session = find(id);
    if (session == nullptr || context_.config.city->trust.still_valid(session->credential, context_.wall))
      continue;
    context_.counters.add(Counter::kSessionsRevoked);
    erase(id);
  }
}

void Sessions::tick(Instant now) {
  for (; !waiting_.empty() && now - waiting_.front().arrived > kWaitMax; waiting_.pop_front()) {
    context_.counters.add(Counter::kAttachesShed);
  }
  if (!waiting_.empty()) {
    attach(waiting_.front(), now);
    waiting_.pop_front();
  }

  for (int i = 0; i < kSessionsPerTick && !rounds_.empty() && now >= rounds_.front().first; ++i) {
    const uint32_t id = rounds_.front().second;
    rounds_.pop_front();
    const Session* session = find(id);
    if (session == nullptr) continue;
    if (!context_.config.city->trust.still_valid(session->credential, context_.wall)) {
      context_.counters.add(Counter::kSessionsRevoked);
      erase(id);
    } else if (!session->proved || now - session->last_heard > kIdleMax) {
      erase(id);
    } else {
      rounds_.emplace_back(now + kRoundPeriod, id);
    }
  }
}

Instant Sessions::next_wakeup() const {
  if (!waiting_.empty()) return waiting_.front().arrived;
  return rounds_.empty() ? kNever : rounds_.front().first + 50ms;
}

}  // namespace sidelink::relay

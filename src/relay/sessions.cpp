#include "relay/sessions.h"

namespace sidelink::relay {
namespace {

constexpr size_t kWaitingMax = 2048;
constexpr size_t kAnsweredMax = 200'000;
constexpr Duration kRoundPeriod = 2s;  // and so the life of a session that is never proved
constexpr Duration kIdleMax = 20s;
constexpr int kSessionsPerTick = 64;
constexpr size_t kBindingsMax = 16;  // more streams than one car can be in

}  // namespace

void Session::bind(const Binding& binding) {
  if (has(binding)) return;
  unbind(binding.stream);
  if (bindings.size() == kBindingsMax) bindings.erase(bindings.begin());
  bindings.push_back(binding);
}

void Session::unbind(StreamId stream) {
  const auto found = std::ranges::find(bindings, stream, &Binding::stream);
  if (found != bindings.end()) bindings.erase(found);
}

void Sessions::on_attach(const Address& from, ByteView datagram, Instant arrived) {
  if (waiting_.size() >= kWaitingMax) return context_.counters.add(Counter::kAttachesShed);
  waiting_.push_back({from, Bytes(datagram.begin(), datagram.end()), arrived});
}

void Sessions::attach(const Waiting& waiting, Instant now) {
  const wire::CellularDatagram parsed = *wire::parse_cellular(waiting.datagram);
  const std::optional<wire::Attach> attach = wire::parse_attach(parsed.body);
  const uint64_t name = wire::attach_name(waiting.datagram);
  if (!attach) return context_.counters.add(Counter::kMalformed);
  if (sessions_.size() >= context_.config.cars_max) return context_.counters.add(Counter::kLimitReached);
  const bool fresh = parsed.site == context_.config.site && !answered_.contains(name);
  const auto proof = fresh ? known_cars_.check(*attach, waiting.datagram) : std::nullopt;
  if (!proof) return context_.counters.add(Counter::kUnauthentic);
  remember(name);

  uint32_t id = 0;
  while (id == 0 || sessions_.contains(id)) id = static_cast<uint32_t>(context_.entropy.next());
  const Day day = accounts_.day_for(parsed.day);
  wire::Attached answer{id, static_cast<uint32_t>(context_.entropy.next()), context_.wall,
                        status(attach->revocation_version, now)};
  answer.reply.echo = static_cast<uint16_t>(attach->number);
  answer.reply.held = now - waiting.arrived;
  Bytes datagram = wire::begin_cellular(
      {.kind = wire::Kind::kAttached, .stream = parsed.stream, .site = context_.config.site, .day = day});
  sessions_.emplace(id, Session{.id = id,
                                .car = attach->car,
                                .channel = proof->secret.write_attached(name, answer, datagram),
                                .address = waiting.from,
                                .last_heard = now,
                                .day = day,
                                .echo = UINT16_MAX,
                                .revocation_version = attach->revocation_version,
                                .writer = attach->writer,
                                .attach_number = attach->number,
                                .handshake_name = name,
                                .credential = proof->credential});
  accounts_.count_handshake({attach->car, id, name}, parsed.stream_on_day(),
                            {waiting.datagram.size(), datagram.size()}, now);
  rounds_.emplace_back(now + kRoundPeriod, id);
  context_.send({.to = waiting.from, .bytes = std::move(datagram)});
}

wire::Reply Sessions::status(uint32_t revocation_version, Instant now) const {
  return {.unfit = context_.draining || context_.backlog.starved(now),
          .more_revocations = context_.config.city->trust.revocation_version() > revocation_version,
          .sent = wire::stamp(now),
          .room = context_.room(now)};
}

wire::Reply Sessions::take_reply(Session& session, StreamId stream, Instant now) const {
  wire::Reply reply = status(session.revocation_version, now);
  reply.echo = session.echo;
  reply.held = now - session.echo_arrived;
  reply.saved_report = std::exchange(session.saved_report, std::nullopt);
  reply.down_count = accounts_.down_count(session.payer(), on_day(stream, session.day));
  return reply;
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
  if (!std::exchange(session->proved, true)) {
    accounts_.note_handshake_proved(session->payer(), now);
    context_.counters.add(Counter::kAttaches);
  }
  if (parsed.counter == session->channel.newest()) {
    session->address = from;
    session->day = accounts_.day_for(parsed.day);
  }
  route_to(*session);
  session->last_heard = std::max(session->last_heard, arrived);
  last_heard_ = std::max(last_heard_, arrived);
  accounts_.count_received(session->payer(), parsed, datagram.size(), now);
  return session;
}

// Downlinks go to the newest session of the run that was heard last, in whatever order they were proved. That
// is the one which the car sends in.
void Sessions::route_to(Session& session) {
  Session*& routed = by_car_[session.car];
  Session* older = routed;
  const bool same_run = older != nullptr && older->writer == session.writer;
  if (same_run && older->attach_number >= session.attach_number) return;
  routed = &session;
  if (!same_run) return;
  for (const Binding& binding : older->bindings) session.bind(binding);
  // One older session lingers, because datagrams sealed for it may still be on their way.
  session.predecessor = older->id;
  const Session* oldest = find(older->predecessor);
  if (oldest != nullptr && oldest != &session && oldest->car == session.car) erase(oldest->id);
}

size_t Sessions::sender_count() const {
  return std::ranges::count_if(by_car_, [](const auto& entry) {
    return std::ranges::count(entry.second->bindings, entry.first, &Binding::sender) > 0;
  });
}

Bytes Sessions::begin(const Session& session, wire::Kind kind, StreamId stream) const {
  return wire::begin_cellular({kind, stream, context_.config.site, 0, session.channel.counter(), session.day},
                              context_.buffers.take());
}

void Sessions::send(Session& session, StreamId stream, Send send, Instant now) {
  session.channel.seal(send.bytes);
  accounts_.count_sent(session.payer(), on_day(stream, session.day), send.bytes.size(), now);
  send.to = session.address;
  send.session = session.id;
  context_.send(std::move(send));
}

void Sessions::note_unsent(const Send& send) {
  const Session* session = find(send.session);
  if (session == nullptr) return;
  accounts_.take_back(session->payer(), wire::parse_cellular(send.bytes)->stream_on_day(), send.bytes.size());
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
  accounts_.note_session_ended(id);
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

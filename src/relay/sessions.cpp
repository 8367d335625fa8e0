#include "relay/sessions.h"

#include "relay/renewals.h"
#include "relay/spending.h"

namespace sidelink::relay {
namespace {

constexpr uint8_t kRecordsAskedMax = 64;
// Each session is looked at this often, so one that is never proved lasts at least this long.
constexpr Duration kRoundPeriod = 2s;

constexpr Duration kIdleMax = 20s;
constexpr int kSessionsPerTick = 64;
constexpr size_t kRoundsAhead = 3;

// One sender in one stream may have this many sessions of its own, and this many seats for its receivers.
// That is more than are in use, because old ones linger for a while.
constexpr size_t kOfEachKindMax = 2 * kReceiversMax;

// A car has a session for each stream, and old ones linger. This only bounds the memory.
constexpr size_t kSessionsPerCar = 4;
constexpr size_t kSessionsSpare = 1024;

}  // namespace

Session* Sessions::add(Session session, Instant now) {
  make_room_for(session);
  if (!session.is_seat()) session.cell = context_.commons.cells.unnamed();
  if (!has_place_for(session.car) || context_.commons.ledger_full ||
      sessions_.size() >= kSessionsPerCar * context_.config.cars_max + kSessionsSpare) {
    context_.counters.add(Counter::kLimitReached);
    return nullptr;
  }
  do {
    session.id = ++id_last_;
  } while (session.id == 0 || sessions_.contains(session.id));
  session.last_heard = now;
  Session& added = *(sessions_[id_last_] = std::make_unique<Session>(std::move(session)));
  set_served(added, true);
  auto& members = by_stream_[added.stream];
  members.insert(members.begin(), {added.car, added.sender, &added});
  rounds_.emplace_back(now + kRoundPeriod, added.id);
  return &added;
}

bool Sessions::has_place_for(CarId car) const {
  return context_.commons.served.size() < context_.config.cars_max || context_.commons.served.find(car);
}

void Sessions::set_served(Session& session, bool served) {
  if (std::exchange(session.served, served) == served) return;
  context_.commons.served.change(session.car, [&](auto& counts) {
    int& count = counts[session.car];
    count += served ? 1 : -1;
    if (count == 0) counts.erase(session.car);
  });
}

void Sessions::close(Session& session) {
  session.routed = session.turned_away = false;
  session.closed = true;
  set_served(session, false);
}

// Replays can only push out sessions that nothing is routed to.
void Sessions::make_room_for(const Session& session) {
  const auto worth = [](const Session* each) { return std::pair(each->routed, each->last_heard); };
  const Session* least = nullptr;
  size_t count = 0;
  for (const Member& member : members(session.stream)) {
    if (member.sender != session.sender || member.session->is_seat() != session.is_seat()) continue;
    ++count;
    if (least == nullptr || worth(member.session) < worth(least)) least = member.session;
  }
  if (count >= kOfEachKindMax) erase(least->id);
}

Session* Sessions::open(const Uplink& uplink) {
  const wire::CellularDatagram& parsed = uplink.parsed;
  const bool is_probe = parsed.kind == wire::Kind::kProbeUp;
  for (const Member& member : members(parsed.stream)) {
    if (member.car != (is_probe ? parsed.car : member.sender)) continue;
    Session& session = *member.session;
    if (session.is_seat() != is_probe || !session.channel || parsed.counter < session.counter_min ||
        !session.channel->open(uplink.bytes, parsed.counter))
      continue;
    note_opened(session, uplink);
    return &session;
  }
  return nullptr;
}

void Sessions::note_opened(Session& session, const Uplink& uplink) {
  const auto [arrived, now, doubt] = uplink.moment;
  if (!session.proved) prove(session);
  session.turned_away = !session.served && !has_place_for(session.car);
  if (session.turned_away) context_.counters.add(Counter::kLimitReached);
  set_served(session, !session.turned_away);
  if (uplink.parsed.counter == session.channel->newest()) {
    session.address = uplink.from;
    session.day = accounts_.day_for(uplink.parsed.day);
  }
  session.last_heard = std::max(session.last_heard, arrived);
  last_heard_ = std::max(last_heard_, arrived);
  accounts_.count_received(session.payer(), uplink.parsed,
                           uplink.bytes.size() + context_.tariff(session.tariff).header_bytes, now);
}

// Downlinks go to a sender's newest session, in whatever order its sessions were proved. That is the one
// which it sends in.
void Sessions::prove(Session& session) {
  session.proved = true;
  session.renewal_waits = renewal_for(session.credential, context_) != nullptr;
  context_.counters.add(session.is_seat() ? Counter::kSeats : Counter::kAttaches);
  Session* other = route(session.stream, session.sender, session.car);
  session.routed = other == nullptr || other->attach_number <= session.attach_number;
  if (other != nullptr) other->routed = !session.routed;
  if (other != nullptr) session.has_viewers = other->has_viewers;
  if (Session* sender = session.is_seat() ? route(session.stream, session.sender, session.sender) : nullptr)
    sender->has_viewers = true;
}

wire::Reply Sessions::status(const Session& session, Instant now) const {
  wire::Reply reply{
      .unfit = context_.draining || context_.backlog.starved(now) ||
               !context_.config.city->trust.still_valid(context_.config.identity.credential, context_.wall),
      .more_revocations = session.renewal_waits || has_news(session),
      .echo = session.echo,
      .held = now - session.echo_arrived};
  if (!session.is_seat()) reply.status = {wire::timestamp_of(now), context_.room(session.cell->room(now))};
  return reply;
}

wire::Reply Sessions::take_reply(Session& session, Instant now) const {
  session.day = accounts_.day_after_midnight(session.day, now);
  wire::Reply reply = status(session, now);
  reply.refused_late = std::exchange(session.refused_late, false);
  reply.saved_report = std::exchange(session.saved_report, std::nullopt);
  reply.unsaved = context_.ledger_lags(session.car, now);
  reply.deposit_saved = std::exchange(session.deposit_saved, false);
  if (std::exchange(session.earlier_wanted, false))
    reply.earlier_counts = context_.commons.unsaved.take_earlier(session.car, session.writer);
  reply.has_earlier = reply.unsaved && !reply.deposit_saved &&
                      accounts_.has_earlier_counts(session.payer(), on_day(session.stream, session.day));
  // Beside an acknowledgement, those take the count's room in kReplyBytesMax.
  if (!reply.saved_report || !(reply.unsaved || reply.deposit_saved))
    reply.down_count = accounts_.down_count(session.payer(), on_day(session.stream, session.day));
  if (reply.has_earlier && reply.down_count > wire::kDownCountMax >> 7) reply.down_count.reset();
  return reply;
}

Bytes Sessions::begin(const Session& session, wire::Kind kind) const {
  return wire::begin_cellular({.kind = kind,
                               .stream = session.stream,
                               .site = context_.config.site,
                               .counter = session.channel->counter(),
                               .day = session.day},
                              context_.buffers.take());
}

void Sessions::send(Session& session, const wire::DownMessage& message, Send send) {
  if (session.turned_away) return;
  if (message.reply.greeting) session.awaits_greeting = false;
  if (session.awaits_greeting) return context_.counters.add(Counter::kNoRoute);
  send.bytes = begin(session, message.kind());
  ByteWriter out(send.bytes);
  wire::put_message(out, message);
  seal_and_send(session, std::move(send));
}

void Sessions::send_repair(Session& session, ByteView packet, Send send, Instant now) {
  if (session.awaits_greeting || session.turned_away) return context_.counters.add(Counter::kNoRoute);
  context_.counters.add(Counter::kRepairs);
  session.day = accounts_.day_after_midnight(session.day, now);
  send.bytes = begin(session, wire::Kind::kRepair);
  ByteWriter(send.bytes).put_bytes(packet);
  seal_and_send(session, std::move(send));
}

void Sessions::seal_and_send(Session& session, Send send) {
  session.channel->seal(send.bytes);
  send.to = session.address;
  send.charge = charge(session, send.bytes.size());
  context_.send(std::move(send));
}

Charge Sessions::charge(Session& session, size_t datagram_bytes) const {
  const size_t bytes = context_.tariff(session.tariff).billed(datagram_bytes);
  session.uncounted_bytes += bytes;
  return {session.payer(), on_day(session.stream, session.day), bytes};
}

// Its stream's entry is still in the processor's cache, and the table of numbers is not.
void Sessions::note_left(Charge charge, Instant now) {
  const std::span<const Member> all = members(on_day(charge.stream, {}));
  const auto payer = std::ranges::find_if(all, [&](const Member& each) {
    return each.car == charge.payer.car && each.session->id == charge.payer.id;
  });
  if (payer != all.end())
    payer->session->uncounted_bytes -= charge.bytes;
  else
    charge.payer.id = 0;
  accounts_.count_sent(charge, now);
}

// Downlinks that were cut up before their car could tell of it were charged too few headers. Those are what
// the car's copy of our count has beyond all that we have charged, whether or not that has been counted yet.
void Sessions::count_fragments(const Session& session, const wire::UsageReport& report, Instant now) {
  if (session.tariff.mtu == 0) return;
  const Payer payer = session.payer();
  for (const wire::ReportEntry& entry : report.entries) {
    if (entry.side != Side::kRelay || entry.writer != WriterId{payer.handshake}) continue;
    const uint64_t charged = accounts_.down_count(payer, entry.stream) + session.uncounted_bytes;
    if (charged > 0 && entry.down > charged)
      accounts_.count_sent({payer, entry.stream, entry.down - charged}, now);
  }
}

Session* Sessions::find(uint32_t id) {
  const auto found = sessions_.find(id);
  return found == sessions_.end() ? nullptr : found->second.get();
}

std::span<const Sessions::Member> Sessions::members(StreamId stream) const {
  const auto found = by_stream_.find(stream);
  return found == by_stream_.end() ? std::span<const Member>{} : found->second;
}

Session* Sessions::route(StreamId stream, CarId sender, CarId car) const {
  for (const Member& member : members(stream)) {
    if (member.car == car && member.sender == sender && member.session->routed) return member.session;
  }
  return nullptr;
}

std::vector<CarId> Sessions::cars() const {
  std::vector<CarId> cars;
  for (const auto& [id, session] : sessions_) {
    if (session->routed) cars.push_back(session->car);
  }
  return cars;
}

// A car that only asks for revocations attaches too, but invites nobody.
size_t Sessions::sender_count() const {
  return std::ranges::count_if(sessions_, [&](const auto& entry) {
    const Session& session = *entry.second;
    const auto invited = [&](const Member& each) {
      return each.sender == session.car && each.car != session.car;
    };
    return session.routed && !session.is_seat() && std::ranges::any_of(members(session.stream), invited);
  });
}

void Sessions::erase(uint32_t id) {
  Session& session = *sessions_.at(id);
  set_served(session, false);
  auto& members = by_stream_.at(session.stream);
  members.erase(std::ranges::find(members, &session, &Member::session));
  if (members.empty()) by_stream_.erase(session.stream);
  accounts_.note_session_ended(id);
  sessions_.erase(id);
}

bool Sessions::end_if_invalid(const Session& session) {
  if (context_.config.city->trust.still_valid(session.credential, context_.wall)) return false;
  context_.counters.add(Counter::kSessionsRevoked);
  erase(session.id);
  return true;
}

void Sessions::review_renewals() {
  for (auto& [id, session] : sessions_)
    session->renewal_waits = renewal_for(session->credential, context_) != nullptr;
}

void Sessions::end_invalid() {
  for (const auto& [due, id] : rounds_) {
    Session* session = find(id);
    if (session == nullptr || end_if_invalid(*session) || !session->concerns) continue;
    session->records_asked = 0;
    session->record_waits = news_for(*session).has_value();
  }
}

void Sessions::note_concerns(Session& session, const wire::Concerns& concerns, uint32_t counter) const {
  if (counter < session.concerns_counter) return;
  const auto version_in = [](const wire::Concerns& told) {
    return told.holdings ? told.holdings->settings_version : 0;
  };
  if (version_in(concerns) > (session.concerns ? version_in(*session.concerns) : 0))
    context_.output.submissions.emplace_back().entries.push_back(to_entry(CarStanding{
        .car = session.car, .serial = session.credential.serial, .settings_version = version_in(concerns)}));
  session.concerns = concerns;
  session.concerns_counter = counter;
  session.record_waits = news_for(session).has_value();
}

// Revocations and keys go before slips. A car that keeps refusing a slip is not made to pay for it for ever.
std::optional<Bytes> Sessions::news_for(const Session& session) const {
  if (!session.concerns) return {};
  if (std::optional<Bytes> record = context_.config.city->trust.news_for(*session.concerns)) return record;
  const auto& held = session.concerns->holdings;
  if (!held || !context_.config.slips || session.records_asked == kRecordsAskedMax) return {};
  if (std::optional<Bytes> slip = context_.config.slips->news_for(session.car, *held)) return slip;
  return month_news_for(session);
}

std::optional<Bytes> Sessions::month_news_for(const Session& session) const {
  if (!context_.config.spending || !session.concerns || !session.concerns->holdings) return {};
  return context_.config.spending->news_for(session.car, *session.concerns->holdings);
}

// A car that has told no concerns may not know that the fleet has slips.
bool Sessions::has_news(const Session& session) const {
  if (session.concerns) return session.record_waits;
  return context_.config.city->trust.revocation_version() > session.revocation_version ||
         context_.config.slips;
}

std::optional<Bytes> Sessions::take_news(Session& session) const {
  if (session.records_asked < kRecordsAskedMax) ++session.records_asked;
  return news_for(session);
}

void Sessions::end_under_withdrawn_keys() {
  const auto [current, previous] = context_.config.identity.exchange_public_keys();
  for (const auto& [due, id] : rounds_) {
    const Session* session = find(id);
    if (session != nullptr && session->channel && session->relay_key != current &&
        session->relay_key != previous)
      erase(id);
  }
}

// A quiet night and a cut network both end in silence. Only at night have the last cars said goodbye.
void Sessions::note_silent(const Session& session) {
  if (!session.proved || last_heard_ - session.last_heard > kRoundPeriod) return;
  if (session.closed) context_.counters.add(Counter::kLastCarsLeft);
  if (session.routed && session.has_viewers) context_.counters.add(Counter::kLastStreamsLost);
}

// The sessions of streams that were shed are in no cache, and may be many times those that are served.
void Sessions::prefetch_rounds() const {
  if (rounds_.size() <= 2 * kRoundsAhead) return;
  sessions_.prefetch_entry(rounds_[2 * kRoundsAhead].second);
  const auto next = sessions_.find(rounds_[kRoundsAhead].second);
  if (next != sessions_.end()) prefetch(next->second.get(), sizeof(Session));
}

void Sessions::tick(Instant now) {
  for (int i = 0; i < kSessionsPerTick && !rounds_.empty() && now >= rounds_.front().first; ++i) {
    const uint32_t id = rounds_.front().second;
    rounds_.pop_front();
    prefetch_rounds();
    Session* session = find(id);
    if (session == nullptr || end_if_invalid(*session)) continue;
    if (session->proved && now - session->last_heard < 2 * kRoundPeriod)
      context_.commons.runs.note_heard(session->car, session->writer, session->last_heard);
    if (!session->record_waits && month_news_for(*session)) {
      session->records_asked = 0;
      session->record_waits = true;
    }
    if (now - session->last_heard >= kRoundPeriod * 3 / 4) set_served(*session, false);
    if (now - session->last_heard >= (session->proved ? kIdleMax : kRoundPeriod)) {
      note_silent(*session);
      erase(id);
    } else {
      rounds_.emplace_back(now + kRoundPeriod, id);
    }
  }
}

Instant Sessions::next_wakeup() const { return rounds_.empty() ? kNever : rounds_.front().first + 50ms; }

}  // namespace sidelink::relay

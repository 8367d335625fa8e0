#include "car/path/relay_sessions.h"

#include "car/path/timing.h"

namespace sidelink::car {
namespace {

constexpr Tariff kPlainTariff;  // what a relay takes ours to be until it is told

using wire::Kind;

constexpr size_t kSessionsMax = 32;
constexpr size_t kSentMax = 128;
constexpr size_t kUnopenedMax = 32;

}  // namespace

bool RelaySessions::trusts(SiteId site) const {
  const wire::Site* known = context_.config.city->find(site);
  return known != nullptr && !context_.trust.revoked(wire::Role::kRelay, raw(site), known->key_serial);
}

void RelaySessions::drop_untrusted() {
  sessions_.remove_if([&](const RelaySession& session) { return !trusts(session.place.site); });
}

const std::optional<wire::PairSecret>& RelaySessions::secret_for(SiteId site) {
  static const std::optional<wire::PairSecret> kNone;
  if (!trusts(site)) return kNone;
  const wire::Identity& identity = context_.config.identity;
  const std::pair keys{identity.credential.exchange_key, context_.config.city->find(site)->key};
  Relay& relay = relays_[site];
  if (relay.keys != keys) relay = {keys, wire::PairSecret::agree(identity.exchange_keys(), keys.second)};
  return relay.secret;
}

std::optional<Bytes> RelaySessions::write_attach(const StreamAt& place, AttachedCounts counts,
                                                 ByteView deposit) {
  const auto& secret = secret_for(place.site);
  if (!secret) return {};
  const Tariff tariff = context_.tariff_down(place.site);
  const bool receipt_wanted = counts.has_value();
  return secret->write_attach(
      place.stream, usage_.today(), place.site,
      {context_.id(), context_.writer, attach_count_ + 1, context_.trust.revocation_version(),
       context_.config.identity.credential,
       usage_.counted_up(on_day(place.stream, usage_.today()), place.site),
       tariff == kPlainTariff ? std::nullopt : std::optional(tariff),
       std::move(counts).value_or(AttachedCounts::value_type()), deposit, receipt_wanted});
}

// A try may begin a new seat, which knows nothing of what an earlier one was told.
std::optional<Tariff> RelaySessions::tariff_to_tell(const StreamAt& place, bool trying) const {
  const RelaySession* session = find(place);
  const Tariff tariff = context_.tariff_down(place.site);
  const bool news_to_session = session != nullptr && tariff != session->tariff;
  const bool news_to_seat = (session == nullptr || trying) && tariff != kPlainTariff;
  return news_to_session || news_to_seat ? std::optional(tariff) : std::nullopt;
}

std::optional<wire::CellId> RelaySessions::cell_to_tell(const StreamAt& place, Instant now) {
  const auto session = std::ranges::find(sessions_, place, &RelaySession::place);
  if (session == sessions_.end() || place.sender != context_.id()) return {};
  const bool by_position = modems_cell_ == wire::kNoCell && context_.pose && !context_.pose->expired(now);
  const wire::CellId cell = by_position ? wire::cell_at(context_.pose->position()) : modems_cell_;
  if (std::exchange(session->cell, cell) != cell) session->cell_told_from = now;
  return session->answered < session->cell_told_from ? std::optional(cell) : std::nullopt;
}

wire::Origin RelaySessions::origin(const StreamAt& place) const {
  return wire::Origin{place.sender, context_.writer,
                      usage_.counted_up(on_day(place.stream, usage_.today()), place.site)};
}

void RelaySessions::send_attach(const StreamAt& place, Bytes datagram, Instant now) {
  const Sent sent{place, Kind::kAttach, ++attach_count_, wire::attach_name(datagram), now};
  transmit(sent, std::move(datagram), kNever);
}

const RelaySession* RelaySessions::find(const StreamAt& place) const {
  const auto found = std::ranges::find(sessions_, place, &RelaySession::place);
  return found == sessions_.end() ? nullptr : &*found;
}

StreamAt RelaySessions::answered_last(const StreamAt& place) const {
  const RelaySession* last = nullptr;
  for (const RelaySession& session : sessions_) {
    if (session.place.stream == place.stream && session.place.sender == place.sender &&
        session.place.site != place.site && (last == nullptr || session.answered > last->answered))
      last = &session;
  }
  return last == nullptr ? place : last->place;
}

std::optional<Bytes> RelaySessions::begin(const StreamAt& place, Kind kind) {
  const RelaySession* session = find(place);
  if (kind == Kind::kProbeUp ? !secret_for(place.site) : session == nullptr) return {};
  return wire::begin_cellular(
      {.kind = kind,
       .stream = place.stream,
       .car = context_.id(),
       .counter = kind == Kind::kProbeUp ? probe_counter_ : session->channel.counter(),
       .day = usage_.today()});
}

void RelaySessions::send(const StreamAt& place, Bytes datagram, Instant now, Instant send_by) {
  Sent sent{.place = place, .kind = *wire::kind_of(datagram), .at = now};
  if (sent.kind == Kind::kProbeUp) {
    SIDELINK_ASSERT(probe_counter_ < UINT32_MAX);
    sent.number = probe_counter_++;
    wire::Sealer(secret_for(place.site)->probe_key({place.stream, place.sender, context_.writer}))
        .seal(datagram, 0, datagram.size(), sent.number);
  } else {
    RelaySession& session = *std::ranges::find(sessions_, place, &RelaySession::place);
    sent.number = session.channel.counter();
    sent.name = raw(session.name);
    session.channel.seal(datagram);
  }
  transmit(sent, std::move(datagram), send_by);
}

void RelaySessions::transmit(Sent sent, Bytes datagram, Instant send_by) {
  busy_at_ = sent.at;
  sent.tariff = context_.tariff_down(sent.place.site);
  SIDELINK_ASSERT(datagram.size() <= wire::kDatagramBytesMax);
  if (sent.kind != Kind::kUpload && sent.kind != Kind::kRelease) sent_.push_back(sent);
  if (sent_.size() > kSentMax) sent_.pop_front();
  const Charge charge = usage_.charge_for(sent.place.site, datagram);
  context_.output.cellular.push_back({sent.place.site, std::move(datagram), send_by, charge});
}

// A greeting must echo an attach or a probe that has had no reply yet, so an old one begins nothing.
RelaySession* RelaySessions::open_greeting(const wire::CellularDatagram& parsed, const wire::Reply& reply,
                                           ByteView datagram) {
  const bool attached = parsed.kind == Kind::kAttached;
  const auto sent = std::ranges::find_if(sent_, [&](const Sent& each) {
    return each.kind == (attached ? Kind::kAttach : Kind::kProbeUp) && each.place.site == parsed.site &&
           each.place.stream == parsed.stream && static_cast<uint16_t>(each.number) == reply.echo;
  });
  if (!reply.greeting || sent == sent_.end() || !secret_for(parsed.site)) return nullptr;
  const StreamAt& place = sent->place;
  const WriterId name{attached ? sent->name : reply.greeting->salt};
  if (std::ranges::any_of(sessions_, [&](const auto& each) { return each.name == name; })) return nullptr;

  const wire::PairSecret& secret = *secret_for(parsed.site);
  std::optional<wire::Channel> channel;
  if (attached) {
    channel = secret.read_attached(sent->name, datagram);
  } else {
    const wire::Key key = secret.downlink_key({place.stream, place.sender, context_.writer}, raw(name));
    if (!channel.emplace(wire::SessionKeys{.receive = key}).open(datagram, parsed.counter)) return nullptr;
  }
  if (!channel) return nullptr;

  usage_.note_relay_time(reply.greeting->time);
  if (sessions_.size() == kSessionsMax)
    sessions_.erase(std::ranges::min_element(sessions_, {}, &RelaySession::last_heard));
  const auto older = std::ranges::find_if(sessions_, [&](const RelaySession& each) {
    return each.place == place && each.attach_number < sent->number;
  });
  RelaySession& session =
      *sessions_.insert(older, {place, name, std::move(*channel), sent->number, kLongAgo});
  session.owes_report = attached && std::ranges::count(sent_, place, &Sent::place) > 1;
  session.tariff = kPlainTariff;
  return &session;
}

void RelaySessions::keep_unopened(const wire::CellularDatagram& parsed, ByteView datagram, Instant arrived) {
  const auto awaits_greeting = [&](const Sent& each) {
    return each.trying && arrived - each.at < kFailoverMax && each.place.site == parsed.site &&
           each.place.stream == parsed.stream &&
           (find(each.place) == nullptr || find(each.place)->last_heard < each.at);
  };
  if (datagram.size() > wire::kDatagramBytesMax || std::ranges::none_of(sent_, awaits_greeting)) return;
  if (unopened_.size() == kUnopenedMax) unopened_.pop_front();
  unopened_.emplace_back(datagram.begin(), datagram.end());
}

// They are too late to be of use, but they were billed, and the relay's own count of them may not survive.
void RelaySessions::count_unopened(RelaySession& session) {
  std::erase_if(unopened_, [&](const Bytes& each) {
    const wire::CellularDatagram parsed = *wire::parse_cellular(each);
    if (parsed.site != session.place.site || parsed.stream != session.place.stream ||
        !session.channel.open(each, parsed.counter))
      return false;
    usage_.count_received(parsed, each.size(), session.name, {});
    return true;
  });
}

std::optional<RelaySessions::Delivery> RelaySessions::open(ByteView datagram, Instant arrived) {
  const std::optional<wire::CellularDatagram> parsed = wire::parse_cellular(datagram);
  std::optional<wire::DownMessage> message;
  if (parsed && wire::is_downlink(parsed->kind))
    message = parsed->kind == Kind::kRepair ? wire::DownMessage{} : wire::parse_down_message(*parsed);
  if (!message) {
    context_.counters.add(Counter::kMalformed);
    return {};
  }
  const auto opened = std::ranges::find_if(sessions_, [&](RelaySession& each) {
    return each.place.site == parsed->site && each.place.stream == parsed->stream &&
           each.channel.open(datagram, parsed->counter);
  });
  RelaySession* session =
      opened != sessions_.end() ? &*opened : open_greeting(*parsed, message->reply, datagram);
  if (session == nullptr) {
    context_.counters.add(Counter::kUnauthentic);
    keep_unopened(*parsed, datagram, arrived);
    return {};
  }
  session->last_heard = std::max(session->last_heard, arrived);
  if (opened == sessions_.end()) count_unopened(*session);
  const uint64_t billed =
      usage_.count_received(*parsed, datagram.size(), session->name, message->reply.down_count);
  Delivery delivery{parsed->kind, session->place, *message, parsed->body, arrived};
  if (parsed->kind != Kind::kRepair) take_in(*session, delivery);
  const wire::Reply& reply = message->reply;
  if (arrived - std::exchange(busy_at_, std::max(busy_at_, arrived)) >= kModemAsleep && message->answer &&
      reply.echo == session->echo && reply.held < wire::kHeldMax)
    delivery.idle_trip = arrived - session->answered - reply.held;
  delivery.header_bytes = billed - datagram.size();
  return delivery;
}

void RelaySessions::take_in(RelaySession& session, Delivery& delivery) {
  const wire::Reply& reply = delivery.message.reply;
  session.more_revocations = reply.more_revocations;
  session.has_earlier = reply.has_earlier;
  if (reply.status) {
    session.room = reply.status->room;
    session.clock.observe({reply.status->sent, wire::timestamp_of(delivery.arrived)});
  }
  const auto echoed = std::ranges::find_if(sent_, [&](const Sent& each) {
    return each.place == session.place && static_cast<uint16_t>(each.number) == reply.echo &&
           (each.kind == Kind::kAttach) == (delivery.kind == Kind::kAttached) &&
           (each.kind == Kind::kProbeUp || each.name == raw(session.name));
  });
  if (echoed == sent_.end()) return;
  delivery.asked = echoed->at;
  if (echoed->at >= session.answered) session.echo = reply.echo;
  session.answered = std::max(session.answered, echoed->at);
  session.answered_try = echoed->trying;
  session.tariff = echoed->tariff;
  if (echoed->at == session.question.sent && echoed->number == session.question.counter)
    session.question.answered = true;
  session.knows_our_city |= session.question.answered || reply.saved_report.has_value();
  if (reply.status) {
    session.clock.observe_trip(delivery.asked,
                               echoed->kind == Kind::kAttach ? std::nullopt : std::optional(echoed->number),
                               {reply.status->sent, wire::timestamp_of(delivery.arrived)}, reply.held);
  }
  sent_.erase(echoed);
  // The relay's clock may run fast, and a round trip must never seem shorter than it was.
  const Duration took =
      delivery.arrived - delivery.asked - reply.held + reply.held / wire::ClockBound::kDriftDivisor;
  if (reply.held < wire::kHeldMax && took > 0us) {
    delivery.round_trip = took;
    round_trip_.observe({delivery.asked, took});
  }
}

}  // namespace sidelink::car

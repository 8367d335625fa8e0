#include "car/path/relay_sessions.h"

namespace sidelink::car {
namespace {

constexpr size_t kRemembered = 16;  // sessions, unanswered attaches, and each session's heartbeats

template <typename T>
void remember(std::vector<T>& recent, const T& item) {
  if (recent.size() == kRemembered) recent.erase(recent.begin());
  recent.push_back(item);
}

}  // namespace

bool RelaySessions::trusts(SiteId site) const {
  const wire::Site* known = context_.config.city->find(site);
  return known != nullptr && !context_.trust.revoked(wire::Role::kRelay, raw(site), known->key_serial);
}

void RelaySessions::drop_untrusted() {
  sessions_.remove_if([&](const RelaySession& session) { return !trusts(session.site); });
  std::erase_if(attaching_, [&](const Attaching& attach) { return !trusts(attach.site); });
}

bool RelaySessions::known_at(SiteId site) const {
  const auto found = relays_.find(site);
  return found != relays_.end() && found->second.knows_us;
}

std::optional<Bytes> RelaySessions::write_attach(SiteId site, StreamId stream, bool with_credential) {
  if (!trusts(site)) return {};
  const wire::Identity& identity = context_.config.identity;
  const std::pair keys{identity.credential.exchange_key, context_.config.city->find(site)->key};
  Relay& relay = relays_[site];
  if (relay.keys != keys) relay = {keys, wire::PairSecret::agree(identity.exchange_keys(), keys.second)};
  if (!relay.secret) return {};
  return relay.secret->write_attach(
      stream, usage_.today(), site,
      {context_.id(), context_.writer, attach_count_ + 1, context_.trust.revocation_version(),
       with_credential ? std::optional(identity.credential) : std::nullopt});
}

void RelaySessions::send_attach(SiteId site, Bytes datagram, Instant now) {
  remember(attaching_, {site, ++attach_count_, wire::attach_name(datagram), now});
  relays_[site].knows_us = false;
  transmit(site, std::move(datagram), kNever);
}

std::optional<RelaySessions::Delivery> RelaySessions::on_attached(const wire::CellularDatagram& parsed,
                                                                  ByteView datagram, Instant arrived) {
  const std::optional<wire::Attached> answer = wire::parse_attached(parsed.body);
  const auto attach = std::ranges::find_if(attaching_, [&](const Attaching& each) {
    return answer && each.site == parsed.site && static_cast<uint16_t>(each.number) == answer->reply.echo;
  });
  if (!answer || attach == attaching_.end()) return {};
  Relay& relay = relays_[parsed.site];
  auto channel = relay.secret ? relay.secret->read_attached(attach->name, datagram) : std::nullopt;
  if (!channel) return {};

  relay.knows_us = true;
  usage_.note_relay_time(answer->time);
  usage_.count_received(parsed, datagram.size(), WriterId{attach->name}, std::nullopt);
  if (sessions_.size() == kRemembered)
    sessions_.erase(std::ranges::min_element(sessions_, {}, &RelaySession::last_heard));
  const auto older = std::ranges::find_if(
      sessions_, [&](const RelaySession& session) { return session.attach_number < attach->number; });
  RelaySession& session = *sessions_.insert(older, {parsed.site,
                                                    answer->session,
                                                    attach->number,
                                                    WriterId{attach->name},
                                                    std::move(*channel),

                                                    {},
                                                    arrived});
  Delivery delivery{parsed.kind, parsed.stream, parsed.site, {}, {}, answer->reply, attach->sent, arrived};
  attaching_.erase(attach);
  take_in(session, delivery);
  return delivery;
}

const RelaySession* RelaySessions::find(SiteId site) const {
  const auto found = std::ranges::find(sessions_, site, &RelaySession::site);
  return found == sessions_.end() ? nullptr : &*found;
}

void RelaySessions::send(SiteId site, wire::Kind kind, StreamId stream, ByteView body, Instant now,
                         Instant send_by) {
  RelaySession& session = *std::ranges::find(sessions_, site, &RelaySession::site);
  const uint32_t counter = session.channel.counter();
  if (kind != wire::Kind::kUpload && kind != wire::Kind::kRelease)
    remember(session.heartbeats, {static_cast<uint16_t>(counter), now});
  Bytes datagram = wire::begin_cellular({kind, stream, kNoSite, session.id, counter, usage_.today()});
  ByteWriter(datagram).put_bytes(body);
  session.channel.seal(datagram);
  transmit(site, std::move(datagram), send_by);
}

void RelaySessions::transmit(SiteId site, Bytes datagram, Instant send_by) {
  SIDELINK_ASSERT(datagram.size() <= wire::kDatagramBytesMax);
  context_.output.cellular.push_back({site, std::move(datagram), send_by});
  usage_.count_sent(context_.output.cellular.back());
}

std::optional<RelaySessions::Delivery> RelaySessions::open(ByteView datagram, Instant arrived) {
  const std::optional<wire::CellularDatagram> parsed = wire::parse_cellular(datagram);
  if (!parsed || !wire::is_downlink(parsed->kind)) {
    context_.counters.add(Counter::kMalformed);
    return {};
  }
  if (parsed->kind == wire::Kind::kAttached) {
    if (auto delivery = on_attached(*parsed, datagram, arrived)) return delivery;
  }
  const auto session = std::ranges::find_if(sessions_, [&](RelaySession& each) {
    return each.site == parsed->site && each.channel.open(datagram, parsed->counter);
  });
  if (session == sessions_.end()) {
    context_.counters.add(Counter::kUnauthentic);
    return {};
  }
  session->last_heard = std::max(session->last_heard, arrived);
  const std::optional<wire::DownMessage> message =
      wire::carries_reply(parsed->kind) ? wire::parse_down_message(*parsed) : std::nullopt;
  usage_.count_received(*parsed, datagram.size(), session->name,
                        message ? message->reply.down_count : std::nullopt);
  Delivery delivery{parsed->kind, parsed->stream, parsed->site, {}, parsed->body, {}, kLongAgo, arrived};
  if (parsed->kind == wire::Kind::kRepair) return delivery;

  if (!message) {
    context_.counters.add(Counter::kMalformed);
    return {};
  }
  delivery.reply = message->reply;
  if (message->carried) {
    delivery.from = message->carried->peer;
    delivery.payload = message->carried->sealed;
  }
  const auto echoed =
      std::ranges::find(session->heartbeats, delivery.reply.echo, &std::pair<uint16_t, Instant>::first);
  if (echoed != session->heartbeats.end()) {
    delivery.asked = echoed->second;
    session->heartbeats.erase(echoed);
  }
  take_in(*session, delivery);
  return delivery;
}

void RelaySessions::take_in(RelaySession& session, Delivery& delivery) {
  const wire::Reply& reply = delivery.reply;
  session.room = reply.room;
  session.more_revocations = reply.more_revocations;
  session.clock.observe({reply.sent, wire::stamp(delivery.arrived)});
  // The relay's clock may run fast, and a round trip must never seem shorter than it was.
  const Duration took =
      delivery.arrived - delivery.asked - reply.held + reply.held / wire::ClockBound::kDriftDivisor;
  if (delivery.asked != kLongAgo && reply.held < wire::kHeldMax && took > 0us) {
    delivery.round_trip = took;
    round_trip_.observe({delivery.asked, took});
  }
}

}  // namespace sidelink::car

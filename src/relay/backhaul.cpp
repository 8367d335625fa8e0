#include "relay/backhaul.h"

namespace sidelink::relay {
namespace {

constexpr Duration kPingPeriod = 100ms;
constexpr Duration kDialPeriod = 200ms;
constexpr size_t kPingsPerTick = 4;
constexpr size_t kAnswersMax = 4;

}  // namespace

Backhaul::Backhaul(Context& context, Instant now) : context_(context), ping_at_(now), last_echo_(now) {
  follow_city(now);
}

bool Backhaul::admits(const wire::Site& site) const {
  return site.id != context_.config.site &&
         !context_.config.city->trust.revoked(wire::Role::kRelay, raw(site.id), site.key_serial);
}

void Backhaul::follow_city(Instant now) {
  const wire::City& city = *context_.config.city;
  std::erase_if(peers_, [&](const auto& entry) {
    const wire::Site* site = city.find(entry.first);
    return site == nullptr || !admits(*site);
  });
  for (const wire::Site& site : city.sites) {
    if (!admits(site)) continue;
    Peer& peer = peers_[site.id];
    if (peer.site.key != site.key) {
      dial(peer = Peer{.site = site}, now);
    }
    peer.site = site;
    drop_lapsed(peer);
  }
}

void Backhaul::drop_lapsed(Peer& peer) const {
  const auto lapsed = [&](const Link& link) {
    return !context_.config.city->trust.still_valid(link.credential, context_.wall);
  };
  if (peer.in && lapsed(*peer.in)) peer.in.reset();
  std::erase_if(peer.answers, [&](const Answer& answer) { return lapsed(answer.link); });
}

// Peers judge a link by the credential that it was made with, so make new ones before that one lapses.
void Backhaul::note_new_identity() {
  for (auto& [site, peer] : peers_) {
    peer.dial.reset();
    peer.dial_wanted = true;
  }
}

void Backhaul::tick(Instant now) {
  if (now < ping_at_) return;
  // A few peers at a time, so that a round of pings never holds up a repair.
  const size_t count = std::min(kPingsPerTick, peers_.size());
  for (size_t i = 0; i < count; ++i) {
    auto next = peers_.upper_bound(ping_next_);
    if (next == peers_.end()) next = peers_.begin();
    ping_next_ = next->first;
    Peer& peer = next->second;
    drop_lapsed(peer);
    if (peer.dial_wanted || !reaches(next->first, now) || (peer.out && peer.out->channel.worn()))
      dial(peer, now);
    ping(peer, now);
  }
  ping_at_ = now + (count == 0 ? kPingPeriod
                               : kPingPeriod * static_cast<int>(count) / static_cast<int>(peers_.size()));
}

void Backhaul::dial(Peer& peer, Instant now) {
  if (now < peer.dial_at) return;
  peer.dial_at = now + kDialPeriod - 10ms;
  // The same bytes go out until they are answered, so a dead peer costs no cryptography.
  if (!peer.dial) {
    peer.dial.emplace(Dial{{context_.config.identity, peer.site.key, context_.entropy},
                           wire::begin_backhaul({.kind = wire::Kind::kLink, .from = context_.config.site})});
    Bytes payload;
    ByteWriter(payload).put(context_.incarnation);
    peer.dial->initiator.write_first(peer.dial->datagram, payload, peer.dial->datagram);
  }
  transmit(peer, peer.dial->datagram);
}

void Backhaul::ping(Peer& peer, Instant now) {
  Bytes body;
  ByteWriter out(body);
  wire::put_ping(out, {wire::stamp(now), ++peer.pings_sent, peer.ping_heard});
  send(peer.site.id, wire::Topic::kPing, body);
}

std::optional<Backhaul::Message> Backhaul::on_datagram(const Address& from, ByteView datagram,
                                                       Instant arrived, Instant now) {
  const std::optional<wire::BackhaulDatagram> parsed = wire::parse_backhaul(datagram);
  const auto found = parsed ? peers_.find(parsed->from) : peers_.end();
  if (found == peers_.end()) {
    context_.counters.add(Counter::kMalformed);
    return {};
  }
  Peer& peer = found->second;
  if (parsed->kind == wire::Kind::kLink) {
    on_link(peer, *parsed, from, now);
  } else if (parsed->kind == wire::Kind::kLinked) {
    on_linked(peer, *parsed, now);
  } else if (!open(peer, *parsed, datagram, now)) {
    context_.counters.add(Counter::kUnauthentic);
  } else {
    twin_watch_.note(parsed->from, peer.in->incarnation, from, now);
    const Message message{parsed->from, static_cast<wire::Topic>(plain_[0]), ByteView(plain_).subspan(1)};
    if (message.topic != wire::Topic::kPing) return message;
    on_ping(peer, message.body, arrived, now);
  }
  return {};
}

void Backhaul::on_link(Peer& peer, const wire::BackhaulDatagram& parsed, const Address& from, Instant now) {
  const uint64_t name = wire::handshake_name(parsed.body);
  if (peer.in && name == peer.in_name) return;
  const auto known = std::ranges::find(peer.answers, name, &Answer::name);
  if (known != peer.answers.end()) {
    // A twin at another address never hears the answer, so its repeated handshake is all that shows of it.
    twin_watch_.note(parsed.from, known->link.incarnation, from, now);
    return transmit(peer, known->datagram);
  }

  const std::optional<wire::Responder> responder = wire::Responder::read_first(
      context_.config.identity, context_.config.city->trust, context_.wall, parsed.header, parsed.body);
  if (!responder || responder->peer().role != wire::Role::kRelay ||
      responder->peer().id != raw(parsed.from)) {
    return context_.counters.add(Counter::kUnauthentic);
  }
  const auto number = static_cast<uint16_t>(context_.entropy.next());
  Bytes payload;
  ByteWriter(payload).put(context_.incarnation);
  ByteWriter(payload).put(number);
  Bytes datagram = wire::begin_backhaul({.kind = wire::Kind::kLinked, .from = context_.config.site});
  const wire::SessionKeys keys = responder->write_second(payload, context_.entropy, datagram);
  const auto incarnation = ByteReader(responder->payload()).get<WriterId>();
  if (peer.answers.size() == kAnswersMax) peer.answers.erase(peer.answers.begin());
  peer.answers.push_back({{wire::Channel(keys), responder->peer(), incarnation, number}, name, datagram});
  transmit(peer, std::move(datagram));
}

void Backhaul::on_linked(Peer& peer, const wire::BackhaulDatagram& parsed, Instant now) {
  if (!peer.dial) return;
  const std::optional<wire::Finished> finished = peer.dial->initiator.read_second(parsed.body);
  if (!finished) return context_.counters.add(Counter::kUnauthentic);
  ByteReader in(finished->payload);
  peer.out.emplace(Link{wire::Channel(finished->keys), {}, in.get<WriterId>(), in.get<uint16_t>()});
  peer.dial.reset();
  peer.dial_wanted = false;
  ping(peer, now);
}

bool Backhaul::open(Peer& peer, const wire::BackhaulDatagram& parsed, ByteView datagram, Instant now) {
  plain_.resize(parsed.body.size() - wire::kTagBytes);
  const auto opens = [&](Link& link) {
    return link.number == parsed.link && link.channel.open(datagram, parsed.counter, plain_);
  };
  if (peer.in && opens(*peer.in)) return true;
  const auto proved = std::ranges::find_if(peer.answers, [&](Answer& answer) { return opens(answer.link); });
  if (proved == peer.answers.end()) return false;

  if (!peer.in || peer.in->incarnation != proved->link.incarnation) {
    peer.clock = {};
    peer.ping_heard = 0;
  }
  peer.in = std::move(proved->link);
  peer.in_name = proved->name;
  peer.answers.erase(peer.answers.begin(), proved + 1);
  if (!peer.out || peer.out->incarnation != peer.in->incarnation) {
    peer.dial_at = kLongAgo;
    dial(peer, now);
  }
  return true;
}

void Backhaul::on_ping(Peer& peer, ByteView body, Instant arrived, Instant now) {
  const std::optional<wire::Ping> heard = wire::parse_ping(body);
  if (!heard) return context_.counters.add(Counter::kMalformed);
  // A sample so old that stamps may have wrapped since must not outbid a fresh one.
  if (arrived - peer.last_heard > 1min) peer.clock = {};
  peer.clock.observe({heard->sent, wire::stamp(arrived)});
  peer.ping_heard = heard->number;
  const bool was_silent = !reaches(peer.site.id, now);
  const bool progress =
      wire::ahead(heard->echo, peer.ping_echoed) > 0 && wire::ahead(peer.pings_sent, heard->echo) >= 0;
  if (progress) {
    peer.ping_echoed = heard->echo;
    peer.last_echo = arrived;
    last_echo_ = std::max(last_echo_, arrived);
  }
  // Answering at once makes a mended link known at both ends in a round trip, not in two periods.
  if (was_silent && now - arrived < kWaitMax && (progress || arrived - peer.last_heard > kPingPeriod / 2)) {
    ping(peer, now);
  }
  peer.last_heard = arrived;
}

void Backhaul::send(SiteId to, wire::Topic topic, ByteView body, Instant arrived) {
  const auto found = peers_.find(to);
  if (found == peers_.end() || !found->second.out) return;
  Link& link = *found->second.out;
  Bytes datagram = wire::begin_backhaul(
      {wire::Kind::kBackhaul, context_.config.site, link.number, link.channel.counter(), {}, body});
  ByteWriter out(datagram);
  out.put(topic);
  out.put_bytes(body);
  link.channel.seal(datagram, 0, 1 + body.size());
  SIDELINK_ASSERT(datagram.size() <= wire::kDatagramBytesMax);
  transmit(found->second, std::move(datagram), arrived);
}

void Backhaul::transmit(const Peer& peer, Bytes datagram, Instant arrived) {
  context_.send(
      {.to = peer.site.address, .peer = peer.site.id, .bytes = std::move(datagram), .arrived = arrived});
}

std::optional<wire::Stamp> Backhaul::to_clock_of(SiteId peer, Instant ours) const {
  const auto found = peers_.find(peer);
  if (found == peers_.end()) return {};
  const Peer& known = found->second;
  const bool same_run = known.in && known.out && known.in->incarnation == known.out->incarnation;
  if (!same_run || !known.clock.best() || ours - known.last_heard > 1min) return {};
  return known.clock.to_peer(wire::stamp(ours));
}

bool Backhaul::reaches(SiteId peer, Instant now) const {
  if (peer == context_.config.site) return true;
  const auto found = peers_.find(peer);
  return found != peers_.end() && now - found->second.last_echo <= kSilenceMax;
}

size_t Backhaul::reachable_count(Instant now) const {
  return std::ranges::count_if(peers_, [&](const auto& entry) { return reaches(entry.first, now); });
}

}  // namespace sidelink::relay

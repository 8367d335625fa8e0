#include "relay/backhaul.h"

namespace sidelink::relay {
namespace {

constexpr Duration kAnswerWait = 200ms;
constexpr Duration kReachedFor = 3s;  // the ledger greets a relay that it works with more often than this
constexpr Duration kUnlistedAnswerGap = 10ms;
constexpr size_t kHeldMax = 64;
constexpr size_t kAnswersMax = 4;
constexpr size_t kIntroducedMax = 16'384;

static_assert(9 + wire::kLinkStatusBytes + kLedgerMessageBytesMax + wire::kTagBytes <=
              wire::kDatagramBytesMax);

}  // namespace

bool Backhaul::admits(const wire::Site* site) const {
  return site != nullptr && site->id != context_.config.site &&
         !context_.config.city->trust.revoked(wire::Role::kRelay, raw(site->id), site->key_serial);
}

bool Backhaul::is_stranger(SiteId site) const {
  return site != context_.config.site && context_.config.city->find_relay(site) == nullptr;
}

Backhaul::Peer* Backhaul::find(SiteId site) {
  if (const auto found = peers_.find(site); found != peers_.end()) return &found->second;
  const wire::Site* known = context_.config.city->find_relay(site);
  return admits(known) ? &peers_.emplace(site, Peer{.site = *known}).first->second : nullptr;
}

void Backhaul::follow_city() {
  const wire::City& city = *context_.config.city;
  std::erase_if(peers_, [&](const auto& entry) {
    const wire::Site* site = city.find_relay(entry.first);
    return !admits(site) || site->key != entry.second.site.key;
  });
  for (auto& [site, peer] : peers_) {
    peer.site = *city.find_relay(site);
    peer.stranger = false;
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

void Backhaul::send(SiteId to, ByteView message, Instant now) {
  Peer* peer = find(to);
  if (peer == nullptr) return;
  if (peer->stranger) drop_lapsed(*peer);
  if (peer->stranger && !peer->in) return;
  if (!peer->out || peer->dial_wanted || now - peer->asked_at >= kAnswerWait || peer->out->channel.worn())
    dial(*peer, now);
  if (peer->out) {
    peer->unconfirmed_since = std::min(peer->unconfirmed_since, now);
    return seal(*peer, message, now);
  }
  if (peer->held.size() == kHeldMax) peer->held.pop_front();
  peer->held.emplace_back(now, Bytes(message.begin(), message.end()));
}

void Backhaul::introduce(SiteId to, std::span<const wire::Credential> cars, Instant now) {
  for (size_t next = 0; next < cars.size();) {
    Bytes message{wire::kIntroductionMark};
    ByteWriter out(message);
    while (next < cars.size() && message.size() + wire::kCredentialBytes <= kLedgerMessageBytesMax)
      wire::put_credential(out, cars[next++]);
    send(to, message, now);
  }
}

void Backhaul::on_introduction(ByteView credentials) {
  for (ByteReader in(credentials); context_.introduced.size() < kIntroducedMax;) {
    const wire::Credential credential = wire::get_credential(in);
    if (!in.ok()) return;
    context_.introduced.push_back(credential);
  }
}

void Backhaul::seal(Peer& peer, ByteView message, Instant now) {
  const wire::LinkStatus status{peer.in ? peer.in->number : uint16_t{0},
                                !message.empty() && now - peer.unconfirmed_since >= kAnswerWait};
  if (status.answer_wanted) peer.asked_at = std::min(peer.asked_at, now);
  Link& link = *peer.out;
  Bytes datagram = wire::begin_backhaul(
      {wire::Kind::kBackhaul, context_.config.site, link.number, link.channel.counter(), {}, message});
  const size_t header_bytes = datagram.size();
  ByteWriter out(datagram);
  wire::put_link_status(out, status);
  out.put_bytes(message);
  link.channel.seal(datagram, 0, datagram.size() - header_bytes);
  transmit(peer, std::move(datagram));
}

void Backhaul::dial(Peer& peer, Instant now) {
  if (now - peer.dialled_at < kAnswerWait) return;
  peer.dialled_at = now;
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

void Backhaul::on_datagram(const Address& from, ByteView datagram, Instant now) {
  const std::optional<wire::BackhaulDatagram> parsed = wire::parse_backhaul(datagram);
  Peer* peer = parsed ? find(parsed->from) : nullptr;
  if (parsed && (peer == nullptr ? is_stranger(parsed->from) : !peer->in && (peer->stranger || !peer->dial)))
    last_knock_ = now;
  // All strangers share a lane.
  if (peer == nullptr && parsed && parsed->kind == wire::Kind::kLink && is_stranger(parsed->from)) {
    if (!handshakes_.add({kNoSite, parsed->kind}, from, datagram, context_.entropy))
      context_.counters.add(Counter::kHandshakesShed);
    return;
  }
  if (peer == nullptr) return context_.counters.add(Counter::kMalformed);
  drop_lapsed(*peer);
  if (parsed->kind == wire::Kind::kBackhaul) {
    if (!open(*peer, from, *parsed, datagram, now)) return context_.counters.add(Counter::kUnauthentic);
    return on_sealed(*peer, from, now);
  }
  if (!needs_checking(*peer, from, *parsed, now)) return;
  if (!handshakes_.add({parsed->from, parsed->kind, from == peer->site.address_for_relays()}, from, datagram,
                       context_.entropy))
    context_.counters.add(Counter::kHandshakesShed);
}

// A handshake that has been answered gets the same answer again.
bool Backhaul::needs_checking(Peer& peer, const Address& from, const wire::BackhaulDatagram& parsed,
                              Instant now) {
  if (parsed.kind == wire::Kind::kLinked) return peer.dial.has_value();
  const uint64_t name = wire::handshake_name(parsed.body);
  if (peer.in && name == peer.in_name) return false;
  const auto known = std::ranges::find(peer.answers, name, &Answer::name);
  if (known == peer.answers.end()) return true;
  // A twin at another address never hears the answer, so its repeated handshake is all that shows of it.
  twin_detector_.note(parsed.from, known->link.incarnation, from, now);
  answer(peer, from, known->datagram, now);
  return false;
}

void Backhaul::tick(bool behind, Instant now) {
  if (handshakes_.empty() || (behind && now < worked_at_ + kBusyGap)) return;
  worked_at_ = now;
  const auto [from, datagram] = handshakes_.take();
  const wire::BackhaulDatagram parsed = *wire::parse_backhaul(datagram);
  Peer* peer = find(parsed.from);
  if (peer == nullptr && parsed.kind == wire::Kind::kLink && is_stranger(parsed.from)) {
    Peer stranger{.site = {.id = parsed.from}, .stranger = true};
    on_link(stranger, from, parsed, now);
    if (!stranger.answers.empty()) peers_.emplace(parsed.from, std::move(stranger));
    return;
  }
  if (peer == nullptr || !needs_checking(*peer, from, parsed, now)) return;
  parsed.kind == wire::Kind::kLink ? on_link(*peer, from, parsed, now) : on_linked(*peer, parsed, now);
}

void Backhaul::on_link(Peer& peer, const Address& from, const wire::BackhaulDatagram& parsed, Instant now) {
  const std::optional<wire::Responder> responder = wire::Responder::read_first(
      context_.config.identity, context_.config.city->trust, context_.wall, parsed.header, parsed.body);
  if (!responder || responder->peer().role != wire::Role::kRelay ||
      responder->peer().id != raw(parsed.from)) {
    return context_.counters.add(Counter::kUnauthentic);
  }
  const auto number = static_cast<uint16_t>(1 + context_.entropy.next() % UINT16_MAX);
  Bytes payload;
  ByteWriter(payload).put(context_.incarnation);
  ByteWriter(payload).put(number);
  Bytes datagram = wire::begin_backhaul({.kind = wire::Kind::kLinked, .from = context_.config.site});
  const wire::SessionKeys keys = responder->write_second(payload, context_.entropy, datagram);
  const auto incarnation = ByteReader(responder->payload()).get<WriterId>();
  // Recorded handshakes that are played from elsewhere must not push out the answer to the peer's own.
  if (peer.answers.size() == kAnswersMax)
    peer.answers.erase(std::ranges::min_element(peer.answers, {}, &Answer::listed_address));
  peer.answers.push_back({{wire::Channel(keys), responder->peer(), incarnation, number},
                          wire::handshake_name(parsed.body),
                          datagram,
                          from == peer.site.address_for_relays()});
  answer(peer, from, std::move(datagram), now);
}

// It goes to the listed address, which recorded handshakes from elsewhere must not be able to flood through
// us.
void Backhaul::answer(Peer& peer, const Address& from, Bytes datagram, Instant now) {
  if (from != peer.site.address_for_relays()) {
    if (now - peer.answered_unlisted_at < kUnlistedAnswerGap) return;
    peer.answered_unlisted_at = now;
    if (peer.stranger && !peer.in) peer.site.address = from;
  }
  transmit(peer, std::move(datagram));
}

void Backhaul::on_linked(Peer& peer, const wire::BackhaulDatagram& parsed, Instant now) {
  const std::optional<wire::Finished> finished = peer.dial->initiator.read_second(parsed.body);
  if (!finished) return context_.counters.add(Counter::kUnauthentic);
  ByteReader in(finished->payload);
  peer.out.emplace(Link{wire::Channel(finished->keys), {}, in.get<WriterId>(), in.get<uint16_t>()});
  peer.dial.reset();
  peer.dial_wanted = false;
  peer.unconfirmed_since = peer.asked_at = kNever;
  // An empty message proves the new link to the peer.
  seal(peer, {}, now);
  for (const auto& [since, message] : std::exchange(peer.held, {})) {
    if (now - since <= 2 * kAnswerWait) send(peer.site.id, message, now);
  }
}

bool Backhaul::open(Peer& peer, const Address& from, const wire::BackhaulDatagram& parsed, ByteView datagram,
                    Instant now) {
  plain_.resize(parsed.body.size() - wire::kTagBytes);
  const auto opens = [&](Link& link) {
    return link.number == parsed.link && link.channel.open(datagram, parsed.counter, plain_);
  };
  if (peer.in && opens(*peer.in)) return true;
  const auto proved = std::ranges::find_if(peer.answers, [&](Answer& answer) { return opens(answer.link); });
  if (proved == peer.answers.end()) return false;

  peer.in = std::move(proved->link);
  if (peer.stranger)
    peer.site = {.id = peer.site.id, .address = from, .key = peer.in->credential.exchange_key};
  peer.in_name = proved->name;
  peer.answers.erase(peer.answers.begin(), proved + 1);
  // A link to an incarnation that is over takes nothing anywhere.
  if (peer.out && peer.out->incarnation != peer.in->incarnation) peer.out.reset();
  if (!peer.out) {
    peer.dialled_at = kLongAgo;
    dial(peer, now);
  }
  return true;
}

void Backhaul::on_sealed(Peer& peer, const Address& from, Instant now) {
  twin_detector_.note(peer.site.id, peer.in->incarnation, from, now);
  ByteReader in(plain_);
  const wire::LinkStatus status = wire::get_link_status(in);
  const ByteView message = in.get_rest();
  if (!in.ok()) return context_.counters.add(Counter::kMalformed);
  if (peer.out && status.link_heard == peer.out->number) {
    peer.confirmed_at = now;
    peer.unconfirmed_since = peer.asked_at = kNever;
  }
  if (status.answer_wanted) send(peer.site.id, {}, now);
  if (message.empty()) return;
  if (message[0] == wire::kIntroductionMark) return on_introduction(message.subspan(1));
  context_.output.ledger_messages.push_back({peer.site.id, Bytes(message.begin(), message.end())});
}

void Backhaul::transmit(const Peer& peer, Bytes datagram) {
  context_.send({.to = peer.site.address_for_relays(), .peer = peer.site.id, .bytes = std::move(datagram)});
}

bool Backhaul::reaches(SiteId peer, Instant now) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && now - found->second.confirmed_at <= kReachedFor;
}

}  // namespace sidelink::relay

#include "car/path/relay_sessions.h"

namespace sidelink::car {
namespace {

constexpr Duration kDialLife = 800ms;
constexpr size_t kSessionsKept = 4;  // a relay that was cut off may still send to one from several moves ago
constexpr size_t kKnocksKept = 16;
constexpr size_t kHandshakeHeaderBytes = 11;
constexpr size_t kAttachPayloadBytes = 10 + wire::kCarClocksBytes;

}  // namespace

size_t RelaySessions::handshake_bytes() const {
  return 2 * (kHandshakeHeaderBytes + context_.policy().overhead_bytes) + wire::kFirstOverheadBytes +
         kAttachPayloadBytes + wire::kSecondOverheadBytes + wire::kAttachedPayloadBytes;
}

void RelaySessions::dial(SiteId site, StreamId stream, SiteId peer_site, Instant now) {
  std::erase_if(dials_, [&](const Dial& dial) { return now - dial.sent > kDialLife; });
  const wire::PublicKey& key = context_.config.city->find(site)->key;
  Dial& dial =
      dials_.emplace_back(Dial{site, stream, {context_.config.identity, key, context_.entropy}, now});
  Bytes datagram = wire::begin_cellular({wire::Kind::kAttach, stream, site});
  dial.initiator.write_first(
      datagram, wire::encode(wire::Attach{context_.writer, peer_site, usage_.clocks()}), datagram);
  SIDELINK_ASSERT(datagram.size() == kHandshakeHeaderBytes + wire::kFirstOverheadBytes + kAttachPayloadBytes);
  transmit(site, stream, std::move(datagram), kNever);
}

std::optional<RelaySession> RelaySessions::on_attached(const wire::CellularDatagram& parsed,
                                                       size_t datagram_bytes, Instant arrived) {
  for (auto dial = dials_.begin(); dial != dials_.end(); ++dial) {
    // The answer's header is not under its tag, so it must be just what we asked for.
    if (dial->site != parsed.site || dial->stream != parsed.stream) continue;
    const std::optional<wire::Finished> finished = dial->initiator.read_second(parsed.body);
    const std::optional<wire::Attached> attached =
        finished ? wire::parse_attached(finished->payload) : std::nullopt;
    if (!attached) continue;

    usage_.count_handshake_answer(parsed.stream, parsed.site, datagram_bytes, attached->time);
    const Instant sent = dial->sent;
    dials_.erase(dial);
    if (arrived - sent > kDialLife) return {};
    round_trip_.observe({sent, arrived - sent});
    RelaySession session{parsed.site, attached->session, wire::Channel(finished->keys),
                         {},          attached->status,  attached->revocation_version,
                         arrived};
    session.clock.observe({attached->sent, wire::stamp(arrived)});
    return session;
  }
  context_.counters.add(Counter::kUnauthentic);
  return {};
}

size_t RelaySessions::knock_bytes() const {
  return wire::kKnockBytes + wire::kKnockAnswerBytes + 2 * context_.policy().overhead_bytes;
}

void RelaySessions::knock(SiteId site, StreamId stream) {
  if (knocks_.size() == kKnocksKept) knocks_.erase(knocks_.begin());
  knocks_.push_back({stream, site, static_cast<uint16_t>(context_.entropy.next())});
  transmit(site, stream, wire::write_knock(knocks_.back(), context_.trust), kNever);
}

bool RelaySessions::on_knock_answer(const wire::CellularDatagram& parsed) {
  const std::optional<wire::Knock> knock = wire::parse_knock_answer(parsed);
  if (!knock || std::erase(knocks_, *knock) == 0) {
    context_.counters.add(Counter::kUnauthentic);
    return false;
  }
  usage_.count_received(parsed.stream, parsed.site, wire::kKnockAnswerBytes, usage_.day_mark());
  return true;
}

void RelaySessions::use(RelaySession session) {
  if (sessions_.size() == kSessionsKept) sessions_.erase(sessions_.begin());
  sessions_.push_back(std::move(session));
}

void RelaySessions::clear() {
  sessions_.clear();
  dials_.clear();
}

void RelaySessions::send(wire::Kind kind, StreamId stream, ByteView body, Instant send_by) {
  RelaySession& session = sessions_.back();
  Bytes datagram =
      wire::begin_cellular({kind, stream, kNoSite, session.id, session.channel.counter(), usage_.day_mark()});
  ByteWriter(datagram).put_bytes(body);
  session.channel.seal(datagram);
  transmit(session.site, stream, std::move(datagram), send_by);
}

void RelaySessions::transmit(SiteId site, StreamId stream, Bytes datagram, Instant send_by) {
  SIDELINK_ASSERT(datagram.size() <= wire::kDatagramBytesMax);
  usage_.count_sent(stream, site, datagram.size());
  context_.output.cellular.push_back({site, std::move(datagram), send_by});
}

RelaySession* RelaySessions::open(const wire::CellularDatagram& parsed, ByteView datagram, Instant arrived) {
  for (auto session = sessions_.rbegin(); session != sessions_.rend(); ++session) {
    if (session->site != parsed.site || !session->channel.open(datagram, parsed.counter)) continue;
    session->last_heard = std::max(session->last_heard, arrived);
    return &*session;
  }
  context_.counters.add(Counter::kUnauthentic);
  return nullptr;
}

}  // namespace sidelink::car

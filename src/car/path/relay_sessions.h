// A car's handshakes and sessions with relays: it seals, opens and counts every cellular datagram. It does
// not know why one is sent, or who pays.
#pragma once

#include <deque>

#include "car/path/round_trip.h"
#include "car/usage/usage_log.h"
#include "wire/channel.h"
#include "wire/knock.h"

namespace sidelink::car {

struct RelaySession {
  SiteId site{};
  uint32_t id = 0;
  wire::Channel channel;
  wire::ClockBound clock;
  wire::RelayStatus status;
  uint32_t revocation_version = 0;
  Instant last_heard;
};

class RelaySessions {
 public:
  RelaySessions(Context& context, UsageLog& usage, RoundTrip& round_trip)
      : context_(context), usage_(usage), round_trip_(round_trip) {}

  size_t handshake_bytes() const;  // both ways, as billed
  void dial(SiteId site, StreamId stream, SiteId peer_site, Instant now);
  std::optional<RelaySession> on_attached(const wire::CellularDatagram& parsed, size_t datagram_bytes,
                                          Instant arrived);

  size_t knock_bytes() const;  // both ways, as billed
  void knock(SiteId site, StreamId stream);
  bool on_knock_answer(const wire::CellularDatagram& parsed);  // whether it answers one of ours

  // The last few sessions still take in what was on its way.
  void use(RelaySession session);
  void clear();
  RelaySession* current() { return sessions_.empty() ? nullptr : &sessions_.back(); }
  const RelaySession* current() const { return sessions_.empty() ? nullptr : &sessions_.back(); }

  // Through the current session.
  void send(wire::Kind kind, StreamId stream, ByteView body, Instant send_by = kNever);

  // The session that sealed it, unless it is forged or a copy. The caller counts it.
  RelaySession* open(const wire::CellularDatagram& parsed, ByteView datagram, Instant arrived);

 private:
  struct Dial {
    SiteId site{};
    StreamId stream{};
    wire::Initiator initiator;
    Instant sent;
  };

  void transmit(SiteId site, StreamId stream, Bytes datagram, Instant send_by);

  Context& context_;
  UsageLog& usage_;
  RoundTrip& round_trip_;
  std::vector<Dial> dials_;
  std::vector<wire::Knock> knocks_;
  std::vector<RelaySession> sessions_;
};

}  // namespace sidelink::car

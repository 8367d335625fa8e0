// A car's sessions with relays: it attaches, and it seals, opens, times and counts every cellular datagram.
// It does not know why one is sent, or who pays.
#pragma once

#include <list>
#include <map>

#include "car/path/round_trip.h"
#include "car/usage/usage_log.h"
#include "wire/attach.h"

namespace sidelink::car {

struct RelaySession {
  SiteId site{};
  uint32_t id = 0;
  uint32_t attach_number = 0;
  WriterId name{};  // of its handshake
  wire::Channel channel;
  wire::ClockBound clock;
  Instant last_heard;
  wire::CellRoom room = wire::kRoomFull;
  bool more_revocations = false;
  std::vector<std::pair<uint16_t, Instant>> heartbeats;  // the last few, by counter, with when each was sent
};

class RelaySessions {
 public:
  // What a relay has sent, with its wrapping taken off.
  struct Delivery {
    wire::Kind kind{};
    StreamId stream{};
    SiteId site{};
    CarId from{};      // of feedback or a notice
    ByteView payload;  // that, or a repair's packet
    wire::Reply reply;
    Instant asked = kLongAgo;  // when we sent the newest message that the relay had had by then
    Instant arrived;
    std::optional<Duration> round_trip;  // of that message and this, less the time between at the relay
  };

  RelaySessions(Context& context, UsageLog& usage) : context_(context), usage_(usage) {}

  bool trusts(SiteId site) const;
  void drop_untrusted();

  // Whether that relay answered our last attach to it, and so has our credential unless it has restarted.
  bool known_at(SiteId site) const;

  // The first gives the datagram, so that it can be paid for before the second sends it.
  std::optional<Bytes> write_attach(SiteId site, StreamId stream, bool with_credential);
  void send_attach(SiteId site, Bytes datagram, Instant now);

  const RelaySession* find(SiteId site) const;  // the newest with that relay

  // There must be a session.
  void send(SiteId site, wire::Kind kind, StreamId stream, ByteView body, Instant now, Instant send_by);

  // Nothing if it is forged or a copy.
  std::optional<Delivery> open(ByteView datagram, Instant arrived);

  const RoundTrip& round_trip() const { return round_trip_; }

 private:
  struct Relay {
    std::pair<wire::PublicKey, wire::PublicKey> keys;  // ours and its, from which the secret came
    std::optional<wire::PairSecret> secret;
    bool knows_us = false;
  };
  struct Attaching {
    SiteId site{};
    uint32_t number = 0;
    uint64_t name = 0;
    Instant sent;
  };

  std::optional<Delivery> on_attached(const wire::CellularDatagram& parsed, ByteView datagram,
                                      Instant arrived);
  void take_in(RelaySession& session, Delivery& delivery);
  void transmit(SiteId site, Bytes datagram, Instant send_by);

  Context& context_;
  UsageLog& usage_;
  RoundTrip round_trip_;
  std::map<SiteId, Relay> relays_;
  std::vector<Attaching> attaching_;
  std::list<RelaySession> sessions_;  // newest first. A relay may still send in an older one
  uint32_t attach_count_ = 0;
};

}  // namespace sidelink::car

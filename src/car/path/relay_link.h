// Keeps a car attached to a working relay for as long as it is in any stream, and its ledger totals
// reported. Every byte of that is paid for by one of those streams before it is sent.
//
// Timers:
//   heartbeat  after 360 ms without a word from the relay, at any sign that it has failed, and at least every
//              1.1 s with a report
//   retry      100 ms after a heartbeat that is unanswered; other relays are tried from then on
//   failover   260 ms after it, which is longer than a round trip in a spike
#pragma once

#include "car/path/bindings.h"
#include "car/path/closings.h"
#include "car/path/thrift.h"

namespace sidelink::car {

class RelayLink {
 public:
  // A repair, feedback or a notice, with the relay's wrapping taken off.
  struct Delivery {
    wire::Kind kind{};
    StreamId stream{};
    CarId from{};
    ByteView payload;
  };

  RelayLink(Context& context, UsageLog& usage) : context_(context), usage_(usage) {}

  void set_home(SiteId site, Instant now);
  void set_modem_up(bool up, Instant now);
  void drop_revoked_relay(Instant now);

  // `purse` must last until leave().
  void join(StreamId stream, CarId sender, Purse& purse, Instant now);
  void leave(StreamId stream, Instant now);
  void set_peer_site(StreamId stream, SiteId site, Instant now) {
    bindings_.set_peer_site(stream, site, now);
  }
  void note_peer_heard(StreamId stream) { bindings_.note_peer_heard(stream); }
  void note_peer_silent(StreamId stream, Instant now);  // the relay may not know that the sender has left
  void expect_answer(Instant now) { asked_at_ = now; }  // which would do for a heartbeat's reply
  void check_relay(Instant now);  // there is a sign that it has failed, so the next heartbeat goes now

  // Whether a datagram for that stream has a fair chance now.
  bool usable(StreamId stream, Instant now) const;
  bool in_doubt(Instant now) const;  // a heartbeat is overdue

  // The caller has paid, and the link is usable.
  void send(wire::Kind kind, StreamId stream, ByteView body, Instant now, Instant send_by = kNever);
  void carry(wire::Kind kind, StreamId stream, CarId peer, ByteView sealed, Instant now);
  wire::Stamp to_relay_clock(Instant ours) const {
    return sessions_.current()->clock.to_peer(wire::stamp(ours));
  }

  std::optional<Delivery> on_datagram(ByteView datagram, Instant arrived, Instant now);
  void note_unsent(const CellularSend& send);
  void tick(Instant now);
  Instant next_wakeup() const { return wakeup_; }

  std::optional<SiteId> site() const;
  bool searching() const { return search_.situation().trouble != Trouble::kNone; }
  bool closed() const { return bindings_.empty() && closings_.empty(); }
  uint8_t disturbances() const { return disturbances_; }  // changes whenever the path may have been down
  wire::Room room() const { return room_; }
  const RoundTrip& round_trip() const { return round_trip_; }

 private:
  using Member = Bindings::Member;

  Situation assess(Instant now) const;
  Instant heartbeat_due() const;
  Instant standby_due() const;
  Instant binding_due(const Member& member) const;

  bool listened_in_vain(const Member& member, Instant now) const;
  Thrift::Beat reason_to_beat(const Member& member, Instant now) const;

  Instant keep_up(Instant now);
  void dial(Instant now);
  void consider(RelaySession session, Instant arrived, Instant now);
  void move_to(RelaySession session, Instant now);
  bool beat(Member& member, Instant now);
  Instant close_streams(Instant now);
  void on_reply(RelaySession& session, const wire::CellularDatagram& parsed, Instant arrived, Instant now);

  Context& context_;
  UsageLog& usage_;
  RoundTrip round_trip_;
  RelaySessions sessions_{context_, usage_, round_trip_};
  RelaySearch search_{context_};
  Heartbeats heartbeats_{usage_, sessions_};
  Closings closings_{context_, heartbeats_};
  Thrift thrift_{sessions_.handshake_bytes() + closings_.try_bytes(), sessions_.knock_bytes()};
  Bindings bindings_{context_, sessions_};
  std::optional<RelaySession> standby_;  // it answered, but the silence may yet prove to be a spike

  SiteId home_ = kNoSite;
  bool modem_up_ = true;
  bool address_changed_ = false;
  bool suspect_ = false;
  uint8_t disturbances_ = 0;
  wire::Room room_ = wire::kRoomFull;
  Instant silent_since_ = kNever;  // the first heartbeat that is still unanswered
  Instant modem_down_at_;
  Instant asked_at_ = kLongAgo;
  Instant last_beat_ = kLongAgo;
  Instant last_report_ = kLongAgo;
  Instant wakeup_ = kNever;
};

}  // namespace sidelink::car

// Sealed datagrams to and from the other relays, and which of them can be reached. It does not know what
// the messages mean.
//
// Each direction has its own handshake, begun by the side that sends, so two relays never race. A restart
// changes the keys: nothing sealed for one incarnation is honoured by the next, or twice by the same.
//
// Timers: a ping to each peer every 100 ms, for reachability and clock bounds; and a new handshake every
// 200 ms while a peer does not echo them.
#pragma once

#include <map>

#include "relay/context.h"
#include "relay/twin_watch.h"
#include "wire/backhaul.h"
#include "wire/channel.h"

namespace sidelink::relay {

class Backhaul {
 public:
  struct Message {
    SiteId from{};
    wire::Topic topic{};
    ByteView body;  // good until the next call
  };

  Backhaul(Context& context, Instant now);

  void follow_city(Instant now);
  void note_new_identity();
  std::optional<Message> on_datagram(const Address& from, ByteView datagram, Instant arrived, Instant now);
  void tick(Instant now);
  Instant next_wakeup() const { return ping_at_; }

  void send(SiteId to, wire::Topic topic, ByteView body, Instant arrived = kNever);

  // Never later than the truth. Nothing until that relay's clock is known.
  std::optional<wire::Stamp> to_clock_of(SiteId peer, Instant ours) const;

  std::vector<Twins> twins(Instant now) const { return twin_watch_.twins(now); }
  bool reaches(SiteId peer, Instant now) const;
  size_t reachable_count(Instant now) const;
  bool isolated(Instant now) const { return !peers_.empty() && now - last_echo_ > kSilenceMax; }

 private:
  // Three pings in a row may be lost.
  static constexpr Duration kSilenceMax = 330ms;

  struct Link {
    wire::Channel channel;
    wire::Credential credential;
    WriterId incarnation{};
    uint16_t number = 0;
  };
  struct Dial {
    wire::Initiator initiator;
    Bytes datagram;
  };
  struct Answer {
    Link link;
    uint64_t name = 0;
    Bytes datagram;
  };
  struct Peer {
    wire::Site site;
    std::optional<Link> out;
    std::optional<Dial> dial;
    Instant dial_at = kLongAgo;
    bool dial_wanted = false;  // although the link works
    std::optional<Link> in;
    std::vector<Answer> answers;  // handshakes that no sealed datagram has proved yet
    uint64_t in_name = 0;
    wire::ClockBound clock;  // of the incarnation behind `in`
    uint32_t pings_sent = 0;
    uint32_t ping_heard = 0;
    uint32_t ping_echoed = 0;
    Instant last_heard = kLongAgo;
    Instant last_echo = kLongAgo;
  };

  void drop_lapsed(Peer& peer) const;
  void dial(Peer& peer, Instant now);
  void ping(Peer& peer, Instant now);
  void on_link(Peer& peer, const wire::BackhaulDatagram& parsed, const Address& from, Instant now);
  void on_linked(Peer& peer, const wire::BackhaulDatagram& parsed, Instant now);
  bool open(Peer& peer, const wire::BackhaulDatagram& parsed, ByteView datagram, Instant now);
  void on_ping(Peer& peer, ByteView body, Instant arrived, Instant now);
  void transmit(const Peer& peer, Bytes datagram, Instant arrived = kNever);
  bool admits(const wire::Site& site) const;

  Context& context_;
  std::map<SiteId, Peer> peers_;
  SiteId ping_next_{};
  Instant ping_at_;
  Instant last_echo_;
  Bytes plain_;
  TwinWatch twin_watch_;
};

}  // namespace sidelink::relay

// Sealed datagrams to and from other relays, which carry introductions, and the ledger's messages. It does
// not know what those mean. It has no timers and sends nothing of its own accord, so a relay's traffic
// depends on whom the ledger talks to, and not on the size of the city.
//
// Each direction has its own handshake, begun by the side that sends, so two relays never race. A restart
// changes the keys: nothing sealed for one incarnation is honoured by the next, or twice by the same. Every
// datagram names the link that its sender hears the other way. A relay that goes on sending without hearing
// its link named first asks for an answer, and then makes a new link.
//
// A relay with a good credential is answered even if the city file lacks its site, at the address that it
// writes from. That file may have gone back with the disk, and then only such strangers can say so.
#pragma once

#include <deque>
#include <map>

#include "relay/context.h"
#include "relay/handshake_queue.h"
#include "relay/twin_detector.h"
#include "wire/backhaul.h"
#include "wire/channel.h"

namespace sidelink::relay {

class Backhaul {
 public:
  explicit Backhaul(Context& context) : context_(context) {}

  void follow_city();
  void note_new_identity();

  // A message that it brings goes to the context's output.
  void on_datagram(const Address& from, ByteView datagram, Instant now);
  void send(SiteId to, ByteView message, Instant now);
  void introduce(SiteId to, std::span<const wire::Credential> cars, Instant now);

  // Checks one of the handshakes that have come. `behind` says that datagrams are waiting to be read.
  void tick(bool behind, Instant now);
  Instant next_wakeup() const { return handshakes_.empty() ? kNever : worked_at_; }

  std::vector<Twins> twins(Instant now) const { return twin_detector_.twins(now); }
  bool reaches(SiteId peer, Instant now) const;
  // When a datagram last came that may be from a relay which has yet to link. It proves nothing.
  Instant last_knock() const { return last_knock_; }

 private:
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
    bool listed_address = false;
  };
  struct Peer {
    wire::Site site;
    bool stranger = false;
    std::optional<Link> out;
    std::optional<Dial> dial;
    Instant dialled_at = kLongAgo;
    bool dial_wanted = false;                    // although the link may work
    std::deque<std::pair<Instant, Bytes>> held;  // until there is a link
    Instant confirmed_at = kLongAgo;             // when the peer last named `out`
    Instant unconfirmed_since = kNever;          // the first datagram sent after that
    Instant asked_at = kNever;                   // and the first that asked for an answer
    std::optional<Link> in;
    std::vector<Answer> answers;  // handshakes that no sealed datagram has proved yet
    uint64_t in_name = 0;
    Instant answered_unlisted_at = kLongAgo;
  };

  Peer* find(SiteId site);
  bool admits(const wire::Site* site) const;
  bool is_stranger(SiteId site) const;
  void drop_lapsed(Peer& peer) const;
  void dial(Peer& peer, Instant now);
  void seal(Peer& peer, ByteView message, Instant now);
  bool needs_checking(Peer& peer, const Address& from, const wire::BackhaulDatagram& parsed, Instant now);
  void on_link(Peer& peer, const Address& from, const wire::BackhaulDatagram& parsed, Instant now);
  void answer(Peer& peer, const Address& from, Bytes datagram, Instant now);
  void on_linked(Peer& peer, const wire::BackhaulDatagram& parsed, Instant now);
  void on_sealed(Peer& peer, const Address& from, Instant now);
  void on_introduction(ByteView credentials);
  bool open(Peer& peer, const Address& from, const wire::BackhaulDatagram& parsed, ByteView datagram,
            Instant now);
  void transmit(const Peer& peer, Bytes datagram);

  Context& context_;
  std::map<SiteId, Peer> peers_;  // those that have been talked to, or heard from
  HandshakeQueue handshakes_;
  Instant worked_at_ = kLongAgo;
  Instant last_knock_ = kLongAgo;
  Bytes plain_;
  TwinDetector twin_detector_;
};

}  // namespace sidelink::relay

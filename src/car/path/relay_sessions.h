// A car's keys with relays: it attaches as a sender, and it seals, opens, times and counts every cellular
// datagram. It does not know why one is sent, or who pays.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "car/path/relay_clock.h"
#include "car/path/round_trip.h"
#include "car/usage/usage_log.h"
#include "wire/attach.h"

namespace sidelink::car {

// One stream at one relay.
struct StreamAt {
  SiteId site{};
  StreamId stream{};
  CarId sender{};

  friend bool operator==(const StreamAt&, const StreamAt&) = default;
};

// What a relay has given us: a session as a sender, or a seat as a receiver.
struct RelaySession {
  StreamAt place;
  WriterId name{};        // under which the relay counts its bytes
  wire::Channel channel;  // a seat only opens with it
  uint32_t attach_number = 0;
  Instant last_heard;
  Instant answered = kLongAgo;   // when the newest message that it has echoed was sent
  std::optional<uint16_t> echo;  // of that message
  bool answered_try = false;     // that message was a try
  RelayClock clock;
  wire::CellRoom room = wire::kRoomFull;
  bool more_revocations = false;
  Tariff tariff;  // of our downlinks, as the relay is known to have it
  wire::CellId cell = wire::kNoCell;
  Instant cell_told_from = kLongAgo;  // every heartbeat has named it since, until one was echoed
  bool owes_report = false;  // earlier uplinks to this relay went unanswered, and it has had no report since
  bool knows_our_city = false;  // it has answered a question, or acknowledged a report
  bool has_earlier = false;     // counts of our earlier runs, by a reply since we last asked

  // The last message that told the relay our concerns.
  struct Question {
    Instant sent = kLongAgo;
    uint32_t counter = 0;
    uint32_t dealings_version = 0;
    std::optional<size_t> records_held;  // if it paid for one more
    bool answered = false;
    SiteId about = kNoSite;    // if it was not about the car's own surroundings
    size_t records_asked = 0;  // in the whole session
  } question;
};

// An attach that has a list, even an empty one, asks for a receipt.
using AttachedCounts = std::optional<std::vector<wire::ReportEntry>>;

class RelaySessions {
 public:
  // What a relay has sent, with its wrapping taken off.
  struct Delivery {
    wire::Kind kind{};
    StreamAt place;
    wire::DownMessage message;
    ByteView packet;  // of a repair
    Instant arrived;
    Instant asked = kLongAgo;            // when we sent the newest message that the relay had had by then
    std::optional<Duration> round_trip;  // of that message and this, less the time between at the relay
    size_t header_bytes = 0;             // what it was billed beyond its payload
    std::optional<Duration> idle_trip;   // as `round_trip`, if it found the modem idle
  };

  RelaySessions(Context& context, UsageLog& usage) : context_(context), usage_(usage) {}

  bool trusts(SiteId site) const;
  bool has_met(SiteId site) const {
    return std::ranges::any_of(sessions_, [&](const RelaySession& each) { return each.place.site == site; });
  }
  void drop_untrusted();

  // The first gives the datagram, so that it can be paid for before the second sends it.
  std::optional<Bytes> write_attach(const StreamAt& place, AttachedCounts counts, ByteView deposit);
  void send_attach(const StreamAt& place, Bytes datagram, Instant now);

  // The same stream, at the other relay that has answered its latest message, if there is one.
  StreamAt answered_last(const StreamAt& place) const;
  const RelaySession* find(const StreamAt& place) const;  // the newest
  RelayClock& clock_at(const StreamAt& place) {           // there must be a session
    return std::ranges::find(sessions_, place, &RelaySession::place)->clock;
  }

  std::optional<Tariff> tariff_to_tell(const StreamAt& place, bool trying) const;  // none if the relay has it
  std::optional<wire::CellId> cell_to_tell(const StreamAt& place, Instant now);    // likewise
  void set_cell(wire::CellId cell) { modems_cell_ = cell; }

  // None on relays of release 0.5.0, which would not keep so long a try until its invitation came.
  std::optional<wire::Origin> origin(const StreamAt& place) const;

  void note_tried() { sent_.back().trying = true; }  // what has just been sent was a try
  void note_asked(const StreamAt& place, RelaySession::Question question) {  // by the last message
    question.counter = sent_.back().number;
    std::ranges::find(sessions_, place, &RelaySession::place)->question = question;
  }
  void note_reported(const StreamAt& place) {
    std::ranges::find(sessions_, place, &RelaySession::place)->owes_report = false;
  }

  void note_asked_earlier(const StreamAt& place) {
    std::ranges::find(sessions_, place, &RelaySession::place)->has_earlier = false;
  }

  // The header of the next datagram. There is none if we are the sender and have no session there.
  std::optional<Bytes> begin(const StreamAt& place, wire::Kind kind);
  void send(const StreamAt& place, Bytes datagram, Instant now,
            Instant send_by = kNever);  // what begin() began

  // Nothing if it is forged or a copy.
  std::optional<Delivery> open(ByteView datagram, Instant arrived);

  const RoundTrip& round_trip() const { return round_trip_; }
  Instant busy_at() const { return busy_at_; }  // the modem last sent or received

 private:
  struct Relay {
    std::pair<wire::PublicKey, wire::PublicKey> keys;  // ours and its, from which the secret came
    std::optional<wire::PairSecret> secret;
  };
  // A message that a reply may yet echo.
  struct Sent {
    StreamAt place;
    wire::Kind kind{};
    uint32_t number = 0;  // an attach's own, or else its counter
    uint64_t name = 0;    // of the attach, or of a sender's session
    Instant at;
    Tariff tariff;  // what a relay that has had it takes for ours
    bool trying = false;
  };

  const std::optional<wire::PairSecret>& secret_for(SiteId site);
  RelaySession* open_greeting(const wire::CellularDatagram& parsed, const wire::Reply& reply,
                              ByteView datagram);
  void keep_unopened(const wire::CellularDatagram& parsed, ByteView datagram, Instant arrived);
  void count_unopened(RelaySession& session);
  void take_in(RelaySession& session, Delivery& delivery);
  void transmit(Sent sent, Bytes datagram, Instant send_by);

  Context& context_;
  wire::CellId modems_cell_ = wire::kNoCell;
  UsageLog& usage_;
  RoundTrip round_trip_;
  Instant busy_at_ = kLongAgo;
  std::map<SiteId, Relay> relays_;
  std::deque<Sent> sent_;
  std::deque<Bytes> unopened_;        // downlinks whose greeting may yet come
  std::list<RelaySession> sessions_;  // newest first. A relay may still send in an older one
  bool origins_read_ = true;          // by the relay that brought the last answer
  uint32_t attach_count_ = 0;
  uint32_t probe_counter_ = 0;  // one for all relays and streams, so that no key of this run meets it twice
};

}  // namespace sidelink::car

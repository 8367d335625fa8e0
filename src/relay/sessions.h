// The cars that this relay serves: their keys and addresses, and the billing of what passes. It does not know
// how they got in, or what their datagrams mean.
//
// A session is one car's place in one stream. A sender's begins with an attach, and a receiver's, which is
// called a seat, with its sender's invitation. Either can be begun by a replay, so nothing is routed to a
// session until a fresh datagram under its keys has proved it.
#pragma once

#include <deque>

#include "relay/accounts.h"
#include "wire/channel.h"

namespace sidelink::relay {

// When the datagram in hand reached the machine, and the time now.
struct Moment {
  Instant arrived;
  Instant now;
  Duration doubt{};  // it may have arrived so much earlier

  Duration waited_max() const { return now - arrived + doubt; }
};

// A datagram from a car. Its tag has not been checked.
struct Uplink {
  const Address& from;
  ByteView bytes;
  const wire::CellularDatagram& parsed;
  Moment moment;
};

struct HeldProbe {
  Instant arrived;
  uint32_t counter = 0;
  std::optional<wire::Probe::Try> trying;
  bool credit_wanted = false;
  Bytes feedback;
};

// Puts a sender's calls in the order in which it made them: its attach's number, and then the counter.
using CallOrder = std::pair<uint32_t, uint32_t>;

// Its parts are in the order of how often they are used, so that a look-ahead can fetch just the first.
struct Session {
  uint32_t id = 0;
  CarId car{};
  CarId sender{};
  StreamId stream{};
  std::optional<wire::Channel> channel;  // a seat has none until its first try
  Address address;
  Tariff tariff{0};              // as its car has said
  uint64_t uncounted_bytes = 0;  // of its downlinks that are not known to have left
  Instant last_heard;
  FloodMeter flood_meter;
  Day day{};                     // which its downlinks name
  bool routed = false;           // it is proved, and has neither been closed nor given way to a newer session
  bool awaits_greeting = false;  // a seat's car can neither open nor count anything before that
  bool proved = false;
  bool served = false;       // it counts toward `cars_max`: it has neither been closed nor fallen silent
  bool turned_away = false;  // it came back from a silence to a full relay
  uint64_t name = 0;         // of its accounts: the name of a sender's attach, or a seat's salt
  WriterId writer{};
  uint32_t counter_min = 0;  // a seat's older probes are replays

  uint32_t cell_counter = 0;          // of the message that named it
  std::shared_ptr<SharedGauge> cell;  // of a sender

  // For the next reply.
  uint16_t echo = 0;
  Instant echo_arrived;
  std::optional<wire::ReportNumber> saved_report;
  bool deposit_saved = false;  // with that
  uint32_t revocation_version = 0;
  bool record_waits = false;  // that bears on its concerns
  uint8_t records_asked = 0;  // since there was last any news
  bool refused_late = false;
  bool earlier_wanted = false;
  bool renewal_waits = false;

  // Of a seat.
  CallOrder invited_by;           // the newest call that named this run
  std::optional<HeldProbe> held;  // the newest that wants an answer, until it has one
  SiteId home = kNoSite;          // as its last try said
  Instant introduced_at = kLongAgo;

  bool closed = false;
  bool has_viewers = false;  // a sender's, once one has taken its seat
  uint32_t attach_number = 0;
  uint32_t concerns_counter = 0;
  std::optional<wire::Concerns> concerns;
  wire::Credential credential;
  wire::PublicKey relay_key{};  // from which its channel's keys came

  bool is_seat() const { return car != sender; }
  Payer payer() const { return {car, id, name, writer}; }
};

class Sessions {
 public:
  // Its own copy of the names lets a stream's sessions be searched without a visit to each.
  struct Member {
    CarId car{};
    CarId sender{};
    Session* session = nullptr;
  };

  Sessions(Context& context, Accounts& accounts) : context_(context), accounts_(accounts) {}

  Session* add(Session session, Instant now);  // null if the relay is full

  // The session that sealed this datagram, unless it is forged or a copy. Bills it.
  Session* open(const Uplink& uplink);
  void note_opened(Session& session, const Uplink& uplink);  // the same, once the caller has checked the tag

  // What is to be told to that car now. An acknowledgement that was waiting goes with it.
  wire::Reply take_reply(Session& session, Instant now) const;
  wire::Reply status(const Session& session, Instant now) const;  // only the part that is about the relay

  // Both drop what would go to a seat before its greeting, or to a car that is turned away.
  void send(Session& session, const wire::DownMessage& message, Send send);
  void send_repair(Session& session, ByteView packet, Send send, Instant now);
  // For a datagram of that size to that car, on the day that its downlinks name.
  Charge charge(Session& session, size_t datagram_bytes) const;
  void note_left(Charge charge, Instant now);
  void count_fragments(const Session& session, const wire::UsageReport& report, Instant now);

  Session* find(uint32_t id);
  Session* route(StreamId stream, CarId sender, CarId car) const;  // the one that the car's downlinks go to
  // Whoever names that stream, newest first. Any member of the fleet can, so they may have several senders.
  std::span<const Member> members(StreamId stream) const;
  void prefetch_members(StreamId stream) const { by_stream_.prefetch_entry(stream); }

  std::vector<CarId> cars() const;  // once for each session that is routed
  size_t sender_count() const;
  Instant last_heard() const { return last_heard_; }

  void close(Session& session);  // its car has left the stream, but may yet be sent a receipt
  void erase(uint32_t id);
  void end_invalid();  // and sees which of the others a new record concerns
  void note_concerns(Session& session, const wire::Concerns& concerns, uint32_t counter) const;
  std::optional<Bytes> take_news(Session& session) const;  // for a car that asks
  void end_under_withdrawn_keys();  // whoever has a relay's key can pass for any car under it
  void review_renewals();           // after the list of credentials has changed
  void tick(Instant now);
  Instant next_wakeup() const;

 private:
  bool has_place_for(CarId car) const;
  void prove(Session& session);
  void set_served(Session& session, bool served);
  void make_room_for(const Session& session);
  void prefetch_rounds() const;
  void note_silent(const Session& session);
  bool end_if_invalid(const Session& session);
  Bytes begin(const Session& session, wire::Kind kind) const;
  void seal_and_send(Session& session, Send send);

  std::optional<Bytes> news_for(const Session& session) const;
  std::optional<Bytes> month_news_for(const Session& session) const;
  bool has_news(const Session& session) const;

  Context& context_;
  Accounts& accounts_;
  PrefetchMap<uint32_t, std::unique_ptr<Session>> sessions_;
  PrefetchMap<StreamId, absl::InlinedVector<Member, 1 + kReceiversMax>> by_stream_;
  std::deque<std::pair<Instant, uint32_t>> rounds_;  // when to see whether each session is still in use
  uint32_t id_last_ = 0;
  Instant last_heard_ = kLongAgo;
};

}  // namespace sidelink::relay

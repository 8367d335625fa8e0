// The sender's end of a repair path. It alone attaches to relays and chooses among them, and it proves the
// path in rounds: its receivers leave probes at the relay, one call collects them, and one message answers
// them all.
//
// A receiver whose probe is not there is missed. The sender summons it and calls again, ever less often. If
// the relay itself is in trouble, the sender tries the others in turn, and RelayChoice says whether one has
// won.
#pragma once

#include "car/common/path_state.h"
#include "car/path/awaited_repairs.h"
#include "car/path/relay_choice.h"
#include "car/path/upkeep.h"

namespace sidelink::car {

class SenderPath {
 public:
  // Who a receiver is, and what it last said of itself.
  struct ReceiverNews {
    CarId car{};
    WriterId writer{};
    const wire::Credential* credential = nullptr;
    SiteId home = kNoSite;
    bool offline = false;
    bool blind = false;          // the direct link does not reach it
    bool searching = false;      // it has no path
    Instant said_at = kLongAgo;  // on the direct link
  };

  // The sender's wish for a try at that relay.
  struct Summons {
    SiteId site = kNoSite;
    uint8_t number = 0;
  };

  SenderPath(Context& context, RelayLink& link, StreamId stream, Allowance& budget)
      : context_(context), link_(link), stream_(stream), budget_(budget) {}

  void begin(Instant now);
  void end(Instant now);
  void set_receivers(std::span<const ReceiverNews> receivers, Instant now);
  void set_income(double bytes_per_s) { upkeep_.income_per_s = bytes_per_s; }

  void on_delivery(const RelayLink::Delivery& delivery, Instant now);
  void tick(Instant now);
  Instant next_wakeup() const;

  // The caller adds notices to the answers that are owed, and sends them. It is false if that cannot be paid
  // for.
  wire::Answers answers_owed(Instant now) const;
  bool send_answers(const wire::Answers& answers, Instant now);
  void tell(CarId car, ByteView notice, Instant now);  // through the relay in use, if that can be paid for

  // For repairs. The path must be usable, and the caller has paid.
  void send(wire::Kind kind, ByteView body, Instant now, Instant send_by);
  void note_granted(CarId car, FrameNumber frame, Instant now);
  void note_repaired(CarId car, uint16_t newest_frame, Instant as_of, Instant now);  // as its feedback says
  wire::Stamp to_relay_clock(Instant ours) const;
  wire::CellRoom room() const;

  PathStatus status(Instant now) const;
  bool usable() const;  // a datagram to the relay has a fair chance
  std::optional<SiteId> site() const { return usable() ? std::optional(relay_) : std::nullopt; }
  SiteId named() const { return usable() ? named_ : kNoSite; }
  std::optional<Summons> summons(CarId car) const;  // until that receiver has come
  uint8_t summons_count() const { return summons_count_; }
  bool troubled(CarId car) const;              // its answer may be overdue
  bool reaches(CarId car, Instant now) const;  // a repair would get to it
  bool covers_a_failover(Instant now) const { return budget_.available(now) >= upkeep_.failover_bytes(); }
  // Whether a call, a try or an answer waits for earnings.
  bool in_debt() const { return unpaid_ || owes_answers(); }
  bool owes_answers() const;
  bool recovering() const;       // it is in debt, or has yet to pay for some receiver's path
  int64_t bytes_needed() const;  // for its own part of the next round, or of the failover that is under way
  const Upkeep& upkeep() const { return upkeep_; }
  const RoundTrip& round_trip() const { return link_.sessions().round_trip(); }

 private:
  using Trouble = RelayChoice::Trouble;

  // One receiver at one relay.
  struct Seat {
    Instant heard = kLongAgo;
    uint32_t counter_min = 0;
    bool introduced = false;  // the relay should have its credential
  };
  // A probe that has come through the named relay, and is yet to be answered.
  struct Unanswered {
    uint32_t counter = 0;
    Instant left;  // at the relay
  };
  struct Peer {
    ReceiverNews news;
    wire::Credential credential;
    Instant due = kLongAgo;         // a call from then on should find its next probe
    Instant missed_since = kNever;  // or since when it has been looked for anew
    Instant answered = kLongAgo;    // through the named relay
    std::optional<Unanswered> unanswered;
    bool trying = false;  // its last probe through the named relay was a try
    Summons summons;
    std::map<SiteId, Seat> seats;
    AwaitedRepairs repairs;

    bool missed() const { return missed_since != kNever && (news.blind || !news.offline); }
    Instant heard(SiteId via) const { return seats.contains(via) ? seats.at(via).heard : kLongAgo; }
  };

  StreamAt place(SiteId site) const { return {site, stream_, context_.id()}; }
  bool awaited_at(const Peer& peer, SiteId site) const;  // it is missed, and may be able to come there
  Peer* find(CarId car);
  const Peer* find(CarId car) const;
  void on_probe(const RelayLink::Delivery& delivery, const wire::Probe& probe, Instant now);
  void name(SiteId site, Instant now);
  void settle_move(Instant now);
  void judge_repairs(Instant now);
  void run_round(Instant now);
  void summon(SiteId site, Instant now);
  Trouble find_trouble(Instant now);
  void try_others(Instant now);
  bool reach(SiteId site, Trouble::Kind trouble, int64_t kept, Instant now);
  bool call(SiteId site, bool inviting, int64_t kept, Instant now);
  int64_t trip_bytes() const;
  Duration gathering_time() const { return round_trip().wait() / 2; }  // for probes to reach the relay
  Instant next_round(Instant now) const;
  bool is_due(Instant at, Instant now);  // and if it is not, the path wakes up then

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  Allowance& budget_;
  RelayChoice choice_{link_, stream_};
  std::vector<Peer> peers_;
  bool begun_ = false;
  bool unpaid_ = false;     // a call or a try that is needed
  bool answering_ = false;  // the relay in use, as of the last tick
  SiteId relay_ = kNoSite;  // in use. During a move it serves until the receivers have come to the named one
  SiteId named_ = kNoSite;
  Instant named_since_ = kLongAgo;
  Instant summoned_at_ = kLongAgo;  // to the named relay
  Instant call_at_ = kNever;        // there, besides the rounds
  Instant recheck_at_ = kNever;     // another, which holds up no summons
  std::pair<SiteId, Instant> visit_{kNoSite,
                                    kNever};  // a call at another relay, to look for those who are missed
  Instant doubted_at_ = kLongAgo;             // when a repair was last found to be lost
  Instant try_at_ = kLongAgo;                 // no other relay is tried before
  Instant retry_at_ = kLongAgo;               // nor one that has ignored its last try
  uint8_t summons_count_ = 0;
  Upkeep upkeep_;
  uint32_t address_changes_ = 0;
  Instant wakeup_ = kNever;
};

}  // namespace sidelink::car

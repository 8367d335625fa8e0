// The sender's end of a repair path. It alone attaches to relays and chooses among them. It invites its
// receivers to the relay that it names, answers their probes, and tells each when to probe next.
//
// Whatever is wrong, it does the same two things. It calls the relay in use, with an invitation for each
// receiver that it misses, and it tries the other relays in turn. RelayChoice says whether one has won.
#pragma once

#include "car/common/path_state.h"
#include "car/path/relay_choice.h"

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
    bool blind = false;               // the direct link does not reach it
    Instant searching_at = kLongAgo;  // when it last said on the direct link that it has no path
  };

  SenderPath(Context& context, RelayLink& link, StreamId stream, Allowance& budget)
      : context_(context), link_(link), stream_(stream), budget_(budget) {}

  void begin(Instant now);
  void end(Instant now);
  void set_receivers(std::span<const ReceiverNews> receivers, Instant now);
  void set_income(double bytes_per_s) { income_per_s_ = bytes_per_s; }

  void on_delivery(const RelayLink::Delivery& delivery, Instant now);
  void tick(Instant now);
  Instant next_wakeup() const;

  // Each is false if it could not be paid for. The second tells a receiver something through the relay in
  // use.
  bool answer(SiteId via, const wire::Probe& probe, bool prepaid, ByteView notice, Instant now);
  bool tell(CarId car, ByteView notice, Instant now);

  // For repairs. The path must be usable, and the caller has paid.
  void send(wire::Kind kind, ByteView body, Instant now, Instant send_by);
  void note_granted(CarId car, FrameNumber frame, Instant now);
  void note_repaired(CarId car, uint16_t newest_frame, Instant now);  // as its feedback says
  wire::Stamp to_relay_clock(Instant ours) const;
  wire::CellRoom room() const;

  PathStatus status(Instant now) const;
  bool usable() const;  // a datagram to the relay has a fair chance
  std::optional<SiteId> site() const { return usable() ? std::optional(relay_) : std::nullopt; }
  SiteId named() const { return usable() ? named_ : kNoSite; }
  SiteId named_for(CarId car, Instant now) const;  // none tells it to wait
  bool misses(CarId car, Instant now) const;       // its probe through the named relay is overdue
  bool reaches(CarId car, Instant now) const;      // a repair would get to it
  bool covers_a_failover(Instant now) const { return budget_.available(now) >= failover_bytes(); }
  // Whether a call, a try or an answer waits for earnings.
  bool in_debt() const { return unpaid_ || owes_answers(); }
  bool owes_answers() const { return std::ranges::any_of(peers_, &Peer::owed); }
  Instant last_answered(CarId car) const { return find(car) == nullptr ? kLongAgo : find(car)->answered; }
  bool recovering(Instant now) const;  // it is in debt, or has yet to pay for some receiver's path
  int64_t failover_bytes() const;
  double upkeep_bytes_per_s() const;
  const RoundTrip& round_trip() const { return link_.sessions().round_trip(); }

 private:
  using Trouble = RelayChoice::Trouble;

  // One receiver at one relay.
  struct Seat {
    Instant invited = kLongAgo;
    Instant heard = kLongAgo;
    uint32_t counter_min = 0;
    bool introduced = false;  // the relay should have its credential
  };
  struct Peer {
    ReceiverNews news;
    wire::Credential credential;
    Instant overdue_at;              // its next probe through the named relay
    Instant astray_from = kLongAgo;  // before then, it is not looked for at other relays
    Instant answered = kLongAgo;
    Instant probe_leaves = kNever;  // the next, if our answer took no time
    Duration trip = kProbeGapMax;   // of the last answer and the probe that followed it
    bool trying = false;            // the last one was a try
    bool owed = false;              // an answer, which could not be paid for
    std::map<SiteId, Seat> seats;
    std::deque<std::pair<uint16_t, Instant>> unconfirmed;  // frames of which it was granted repairs

    bool note_trip(Instant now);  // a probe has come. True if the trip was clearly slower than the last
    bool missed(Instant now) const { return now >= overdue_at && (news.blind || !news.offline); }
    Instant heard(SiteId via) const { return seats.contains(via) ? seats.at(via).heard : kLongAgo; }
  };

  StreamAt place(SiteId site) const { return {site, stream_, context_.id()}; }
  Peer* find(CarId car);
  const Peer* find(CarId car) const;
  void on_probe(SiteId via, const wire::Probe& probe, Instant now);
  void name(SiteId site, Instant now);
  void settle_move(Instant now);
  void judge_repairs(Instant now);
  void call_relay(Instant now);
  Trouble find_trouble(Instant now);
  void try_others(Instant now);
  bool reach(SiteId site, Trouble::Kind trouble, int64_t kept, Instant now);
  bool call(SiteId site, bool inviting, int64_t kept, Instant now);
  Duration probe_gap(bool blind) const;
  Duration plan_probe(const Peer& peer, Instant now) const;
  int64_t trip_bytes() const;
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
  Instant check_at_ = kNever;      // when the relay in use is next asked whether it is there
  Instant doubted_at_ = kLongAgo;  // when a repair was last found to be lost
  Instant try_at_ = kLongAgo;      // no other relay is tried before
  int64_t astray_count_ = 0;       // receivers that have been missed for a while
  double income_per_s_ = 0;
  uint32_t address_changes_ = 0;
  Instant wakeup_ = kNever;
};

}  // namespace sidelink::car

// The sender's end of a repair path. Each receiver keeps two relays, and its rounds alternate between them:
// it leaves a probe, the sender's call collects that, and the answer says where to leave the next. Repairs
// take the relay that has the best echoes. While a receiver lacks two good relays, others are tried.
#pragma once

#include "car/common/path_state.h"
#include "car/path/echoes.h"
#include "car/path/news_schedule.h"
#include "car/path/relay_link.h"
#include "car/path/relay_state.h"
#include "car/path/upkeep.h"

namespace sidelink::car {

class SenderPath {
 public:
  // Who a receiver is, what it last said of itself, and how its repairs have fared.
  struct ReceiverNews {
    CarId car{};
    WriterId writer{};
    wire::Credential credential;
    SiteId home = kNoSite;
    bool offline = false;
    bool blind = false;                 // the direct link does not reach it
    Instant searching_at = kLongAgo;    // when it said on the direct link that it has no path
    Duration allowed = kFrameDeadline;  // the time that its requests leave for a repair
    Duration answer = kFrameDeadline;   // the quickest of its last few
    Instant asked_at = kLongAgo;        // for a repair
    bool late = false;                  // its repairs have been, for longer than any spike
    bool of_size = false;               // though small messages are in time
  };
  // The sender's wish for a try at that relay.
  struct Summons {
    SiteId site = kNoSite;
    uint8_t number = 0;
    Instant until = kLongAgo;  // or for as long as its receiver is missed
  };
  struct Sounding {
    CarId car{};
    SiteId site{};
    bool padded = false;
  };

  SenderPath(Context& context, RelayLink& link, StreamId stream, Allowance& budget,
             double nominal_bytes_per_s, double floor_bytes_per_s)
      : context_(context),
        link_(link),
        stream_(stream),
        budget_(budget),
        nominal_(nominal_bytes_per_s),
        floor_(floor_bytes_per_s) {}

  void begin(Instant now);  // unless the stream is too thin for its present cars' headers
  void end(Instant now);
  void set_receivers(std::span<const ReceiverNews> receivers, Instant now);
  void set_income(double bytes_per_s) { income_ = std::max(bytes_per_s, 1.0); }
  void on_delivery(const RelayLink::Delivery& delivery, Instant now);
  void tick(Instant now);
  Instant next_wakeup() const;

  // The caller adds notices to the answers that are owed at a relay, and sends them if they can be paid for.
  std::optional<SiteId> owes_answers() const;
  wire::Answers answers_owed(SiteId site, Instant now) const;
  bool send_answers(SiteId site, const wire::Answers& answers, Instant now);
  void tell(const wire::Answer& news, Instant now);  // outside the rounds

  // Whether a blind receiver should be told a notice. It may have spent its credit, and then cannot ask for
  // more.
  bool take_reminder(CarId car, Instant now);

  // A sounding only measures the way to a receiver, and the caller adds the notice that pads it. It gives the
  // number under which the receiver will report it, or none if it could not be paid for.
  bool may_hurry(CarId car, Instant now) const {
    return !peers_.contains(car) || now >= ration_due(peers_.at(car));
  }
  std::optional<Sounding> sounding_owed(Instant now) const;
  std::optional<uint16_t> sound(const Sounding& sounding, ByteView notice, Instant now);
  // Of any answer. If it was padded, and its relay is now the one for repairs, this gives when it was sent.
  std::optional<Instant> note_arrival(CarId car, uint16_t number, Instant arrived, Instant now);

  // For repairs. The relay is one that route() has just given, and the caller has paid.
  std::optional<SiteId> route(CarId car) const;
  bool may_risk(CarId car, SiteId site, Instant now) const;  // a datagram of a packet's size that way
  void send(SiteId site, wire::Kind kind, ByteView body, Instant now, Instant send_by);
  wire::Timestamp to_relay_clock(SiteId site, Instant ours) const {
    return session(site)->clock.to_relay(ours);
  }
  void note_granted(CarId car, SiteId site, FrameNumber frame, Instant now);
  void note_repaired(CarId car, uint16_t newest_frame, Instant as_of, Instant now);  // as its feedback says
  wire::CellRoom room() const;

  // For notices.
  SiteId named(CarId car) const;                                 // where its requests should go
  std::optional<Summons> summons(CarId car, Instant now) const;  // the last, while it stands
  bool take_news(CarId car);                                     // whether either has changed

  bool misses(CarId car) const { return peers_.contains(car) && peers_.at(car).missed(); }

  size_t relays_in_reach(CarId car) const { return peers_.contains(car) ? peers_.at(car).ranking.size() : 0; }

  bool repairs() const { return rest_state_ == PathState::kWorking; }
  bool paused() const { return paused_; }  // see RelayLink::pause()
  bool lends() const { return repairs() || paused_; }
  bool follow_pause(Instant now);  // true if the path has stopped, or gone on
  bool thin() const { return rest_state_ == PathState::kThin; }
  bool affordable() const;  // the nominal rate and the floor pay for a path
  double upkeep_bytes_per_s(Instant now) const;
  PathStatus status(Instant now) const;
  const RoundTrip& round_trip() const { return link_.sessions().round_trip(); }

 private:
  using Sites = absl::InlinedVector<SiteId, kSweptMax>;

  // The sender at one relay.
  struct Way {
    Instant attached = kLongAgo;    // the last attach was sent
    Instant opened = kLongAgo;      // and the newest that has been answered
    bool silent = false;            // the attach before the last had no answer
    Instant returned = kLongAgo;    // the answer that ended such a silence
    Instant open_until = kLongAgo;  // the relay keeps our session so long
    bool fresh = false;             // an attach has been answered, and no call has followed
    Instant asked = kNever;         // the oldest call that has no reply
    Instant called = kLongAgo;
    Duration took{};  // by the last round trip
    bool unfit = false;
    Instant call_at = kNever;    // outside the rounds
    Instant risked = kLongAgo;   // a repair or a padded sounding, though it fails them
    Instant carried = kLongAgo;  // any receiver's padded sounding

    bool poor() const { return unfit || took >= kFrameDeadline; }
  };
  // A probe that has had no answer.
  struct Owed {
    uint32_t counter = 0;
    Instant left;
    bool trying = false;
  };
  // One receiver at one relay.
  struct Seat {
    Instant tried = kLongAgo;  // or answered
    Instant due = kNever;      // a call from then on should find a probe
    Instant heard = kLongAgo;
    Instant answered = kLongAgo;
    std::optional<Owed> owed;
    uint32_t counter_min = 0;
    Instant invited = kNever;  // the first time
    Instant invited_last = kLongAgo;
    Instant echoed = kLongAgo;  // when the newest answer that has reached it was sent
    Instant sounded = kLongAgo;
    bool introduced = false;  // the relay should have its credential

    // If its greeting was lost, it could neither open nor count a repair.
    bool has_keys() const { return echoed > invited_last; }
  };
  struct Peer {
    ReceiverNews news;
    Echoes echoes;
    std::map<SiteId, Seat> seats;
    Sites ranking;  // the relays that both cars reach, best first
    Grade best = Grade::kNone;
    bool well = false;
    Instant fell_at;  // when its present trouble began
    SiteId route = kNoSite;
    Appointment next;             // none while it is missed
    uint32_t answered_until = 0;  // of its probes' counters
    Summons summons;
    bool has_news = false;
    Instant padded_at = kLongAgo;  // its last such sounding
    Instant reminded = kLongAgo;
    Instant nudged = kLongAgo;
    int nudges = 0;

    void note_trouble(Instant now) {
      if (std::exchange(well, false) || now - fell_at > kRoundGap) fell_at = now;
    }
    bool asks(Instant now) const { return now - kAskingFor < news.asked_at; }  // for repairs
    // A try at that relay is under way.
    bool awaits(SiteId site) const {
      const Seat& seat = seats.at(site);
      return seat.owed || (seat.due != kNever && seat.due != next.due);
    }
    bool sought() const { return news.blind || !news.offline; }
    bool missed() const { return next.site == kNoSite && sought(); }
    // It hears its summonses, and has had no relay for longer than a failover takes.
    bool stranded(Instant now) const {
      return best == Grade::kNone && !news.blind && !news.offline && now >= fell_at + kFailoverMax;
    }
    size_t kept() const { return std::min<size_t>(2, ranking.size()); }  // relays
  };

  StreamAt place(SiteId site) const { return {site, stream_, context_.id()}; }
  const RelaySession* session(SiteId site) const { return link_.sessions().find(place(site)); }
  Duration reply_wait(const Way& way) const {
    return std::clamp(5 * way.took / 4, round_trip().wait(), kFailoverMax / 2);
  }
  bool replies(const Way& way, Instant now) const { return now - reply_wait(way) < way.asked; }
  Duration gathering_time() const { return round_trip().wait() / 2; }  // for probes to reach the relay
  bool is_due(Instant at, Instant now);  // and if it is not, the path wakes up then
  bool is_open(SiteId site, Instant now) const;
  void rank(Instant now);
  void choose_route(Peer& peer, Instant now);
  void count_move(SiteId site);
  bool fetch_news(SiteId site, bool serves, Instant now);  // false if tries must wait for it
  void ask_for_news(Instant now);

  // sender_rounds.cpp
  void on_probe(const wire::Probe& probe, const RelayLink::Delivery& delivery, Instant now);
  void note_missing(SiteId site, Instant asked, Instant now);
  static void miss(Peer& peer, Instant now);
  static void appoint(Peer& peer, const Appointment& next);
  SiteId next_site(const Peer& peer, SiteId via, Instant now) const;
  bool post_answers(SiteId site, const wire::Answers& answers, int64_t kept, Instant now,
                    bool reply_wanted = false);
  void nudge(Peer& peer, Instant now);
  bool collect(SiteId site, Instant now);
  bool call(SiteId site, Instant now);

  // sender_soundings.cpp
  Duration risk_gap() const;
  void note_risked(const Peer& peer, SiteId site, Instant now);
  bool is_vouched_for(const Peer& peer, SiteId site) const;

  // sender_states.cpp
  struct Standing {
    RelayState state = RelayState::kResting;
    Instant since;  // when the trouble began that calls for tries
  };
  Standing standing(const Peer& peer, size_t rank, Instant now) const;
  bool others_go_first(const Peer& peer, SiteId site, Instant now) const;
  RelayState state_in_trouble(const Peer& peer, size_t rank, Instant now) const;
  Standing standing_while_served(const Peer& peer, size_t rank) const;
  Duration paid_gap(const Peer& peer, RelayState state) const;
  Instant try_due(const Peer& peer, size_t rank, Instant now) const;  // if the budget can pay

  // sender_tries.cpp
  bool only_betters(const Peer& peer, SiteId site, Instant now) const;  // a path that it has
  Instant ration_due(const Peer& peer) const;                           // when that pays for such a try
  void draw_on_ration(double bytes, Instant now);
  bool is_preferred(SiteId site) const;
  Instant lost_repair_at(SiteId site) const;
  bool is_way_out(const Peer& peer, SiteId site, Instant now) const;
  int64_t kept_for_others(const Peer& peer, Instant now) const;
  bool is_pressing(const Peer& peer, Instant now) const;
  Instant tried_at(const Peer& peer, SiteId site) const;
  double sweep_bytes(const Peer& peer) const;
  Instant search_due(const Peer& peer, Instant now) const;
  bool can_wait(const Peer& peer, size_t rank, Instant now) const;
  bool attach(SiteId site, int64_t kept, Instant now);
  void try_next(Instant now);
  void try_at(SiteId site, Instant now);
  void summon(Peer& peer, SiteId site, Instant now);

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  Allowance& budget_;
  const double nominal_;
  const double floor_;
  double income_ = 1;
  bool paused_ = false;
  PathState rest_state_ = PathState::kIdle;  // kWorking between begin() and end(), if there are repairs
  std::map<SiteId, Way> ways_;
  std::map<CarId, Peer> peers_;
  // A receiver cannot say which answer to a probe has come, so only a sole answer times a relay's clock.
  std::map<WriterId, uint32_t> unanswered_from_;  // the counters of each receiver's run
  std::optional<std::pair<CarId, uint16_t>> timed_;
  NewsSchedule news_;
  SiteId asked_for_news_ = kNoSite;  // by an attach, which a call must follow
  Instant short_since_ = kLongAgo;   // of money for a question
  Instant short_at_ = kLongAgo;
  SiteId counted_home_ = kNoSite;
  SiteId counted_ = kNoSite;     // the last relay that served every receiver
  Instant moved_ = kLongAgo;     // to another cell
  Instant attached_ = kLongAgo;  // to any relay
  Instant searched_ = kLongAgo;  // the last try at a relay that its receiver does not keep
  Instant summoned_ = kLongAgo;
  Instant ration_paid_ = kLongAgo;  // the tries that could have waited are earned by then
  Instant risks_paid_ = kLongAgo;   // and so is what was sent through relays that fail repairs
  uint16_t soundings_count_ = 0;
  uint32_t address_changes_ = 0;
  Instant wakeup_ = kNever;
};

}  // namespace sidelink::car

// The sender's end of a repair path. It proves the path in rounds: its receivers leave probes at the relay,
// one call collects them, and one message answers them all. While the relay is in any trouble, it attaches to
// the others in turn, and moves to the first that wins. It never asks what the stream can afford: the least
// rate earns that pace, and the budget keeps room for it.
#pragma once

#include <ranges>

#include "car/common/path_state.h"
#include "car/path/auditions.h"
#include "car/path/relay_search.h"
#include "car/path/upkeep.h"

namespace sidelink::car {

class SenderPath {
 public:
  // Who a receiver is, and what it last said of itself.
  struct ReceiverNews {
    CarId car{};
    WriterId writer{};
    wire::Credential credential;
    SiteId home = kNoSite;
    bool offline = false;
    bool blind = false;          // the direct link does not reach it
    bool searching = false;      // it has no path
    Instant said_at = kLongAgo;  // on the direct link
    Lateness lateness;
  };
  // The sender's wish for a try at that relay.
  struct Summons {
    SiteId site = kNoSite;
    uint8_t number = 0;
  };
  struct Sounding {
    CarId car{};
    SiteId site{};
    bool padded = false;
  };

  SenderPath(Context& context, RelayLink& link, StreamId stream, Allowance& budget,
             double nominal_bytes_per_s)
      : context_(context), link_(link), stream_(stream), budget_(budget), nominal_(nominal_bytes_per_s) {}

  void begin(Instant now);  // unless the stream is too thin for its present cars' headers
  void end(Instant now);
  void set_receivers(std::span<const ReceiverNews> receivers, Instant now);
  void on_delivery(const RelayLink::Delivery& delivery, Instant now);
  void tick(Instant now);
  Instant next_wakeup() const;

  // The caller adds notices to the answers that are owed, and sends them if they can be paid for.
  wire::Answers answers_owed(Instant now) const;
  bool send_answers(const wire::Answers& answers, Instant now);
  void tell(const wire::Answer& news, Instant now);  // outside the rounds

  // Whether a blind receiver should be told a notice. It may have spent its credit, and then cannot ask for
  // more.
  bool take_reminder(CarId car, Instant now);

  // A sounding only measures the way to a receiver, and the caller adds the notice that pads it. It gives the
  // number under which the receiver will report it, or none if it could not be paid for.
  std::vector<Sounding> soundings_owed();
  std::optional<uint16_t> sound(const Sounding& sounding, ByteView notice, Instant now);
  void note_arrival(CarId car, uint16_t number, Instant arrived, Instant now);  // of any answer

  // For repairs, at site(). The path must be usable, and the caller has paid.
  void send(wire::Kind kind, ByteView body, Instant now, Instant send_by);
  void note_granted(CarId car, FrameNumber frame, Instant now);
  void note_repaired(CarId car, uint16_t newest_frame, Instant as_of, Instant now);  // as its feedback says
  wire::Stamp to_relay_clock(Instant ours) const { return session(serving_)->clock.to_relay(ours); }
  wire::CellRoom room() const { return usable() ? session(serving_)->room : wire::kRoomFull; }

  bool repairs() const { return rest_state_ == PathState::kWorking; }
  bool thin() const { return rest_state_ == PathState::kThin; }
  bool affordable() const;  // the nominal rate pays for a path
  PathStatus status(Instant now) const;
  bool usable() const {
    return trouble_ != Trouble::kSilent && link_.online() && session(serving_) != nullptr;
  }
  std::optional<SiteId> site() const { return usable() ? std::optional(serving_) : std::nullopt; }
  SiteId named() const { return usable() ? relay_ : kNoSite; }
  std::optional<Summons> summons(CarId car, Instant now) const;  // the last, while it stands
  uint8_t summons_count() const { return summons_count_; }       // the number of the newest
  bool misses(CarId car) const { return peers_.contains(car) && peers_.at(car).missed(); }
  bool reaches(CarId car, Instant now) const;  // a repair would get to it
  const RoundTrip& round_trip() const { return link_.sessions().round_trip(); }

 private:
  // One receiver at one relay.
  struct Seat {
    Instant heard = kLongAgo;
    uint32_t counter_min = 0;
    Instant invited = kNever;  // the first time
    bool introduced = false;   // the relay should have its credential
  };
  struct Grant {
    uint16_t frame = 0;
    Instant at = kNever;
  };
  struct Peer {
    ReceiverNews news;
    std::map<SiteId, Seat> seats;
    Instant missed_since = kNever;
    Summons summons;
    Instant summoned = kLongAgo;
    Instant reminded = kLongAgo;
    Instant due = kLongAgo;  // a call from then on should find its next probe
    Instant answered = kLongAgo;
    std::optional<std::pair<uint32_t, Instant>> owed;  // an unanswered probe's counter, and when it was left
    bool trying = false;                               // its last probe was a try
    Grant oldest, newest;                              // of the repairs that it has not confirmed
    Instant lost = kNever;                             // when one was granted that should have come by now

    bool missed() const { return missed_since != kNever && (news.blind || !news.offline); }
    // Only its next probe can show that it had the answer to its try, so that one is asked for at once.
    bool unconfirmed() const { return trying && news.blind; }
  };

  // How things stand with the relay in use. A move begins it anew.
  struct Contact {
    Instant began = kLongAgo;
    Duration took_first{};
    Duration took{};              // by the last round trip
    Instant slow_since = kNever;  // kLongAgo once that is known to be no spike
    Instant unfit_until = kLongAgo;
    Instant served_well = began;  // the last call that had a quick and fit reply
    Instant asked = kNever, called = kLongAgo,
            replied_to = began;  // calls: the oldest open, the newest, and the newest answered
    Instant summoned = kLongAgo;
    Instant call_at = kNever, collect_at = kNever;  // calls besides the rounds. The second follows a summons
  };
  // A relay's answer to an attach.
  struct Answer {
    SiteId site = kNoSite;
    RoundTripSample trip{kNever};
    bool fit = true;
    Instant called_again = kNever;  // as a standby

    bool poor() const { return !fit || trip.took >= kFrameDeadline; }
  };
  // A rival that has answered before the relay has.
  struct Leader {
    Answer answer;
    Instant wins = kNever;
  };

  StreamAt place(SiteId site) const { return {site, stream_, context_.id()}; }
  const RelaySession* session(SiteId site) const { return link_.sessions().find(place(site)); }
  Duration reply_wait() const { return std::clamp(5 * contact_.took / 4, round_trip().wait(), kMoveWait); }
  Duration gathering_time() const { return round_trip().wait() / 2; }  // for probes to reach the relay
  bool is_due(Instant at, Instant now);  // and if it is not, the path wakes up then
  Trouble find_trouble(Instant now);
  bool is_astray(const Peer& peer, Instant now);
  bool is_late(const Peer& peer) const;
  bool has_lost_repair(const Peer& peer, Duration ago, Instant now);
  bool is_ill_served(const Peer& peer, Instant now);

  // sender_rounds.cpp
  bool post_answers(SiteId site, const wire::Answers& answers, int64_t kept, Instant now,
                    bool reply_wanted = false);
  void on_probe(const CollectedProbe& collected, Instant now);
  void run_round(Instant now);
  void summon(Peer& peer, SiteId site, Instant now);
  void call(SiteId site, Instant now, int64_t kept = 0);

  // sender_search.cpp
  void search(Instant now);
  bool is_worth_trying(SiteId site, Instant now);
  bool leaves_rescues(SiteId site, Instant now);
  int64_t served_count(Instant now);
  bool searches_first() const;
  int64_t kept_from_rounds() const;
  void on_rival(const RelayLink::Delivery& delivery, Instant now);
  bool may_have_returned(Instant now) const;
  void on_winner(const Answer& winner, Instant now);
  bool still_stands_by(const Answer& winner, Instant now);
  Instant standby_ends() const;
  void move_to(SiteId site, Duration took, Instant now);

  // sender_auditions.cpp
  void audition(SiteId site, Duration took, Instant now);
  void run_auditions(Instant now);
  void on_audition_probe(Auditions::Audition& audition, const CollectedProbe& collected);
  void on_audition_won(const Auditions::Audition& won, Instant now);

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  Allowance& budget_;
  const double nominal_;
  RelaySearch search_{link_, stream_};
  std::map<CarId, Peer> peers_;
  // A receiver cannot say which answer to a probe has come, so only a sole answer times the relay's clock.
  std::map<WriterId, uint32_t> unanswered_from_;  // the counters of each receiver's run
  std::optional<std::pair<CarId, uint16_t>> timed_;
  PathState rest_state_ = PathState::kIdle;  // kWorking between begin() and end(), if there are repairs
  Trouble trouble_ = Trouble::kSilent;
  bool astray_ = false;  // a receiver is ill served, whatever worse trouble there is
  Instant trouble_since_ = kLongAgo;
  SiteId relay_ = kNoSite;
  SiteId serving_ = kNoSite;  // the same, or the last one while it works and the receivers are on their way
  Contact contact_;
  Leader leader_;
  std::optional<Answer> standby_;  // the best rival that has won, while all of those are poor
  Auditions auditions_;
  Instant summoned_ = kLongAgo;  // anyone, to any relay
  uint8_t summons_count_ = 0;
  uint16_t soundings_count_ = 0;
  uint32_t address_changes_ = 0;
  Instant wakeup_ = kNever;
};

}  // namespace sidelink::car

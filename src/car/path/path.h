// One end of a stream's repair path: the state machine that keeps it on a relay through which messages make
// the whole trip in time. A stream has one relay. Its sender chooses that, and its receivers follow.
//
// It writes no feedback or notice. It gives its owner, the Sender or a Receiver, a list of visits: the relays
// through which to send one now.
//
//   state      the relay in use is asked      other relays are tried
//   ---------  -----------------------------  -------------------------------------------------------
//   working    after a change of address      one that is preferred: a move
//   checking   once                           the same
//   waiting    ever less often                the same, and each in turn, since a peer may be there
//   searching  with a new attach              each in turn, and the first to answer is taken
//
// The relay in use goes on serving during a move, until the whole trip has been made through the new one.
#pragma once

#include "car/path/path_state.h"
#include "car/path/relay_link.h"
#include "car/path/timing.h"

namespace sidelink::car {

class Path {
 public:
  struct Visit {
    SiteId site{};
    bool insistent = false;  // the stream's other cars should have come to that relay by now
  };

  Path(const Path&) = delete;
  Path& operator=(const Path&) = delete;
  virtual ~Path() = default;

  void begin(Instant now);
  void end(Instant now);

  void on_delivery(const RelayLink::Delivery& delivery, Instant now);
  std::vector<Visit> tick(Instant now);
  Instant next_wakeup() const;

  PathState state() const { return state_; }
  bool covers_a_search(Instant now) const { return allowance_.available(now) >= search_bytes(); }
  bool usable() const;  // a datagram to the relay has a fair chance
  std::optional<SiteId> site() const { return usable() ? std::optional(relay_) : std::nullopt; }
  const RoundTrip& round_trip() const { return link_.sessions().round_trip(); }

 protected:
  Path(Context& context, RelayLink& link, StreamId stream, CarId sender, Allowance& allowance)
      : context_(context), link_(link), stream_(stream), sender_(sender), allowance_(allowance) {}

  // What the two ends do differently.
  virtual bool trips_in_time(Instant now) const = 0;
  virtual Instant review(Instant now) = 0;  // its own timers; gives when it is next due
  virtual void on_relay_found() {}
  virtual void on_round_trip(SiteId /*site*/, Duration /*took*/, Instant /*now*/) {}
  virtual int rank(SiteId site) const = 0;  // higher is tried first
  virtual SiteId preferred(Instant now) const = 0;
  virtual Duration call_gap_max() const = 0;  // at the relay in use, while waiting
  // The wait before trying another relay, while searching or waiting, after `tries` tries among `relays`.
  virtual Duration try_gap(int tries, int relays, Instant now) const = 0;
  virtual bool defers(Instant /*now*/) const { return false; }  // the next try is better made later
  virtual bool frugal(Instant /*now*/) const {
    return false;
  }  // it has little to spend, and no more is coming

  // False if it could not be paid for with `kept` to spare.
  bool post(SiteId site, wire::Kind kind, wire::UpMessage message, int64_t kept, Instant now);
  void visit(SiteId site, bool insistent = false);
  void try_first(SiteId site, Instant now);  // while searching, if the sender is known to use it
  bool reach(SiteId site, bool insistent, Instant now);
  void switch_to(SiteId site, Counter reason);
  std::vector<SiteId> candidates() const;  // the relays in reach, best first
  bool in_reach(SiteId cell, SiteId relay) const;
  void shun(SiteId site, Instant now, Duration span = kShunTime);
  bool shunned(SiteId site, Instant now) const;
  // The relay in use is to be left, and leaves no time for a repair.
  bool too_slow(Instant now) const { return shunned(relay_, now) && last_round_trip_ >= kFrameDeadline; }
  int64_t search_bytes() const { return context_.for_headers(kSearchBytes); }
  Duration answer_wait() const;
  Duration trip_wait() const { return 3 * answer_wait() / 2; }  // through the relay to a peer, and back

  struct Shunning {
    Instant from = kLongAgo;
    Instant until = kLongAgo;
  };
  struct Move {
    SiteId to{};
    Instant began;
    Instant try_at;
    Instant answered = kNever;
  };

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  const CarId sender_;
  Allowance& allowance_;
  SiteId relay_ = kNoSite;
  Duration last_round_trip_{};  // to it
  std::optional<Move> move_;
  std::map<SiteId, Shunning> shunned_;
  Instant since_;                    // the present state began
  Instant troubled_since_ = kNever;  // trips last stopped being in time, or the relay was taken
  Instant tried_at_ = kLongAgo;      // the last relay in turn
  Instant wakeup_ = kNever;

 private:
  PathState judge(Instant now) const;
  void enter(PathState state, Instant now);
  Instant ask_again(Instant now);
  Instant try_next(Instant now);
  Instant move(Instant now);
  bool affords_credential(SiteId site, Instant now) const;

  PathState state_ = PathState::kIdle;
  Instant asked_at_ = kNever;     // the oldest question that the relay in use has not answered
  Instant silent_at_ = kLongAgo;  // when it last came back after a silence
  Instant ask_at_;
  Duration ask_gap_{};
  Instant try_at_;
  int tries_ = 0;
  SiteId tried_ = kNoSite;
  uint32_t address_changes_ = 0;
  std::vector<Visit> visits_;
};

}  // namespace sidelink::car

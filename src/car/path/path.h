// One end of a stream's repair path: the state machine that keeps it on a relay through which messages make
// the whole trip in time. A stream has one relay. Its sender chooses that, and its receivers follow.
//
// Each end says when each relay in reach is next due for a try, and the relay due first is tried: with an
// attach, or with a visit if there is a session. A visit is feedback or notices, which the path does not
// write. It gives its owner, the Sender or a Receiver, the relays through which to send them now.
#pragma once

#include "car/path/path_state.h"
#include "car/path/relay_link.h"
#include "car/path/timing.h"

namespace sidelink::car {

class Path {
 public:
  Path(const Path&) = delete;
  Path& operator=(const Path&) = delete;
  virtual ~Path() = default;

  void begin(Instant now);
  void end(Instant now);

  void on_delivery(const RelayLink::Delivery& delivery, Instant now);
  std::vector<SiteId> tick(Instant now);  // gives the relays to visit
  Instant next_wakeup() const;

  PathState state() const { return state_; }
  bool covers_a_search(Instant now) const { return holds(kSearchBytes, now); }
  bool usable() const;  // a datagram to the relay has a fair chance
  std::optional<SiteId> site() const { return usable() ? std::optional(relay_) : std::nullopt; }
  const RoundTrip& round_trip() const { return link_.sessions().round_trip(); }

 protected:
  // Both legs, without their IP and UDP headers.
  static constexpr int64_t kProbeBytes = 140;
  static constexpr int64_t kAttachBytes = 235;  // with the credential

  // What this end knows of one relay.
  struct Contact {
    Instant tried = kLongAgo;
    Instant asked = kNever;  // the oldest question that it has not answered
    Instant attached = kLongAgo;
    Instant posted = kLongAgo;  // a message, which binds the session to the stream
    Instant heard = kLongAgo;
    RoundTripSample last{kLongAgo};
    bool greeted = false;  // the last try went through a session, which a restart would have ended
  };

  Path(Context& context, RelayLink& link, StreamId stream, CarId sender, Allowance& allowance)
      : context_(context), link_(link), stream_(stream), sender_(sender), allowance_(allowance) {}

  // What the two ends do differently.
  virtual SiteId named() const = 0;  // where the sender wants its receivers
  virtual bool trips_in_time(Instant now) const = 0;
  virtual Instant review(Instant now) = 0;  // its own timers; gives when it is next due
  virtual void on_relay_found(SiteId site, Instant now) = 0;
  virtual void on_answer(const RelayLink::Delivery& delivery, Instant now) = 0;
  virtual int rank(SiteId site) const = 0;      // of relays that are due together, the higher is tried first
  virtual bool settled(Instant now) const = 0;  // no relay is due
  virtual Instant due(SiteId site, Instant now) const = 0;  // kNever if there is no reason to try it
  virtual Duration try_gap(Instant now) const = 0;          // before the next try, at any relay
  // An attach to that relay may rely on the sender to have handed over this car's credential.
  virtual bool introduced(SiteId /*site*/, Instant /*now*/) const { return false; }
  // The state that follows a trip that is overdue.
  virtual PathState first_doubt(Instant /*now*/) const { return PathState::kChecking; }

  // False if it could not be paid for with `kept` to spare.
  bool post(SiteId site, wire::Kind kind, wire::UpMessage message, int64_t kept, Instant now);
  bool reach(SiteId site, Instant now);
  void visit(SiteId site, Instant now);
  void visit_later(SiteId site, Instant now);  // it could not be paid for
  void try_soon(SiteId site, Instant now);
  void take(SiteId site, Instant now);  // ends a search
  void switch_to(SiteId site, Counter reason);

  const Contact& contact(SiteId site) const;
  std::vector<SiteId> candidates() const;  // the relays worth a try, best first
  bool in_reach(SiteId cell, SiteId relay) const;
  bool holds(int64_t ipv4_bytes, Instant now) const {
    return allowance_.available(now) >= context_.for_headers(ipv4_bytes);
  }
  // Context::for_headers() errs high for large messages, which would leave a last try unspent.
  int64_t exchange_cost(int64_t bytes) const {
    return bytes + 2 * static_cast<int64_t>(context_.policy().overhead_bytes);
  }
  Duration answer_wait(SiteId site) const;
  bool silent(SiteId site, Instant now) const { return now - contact(site).asked >= answer_wait(site); }
  Duration trip_wait() const { return 3 * answer_wait(relay_) / 2; }  // through the relay to a peer, and back
  // The next of a series of tries that began at `from`, with gaps that double up to `gap_max`.
  Instant backed_off(SiteId site, Instant from, Duration gap_max) const;

  Context& context_;
  RelayLink& link_;
  const StreamId stream_;
  const CarId sender_;
  Allowance& allowance_;
  SiteId relay_ = kNoSite;
  Instant since_;                    // the present state began
  Instant troubled_since_ = kNever;  // trips last stopped being in time
  Instant try_at_ = kLongAgo;        // no relay is tried before
  Instant wakeup_ = kNever;

 private:
  PathState judge(Instant now) const;
  void enter(PathState state, Instant now);
  Instant try_next(Instant now);

  PathState state_ = PathState::kIdle;
  std::map<SiteId, Contact> contacts_;
  uint32_t address_changes_ = 0;
  std::vector<SiteId> visits_;
};

}  // namespace sidelink::car

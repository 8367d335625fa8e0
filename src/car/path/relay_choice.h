// What a sender knows of the relays in its reach, and which of them it would rather use. It sends nothing.
//
// A delay may well be the car's own, so a relay is never left for being late alone. It is left when another
// answers clearly sooner than it does.
#pragma once

#include <map>

#include "car/path/relay_link.h"

namespace sidelink::car {

class RelayChoice {
 public:
  struct Contact {
    Instant tried = kLongAgo;
    Instant asked = kNever;  // the oldest question that it has not answered
    Instant heard = kLongAgo;
    RoundTripSample last{kLongAgo};
    Instant slow_since = kNever;  // no round trip has left time for a repair since
    Instant shunned_until = kLongAgo;
  };

  // What is wrong at the relay in use, from least to worst.
  struct Trouble {
    enum Kind : uint8_t {
      kNone,
      kDoubted,  // a repair is missing, and the relay has been asked whether it is there
      kAstray,   // a receiver has not been heard through it for a while
      kSlow,
      kSilent,
    } kind = kNone;
    Instant since = kLongAgo;
  };

  RelayChoice(const RelayLink& link, StreamId stream) : link_(link), stream_(stream) {}

  const Contact& contact(SiteId site) const;
  void set_homes(absl::InlinedVector<SiteId, kReceiversMax> homes) { homes_ = std::move(homes); }

  void note_asked(SiteId site, Instant now);
  void note_tried(SiteId site, Instant now) { contacts_[site].tried = now; }
  void note_reply(const RelayLink::Delivery& delivery, Instant now);
  void forget_questions();  // the modem went down, so they say nothing against their relays
  void shun(SiteId site, Instant until);

  Instant silent_from(SiteId site) const;  // unless it answers by then
  bool silent(SiteId site, Instant now) const { return now >= silent_from(site); }
  bool slow(SiteId site) const;             // for longer than a spike
  bool delay_is_ours(SiteId in_use) const;  // it is only just too slow, and so was another relay

  bool must_leave(SiteId in_use, Instant now) const;  // it is shunned, or out of reach
  bool leaves_someone_out(SiteId site) const { return reach(site) < std::ssize(homes_); }
  bool is_best(SiteId in_use, Instant now) const;  // none can be preferred to it

  // Which relay to try next, and when. It is kNever if there is no reason to try any.
  std::pair<SiteId, Instant> next_try(SiteId in_use, Trouble trouble, bool has_savings, Instant now) const;

  // The relay to change to, of those that have just answered, or kNoSite. It must be asked again by
  // `verdict_due`, which it lowers. Until receivers are `seated`, a change costs little and needs less proof.
  SiteId winner(SiteId in_use, bool seated, Instant now, Instant& verdict_due) const;

 private:
  int64_t reach(SiteId site) const;                             // how many of the receivers can reach it
  std::vector<SiteId> candidates(Instant now) const;            // best first
  bool prefers(SiteId site, SiteId in_use, Instant now) const;  // if both answered alike
  Instant try_due(SiteId site, SiteId in_use, Trouble trouble, bool has_savings, Instant now) const;

  const RelayLink& link_;
  StreamId stream_;
  std::map<SiteId, Contact> contacts_;
  absl::InlinedVector<SiteId, kReceiversMax> homes_;  // of the receivers
};

}  // namespace sidelink::car

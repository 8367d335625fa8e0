// Which relay a sender should try next, and when. It sends nothing.
#pragma once

#include "car/path/relay_link.h"

namespace sidelink::car {

// What is wrong with the stream's relay, from least to worst.
enum class Trouble : uint8_t {
  kNone,
  kMisplaced,  // another is in reach of more of the stream's cars, or is at the sender's own site
  kAstray,     // a receiver has not been heard through it for a while, or nothing reaches it in time
  kDoubted,    // a reply is overdue, or a repair is missing and the relay has not been heard since
  kSlow,       // no round trip leaves time for a repair
  kUnfit,      // it says so, or has lost a repair
  kSilent,
};

// Why a relay was left, if only the receivers could tell.
enum class Suspicion : uint8_t {
  kNone,
  kOfReach,  // it did not reach one of them, or not in time
  kOfSize,   // it carried small messages, but not repairs
};

class RelaySearch {
 public:
  RelaySearch(const RelayLink& link, StreamId stream) : link_(link), stream_(stream) {}

  void set_homes(absl::InlinedVector<SiteId, kReceiversMax> homes) { homes_ = std::move(homes); }
  void note_tried(SiteId site, Instant trouble_since, Instant now);
  void note_padded_sounding(SiteId site) { ++rivals_[site].padded_soundings; }
  void note_entered(SiteId site) { rivals_[site].suspicion = Suspicion::kNone; }
  void note_left(SiteId site, Suspicion suspicion) {
    rivals_[site].suspicion = suspicion;
    left_last_ = site;
  }
  void note_answered(SiteId site, bool slowly) {
    rivals_[site].answered = true;
    rivals_[site].slow = slowly;
  }
  void shun(SiteId site, Instant until) { rivals_[site].shunned = std::max(rival(site).shunned, until); }

  Suspicion suspicion(SiteId site) const { return rival(site).suspicion; }
  Instant tried_at() const { return tried_at_; }
  Instant tried_at(SiteId site) const { return rival(site).tried; }
  // When the last of the other relays was tried. It is kNever if one has not been since then.
  Instant all_tried(SiteId in_use, Instant since) const;
  int64_t reach(SiteId site) const;  // how many receivers can reach it, or -1 if we cannot
  bool misplaced(SiteId in_use, Instant now) const;
  bool would_do(SiteId site, SiteId in_use, Trouble trouble, Instant now) const;
  // In trouble that began at `since`. It is kNever if no relay would do.
  std::pair<SiteId, Instant> next_try(SiteId in_use, Trouble trouble, Instant since, Instant now) const;

 private:
  struct Rival {
    Instant tried = kLongAgo;
    Instant shunned = kLongAgo;  // until then it comes after the others
    bool answered = false;       // its last try, which therefore was not lost
    bool slow = false;           // that answer left no time for a repair
    Suspicion suspicion = Suspicion::kNone;
    int padded_soundings = 0;  // in this trouble
  };

  Rival rival(SiteId site) const { return rivals_.contains(site) ? rivals_.at(site) : Rival{}; }
  bool tried_since(SiteId site, Instant since) const {
    return tried_at(site) != kLongAgo && tried_at(site) >= since;
  }

  const RelayLink& link_;
  StreamId stream_;
  std::map<SiteId, Rival> rivals_;
  absl::InlinedVector<SiteId, kReceiversMax> homes_;  // of the receivers
  Instant tried_at_ = kLongAgo;
  SiteId left_last_ = kNoSite;
};

}  // namespace sidelink::car

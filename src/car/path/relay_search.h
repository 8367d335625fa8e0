// Decides which relay a car should try next, and which answer is worth moving for. It sends nothing.
//
//   the relay in use     | whom to try                              | move for an answer that is
//   ---------------------+------------------------------------------+--------------------------------------
//   none, or silent      | home, the peer's, neighbours, the same   | not draining, once a spike is ruled out
//   draining             | home, then its neighbours                | not draining
//   cut off from a peer  | the peer's, in turn with those above     | in reach of that peer
//   isolated, no answers | the same                                 | not draining
//   well, but not home   | home                                     | no worse than the one in use
//
// If its sender's relay stays silent for a whole round, a receiver takes any that is not isolated.
#pragma once

#include <vector>

#include "car/common/context.h"

namespace sidelink::car {

enum class Trouble : uint8_t { kNone, kSilent, kDraining, kPeerMissing };

struct Situation {
  SiteId home = kNoSite;
  SiteId in_use = kNoSite;
  bool in_use_isolated = false;
  Trouble trouble = Trouble::kNone;
  SiteId peer_site = kNoSite;
  bool peer_overdue = false;  // it has already had its time to move by itself
  bool sending = false;       // the peer is a receiver
  CarId convoy{};             // the sender's: the cars of a stream then try neighbours in the same order
};

class RelaySearch {
 public:
  explicit RelaySearch(const Context& context) : context_(context) {}

  // Starts again from the first choice if the need has changed.
  void update(const Situation& situation, Instant now);

  Instant due() const { return due_; }
  std::optional<SiteId> choice() const;
  void note_tried(Instant now, bool thrifty = false);  // thrifty: no more credit may come
  void note_answered(SiteId site) { peer_site_answered_ |= site == situation_.peer_site; }
  void note_alive(SiteId site, Instant now);  // it has answered a knock, and is the next choice
  bool choice_is_alive() const { return alive_.has_value(); }
  void postpone(Instant until) { due_ = until; }

  bool worth_moving(SiteId site, const wire::RelayStatus& status) const;
  const Situation& situation() const { return situation_; }

 private:
  std::vector<SiteId> candidates() const;
  bool sender_has_left() const;

  const Context& context_;
  Situation situation_;
  Instant began_;
  Instant due_ = kNever;
  size_t tries_ = 0;
  std::optional<SiteId> alive_;
  Instant alive_tried_ = kLongAgo;
  bool peer_site_answered_ = false;
  bool peer_moved_ = false;  // during the search, so its relay is known to work
};

}  // namespace sidelink::car

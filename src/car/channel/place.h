// One stream's place on the channel: whether it may send, how much, and when it must make way. Every car
// works this out alone, from its neighbours' signed offers.
//
//   idle -> waiting -> sending -> yielding -> waiting
//
// A stream that somebody wants gets a place if all can still have their narrowest frames, and otherwise waits
// in order of arrival. After its tenure it yields to one that waits, the oldest first. A stream that cannot
// narrow its picture has only frames of its usual size, and waits for room for those.
#pragma once

#include "car/channel/neighbours.h"

namespace sidelink::car {

inline constexpr Duration kTenure = 30s;
inline constexpr Duration kYieldWarning = 5s;

// A car that waits to watch a stream says so this often.
inline constexpr Duration kWaitingJoinGap = 3s;
inline constexpr Duration kWantedFor = 3 * kWaitingJoinGap + 1s;

class Place {
 public:
  // `share` is what all streams together may take of the channel's time.
  Place(const Neighbours& neighbours, double share) : neighbours_(neighbours), share_(share) {}

  void note_listening(Instant now) { listening_since_ = now; }  // it knows nothing from before
  void note_wanted(const wire::Need& need, Instant now);
  void leave(Instant now) { become(wire::Standing::kIdle, now); }
  void note_used(StreamId stream, Instant now);
  void note_offered(StreamId stream) {
    offered_ = stream;
    if (held()) claimant_ = stream;
  }
  void review(const wire::Need& need, Instant now);  // at each picture

  wire::Standing standing() const { return standing_; }
  bool held() const { return standing_ >= wire::Standing::kSending; }
  Instant since() const { return since_; }

  // The most that any stream may take, of that share, if those that need less leave the rest to the others.
  double fair_load(const wire::Need& need, double share, Hearsay hearsay, Instant now) const;

 private:
  uint64_t own_bits() const;
  int places_free(const wire::Need& need, Instant now) const;
  bool is_older(const Neighbour& other, Instant now) const;
  bool is_overdue(Instant now) const;
  bool would_harm(const Neighbour& other, const wire::Need& need, Instant now) const;
  bool is_unsettled(const wire::Need& need, int places, Instant now) const;
  void review_wait(const wire::Need& need, Duration room_lasts, Instant now);
  int places_wanted_by(const Neighbour& waiting, const wire::Need& need, Instant now) const;
  bool goes_first(const Neighbour& yielding, bool overfull, Instant now) const;
  bool must_make_way(const wire::Need& need, Instant now);
  void warn_or_yield(Instant now);
  void become(wire::Standing standing, Instant now);

  const Neighbours& neighbours_;
  double share_;
  StreamId stream_{};  // the last that was sent
  StreamId offered_{};
  std::optional<StreamId> claimant_;  // the last that was offered as having a place
  wire::Standing standing_ = wire::Standing::kIdle;
  Instant since_;
  Instant wanted_at_ = kLongAgo;
  Instant used_at_ = kLongAgo;
  Instant cautious_since_ = kNever;  // it is wanted and has room, but has let others settle first
  Instant vacated_ = kNever;         // the room that it found when it began to wait
  Instant room_since_ = kNever;
  Instant wanting_since_ = kNever;  // for more streams to yield than the older ones that do
  Instant listening_since_ = kLongAgo;
  Instant warned_at_;
  Instant reason_at_ = kLongAgo;   // when it last had to make way
  Instant lapsed_since_ = kNever;  // when a wait began that has ended because its viewers were not heard
  std::optional<Instant> waited_since_;  // while it has a place and has yet to use it
};

}  // namespace sidelink::car

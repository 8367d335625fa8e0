// One stream's place on the channel: whether it may send, and how much.
//
//   idle -> waiting -> sending -> yielding -> waiting
//
// The Queue says whether there is cause for the next step, and for how long that must have lasted. One timer
// measures that for every step. A stream that cannot narrow its picture waits for room for its usual frames.
#pragma once

#include "car/channel/queue.h"

namespace sidelink::car {

inline constexpr Duration kYieldWarning = 5s;

// A car that waits to watch a stream says so this often.
inline constexpr Duration kWaitingJoinGap = 3s;
inline constexpr Duration kWantedFor = 3 * kWaitingJoinGap + 1s;

class Place {
 public:
  // `share` is what all streams together may take of the channel's time.
  Place(const Neighbours& neighbours, double share) : neighbours_(neighbours), share_(share) {}

  void set_share(double share) { share_ = share; }
  double share() const { return share_; }
  void set_lean(bool lean) { lean_ = lean; }  // as in Queue::Own
  void set_wish(wire::Wish wish) { asked_ = wish; }
  wire::Wish wish() const;                                      // as far as the ration of urgency allows
  void note_listening(Instant now) { listening_since_ = now; }  // it knows nothing from before
  void note_wanted(const wire::Need& need, Instant now);
  void leave(Instant now);
  void note_used(StreamId stream, Instant now);
  void note_going_on(Instant capture) { used_at_ = std::max(used_at_, capture); }
  void note_offered(StreamId stream) {
    offered_ = stream;
    if (held()) claimant_ = stream;
  }
  void review(const wire::Need& need, Instant now);  // at each picture

  wire::Standing standing() const { return standing_; }
  bool held() const { return standing_ >= wire::Standing::kSending; }
  bool usable() const { return held() && !announcing_; }
  Instant since() const { return standing_ == wire::Standing::kWaiting ? turn_ : since_; }
  uint64_t own_bits() const;

 private:
  Queue queue(const wire::Need& need, Instant now) const;
  bool cause_has_lasted(std::optional<Duration> patience, Instant now);
  void ration_urgency(bool spends, Instant now);
  void review_wait(const Queue& seen, Instant now);
  void review_use(const Queue& seen, Instant now);
  void become(wire::Standing standing, Instant now);

  const Neighbours& neighbours_;
  double share_;
  StreamId stream_{};  // the last that was sent
  StreamId offered_{};
  std::optional<StreamId> claimant_;  // the last that was offered as having a place
  wire::Standing standing_ = wire::Standing::kIdle;
  wire::Wish asked_ = wire::Wish::kOrdinary;
  bool lean_ = false;
  bool entered_urgently_ = false;
  Duration urgency_spent_{};
  Instant rationed_at_ = kLongAgo;
  Instant urged_since_ = kNever;  // to give way
  bool announcing_ = false;       // a place that other cars may have taken at the same moment
  Instant listening_since_ = kLongAgo;
  Instant since_;          // it is idle, or has its place
  Instant turn_ = kNever;  // when it began to wait. It keeps that until it has used a place, or left
  Instant wanted_at_ = kLongAgo;
  Instant used_at_ = kLongAgo;
  Instant warned_at_;
  Instant cause_since_ = kNever;  // for the next step
};

}  // namespace sidelink::car

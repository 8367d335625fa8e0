// The channel's queue at one moment, as one car sees it. Every car works it out alone, from signed claims,
// and each claim counts at its whole size. It remembers nothing.
//
// It answers two questions: may our stream begin, and must it make way? Cars hear different streams, so one
// whose turn it seems to be may never act. No car therefore waits for another without limit: each answer is a
// patience, the time for which its cause must have lasted before we act.
#pragma once

#include "car/channel/neighbours.h"

namespace sidelink::car {

inline constexpr Duration kTenure = 30s;

// For a stream that is before ours to act, though some of its offers are lost.
inline constexpr Duration kPatience = 1s;

// For what is only in doubt. A stream that holds back for no longer does not call the channel full.
inline constexpr Duration kHesitation = 600ms;

// A stream that has waited this long minds only the streams that can hear it, and none overtakes it.
inline constexpr Duration kOverdue = 15s;

class Queue {
 public:
  struct Own {
    StreamId stream{};
    uint64_t bits = 0;  // by which neighbours name it
    wire::Standing standing{};
    double load = 0;  // of its narrowest frames
    Instant since;    // when it began to wait, or got its place
    bool overdue = false;
    wire::Wish wish = wire::Wish::kOrdinary;
    bool lean = false;  // its place is small, so it can afford to leave one free
  };

  // `share` is what all streams together may take of the channel's time.
  Queue(const Neighbours& neighbours, double share, const Own& own, Instant now);

  bool has_room() const { return fits(taken_, own_.load); }
  bool is_contended() const { return !fits(taken_, 2 * own_.load); }
  bool has_room_for_all() const;  // that may be beginning just as ours is
  bool is_spoken_for() const;  // the streams that are known to wait before ours need more than all its room

  // None if there is no cause.
  std::optional<Duration> patience_to_begin(Instant listening_since) const;
  std::optional<Duration> patience_to_yield(Instant warned_at) const;
  std::optional<Duration> patience_to_give_way() const;  // to an urgent stream, with no tenure or warning

 private:
  // A stream that is alone always fits.
  bool fits(double taken, double load) const { return taken == 0 || taken + load <= share_; }
  double kept() const;
  std::optional<Duration> patience_if_urgent() const;
  bool is_older(const Neighbour& other) const;
  bool is_due(const Neighbour& waiting) const;
  double taken_beside(const Neighbour& other) const;
  bool would_harm(const Neighbour& other) const;
  bool is_unsettled(Duration stagger, Instant listening_since) const;
  bool goes_first(const Neighbour& yielding, Instant warned_at) const;

  const Neighbours& neighbours_;
  double share_;
  Own own_;
  Instant now_;
  double taken_ = 0;       // by the other streams that have places
  double protected_ = 0;   // by those of them that are in their tenure
  bool any_idle_ = false;  // of them
};

}  // namespace sidelink::car

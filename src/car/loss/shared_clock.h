// The time that a receiver wins back if both cars have a synchronised wall clock.
//
// The bound that messages give is early by a message's journey to the sender. The two wall clocks give
// another, which is early only by their errors. Either may lie, so it is believed only while the timestamps
// agree with it, and never for more than twice the radio's least delay. The first bound is early by that
// delay or more, so a lie makes a frame late by no more than that delay. Nor is it believed for over half the
// quickest round trip, which is where the truth would be if both ways took as long.
#pragma once

#include <vector>

#include "car/common/shared_clock_state.h"
#include "wire/clock_bound.h"
#include "wire/shared_time.h"

namespace sidelink::car {

class SharedClock {
 public:
  explicit SharedClock(Duration radio_delay_min) : radio_delay_min_(radio_delay_min) {}

  // A notice came on the direct link. `theirs` is as of its sending, and `bound` is the messages' own.
  void on_notice(const std::optional<wire::SharedTime>& theirs, const std::optional<wire::SharedTime>& ours,
                 const wire::ClockBound& bound, Instant arrived);
  void on_unsynchronised() { fall_back(SharedClockState::kUnsynchronised); }

  // How much later than `bound` says our clock is known to be, when the sender's reads `theirs`.
  Duration gain(wire::Timestamp theirs, const wire::ClockBound& bound) const;
  SharedClockState state() const { return state_; }

 private:
  void note_round_trip(Duration round_trip);
  void fall_back(SharedClockState why);

  Duration radio_delay_min_;
  SharedClockState state_ = SharedClockState::kProving;
  int agreed_ = 0;  // notices in a row
  wire::ClockSample sample_;
  std::vector<Duration> round_trips_;  // the quickest few, in order
  Duration gain_max_{};
};

}  // namespace sidelink::car

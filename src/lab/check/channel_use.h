// What one convoy's senders said of their place on a shared channel, and what the emulator saw around them.
// On a radio of its own a sender has no crowd, and nothing that it says is excused.
#pragma once

#include <span>

#include "lab/record/metered.h"

namespace sidelink::lab::check {

class ChannelUse {
 public:
  // Both are in order of time, and must outlive it.
  ChannelUse(std::span<const record::Claimed> claims, std::span<const record::Crowd> crowds)
      : claims_(claims), crowds_(crowds) {}

  // The car's newest claim by then, or null.
  const record::Claimed* claim_at(CarId car, Instant at) const;
  // The count around the car whose slot holds that instant, or else the last; null on a radio of its own.
  const record::Crowd* crowd_at(CarId car, Instant at) const;

  bool is_shared() const { return !crowds_.empty(); }
  bool was_full(CarId car,
                Instant at) const;  // in the second before, which each count is of, or as it was filling
  // The frame captured then was not sent because the channel was full, and the car said so.
  bool waits(CarId car, Instant capture) const;
  // Both pictures were taken in one wait, and the car said just afterwards that it has a place.
  bool is_ending_its_wait(CarId car, Instant earlier, Instant capture) const;
  bool has_company(CarId car, Instant at) const;

  // The size by which a frame's income is reckoned: the nominal one, or the stream's fair share. That is an
  // equal split of the channel, or what it sent if that is more.
  double fair_frame_bytes(CarId car, Instant capture, double sent_bytes, double nominal_bytes,
                          double fps) const;

 private:
  std::span<const record::Claimed> claims_;
  std::span<const record::Crowd> crowds_;
};

}  // namespace sidelink::lab::check

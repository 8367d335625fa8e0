// The time by which a relay dates bytes: that of its own clock, unless its cars outvote it.
//
// Each car brings its own clock and that of the car that it sends to or watches, so even a relay that is
// alone with one car compares three clocks, and no single wrong one decides.
#pragma once

#include <deque>

#include "base/calendar.h"
#include "wire/usage.h"

namespace sidelink::relay {

class ClockVote {
 public:
  struct Ballot {
    CarId car{};
    Instant cast;
    RemoteClock own;
    std::optional<RemoteClock> witness;
  };
  static Ballot ballot_of(CarId car, const wire::CarClocks& clocks, Instant now);

  // A recorded handshake can be played again with its old time, so only a proved one's ballot is cast.
  void cast(const Ballot& ballot);

  // `extra` counts for this result only.
  WallTime result(WallTime own, Instant now, const Ballot* extra = nullptr) const;

 private:
  std::deque<Ballot> ballots_;  // one for each of the last few cars, the oldest first
};

}  // namespace sidelink::relay

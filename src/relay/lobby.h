// Attaches that came while the relay was behind, and have not been looked at.
//
// An attach that is answered brings three receivers, and with them ten times the work of a repair. So a crowd
// is let in with the time that the relay's own streams leave. One that is dropped here is like one that the
// cell lost: only its car counts it. journal/crowds-at-the-door.md has the measurements.
#pragma once

#include <deque>

#include "relay/sessions.h"

namespace sidelink::relay {

class Lobby {
 public:
  static constexpr size_t kPlaces = 4096;
  static constexpr Duration kLife = 200ms;  // which leaves time to answer it
  // The receivers come a round trip later, so an empty queue does not show that there is time for them.
  static constexpr Duration kGap = 100us;
  static constexpr int kAtOnceMax = 8;

  struct Attach {
    Address from;
    Bytes datagram;
    Moment moment;
  };

  explicit Lobby(Counters<Counter>& counters) : counters_(counters) {}

  void note_lag(Duration lag) { lags_ = lag > 0us; }  // after each of the thread's turns
  // False if the attach is to be dealt with now.
  bool keeps(const Address& from, ByteView datagram, Moment moment);
  // One whose turn has come. While the relay is `behind`, that is seldom.
  std::optional<Attach> take(bool behind, Instant now);
  Instant next_wakeup() const { return waiting_.empty() ? kNever : free_at_ + kGap; }

 private:
  Counters<Counter>& counters_;
  std::deque<Attach> waiting_;
  Instant free_at_ = kLongAgo;
  bool lags_ = false;
};

}  // namespace sidelink::relay

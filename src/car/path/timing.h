// The repair path's timers. They all follow from how often a path is proved, and how long a relay may take to
// answer.
#pragma once

#include "base/time.h"

namespace sidelink::car {

// Between a receiver's probes. Nothing proves a path between two, and they are most of a stream's upkeep.
inline constexpr Duration kProbeGap = 600ms;

// For a relay's answer, outside spikes. It is longer on a slower network: see Path::answer_wait().
inline constexpr Duration kAnswerWait = 80ms;

// For an answer from a peer, through the relay and back. It grows in the same way.
inline constexpr Duration kTripWait = 3 * kAnswerWait / 2;

// Between a sender's calls to a receiver that it misses. Trouble that is over sooner may have been a spike.
inline constexpr Duration kCallGap = 3 * kAnswerWait;

// A move is given up if the receivers have not come to the new relay in this time.
inline constexpr Duration kMoveWait = 2 * kCallGap;

// However long a search lasts, a sender tries every relay in reach once in this time, or twice if it has
// bytes to spare. A receiver that the direct link does not reach takes twice as long.
inline constexpr Duration kSearchRound = kProbeGap;

// What could not be paid for is tried again after this long, since every frame brings more to spend.
inline constexpr Duration kUnpaidWait = kAnswerWait / 4;

// A relay that was left, or could not be moved to, is not chosen again for this long, unless the one in use
// fails too.
inline constexpr Duration kShunTime = 4 * kProbeGap;

// A session that has been quiet for longer may be gone at the relay, so a new one is made.
inline constexpr Duration kSessionQuietMax = 2 * kProbeGap;

inline constexpr Duration kFailoverMax = 2s;  // as promised

// A fault just after a probe: the next is missed, the relay is asked twice, another answers, and a probe
// passes.
static_assert(kProbeGap + 8 * kAnswerWait < kFailoverMax);
// A relay returns, and a blind receiver tries it just before its sender has introduced it there.
static_assert(kSearchRound + 2 * kSearchRound + kTripWait < kFailoverMax);
// Receivers that have moved ahead of their sender are not yet missed at its relay when it gives the move up.
static_assert(kMoveWait < kProbeGap);

}  // namespace sidelink::car

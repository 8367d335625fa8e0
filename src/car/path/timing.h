// The repair path's timers. They all follow from how often a path is proved, and how long a relay may take to
// answer.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidelink::car {

// Between rounds of probes, which are most of a stream's upkeep. A thin stream stretches it to the second
// figure.
inline constexpr Duration kRoundGap = 680ms;
inline constexpr Duration kRoundGapMax = 1300ms;

// For a relay's answer, outside spikes. It is longer on a slower network: see RoundTrip::wait().
inline constexpr Duration kAnswerWait = 80ms;

// Between one car's tries at different relays.
inline constexpr Duration kTryGap = 60ms;

// Between the summonses of a receiver that is missed, at first.
inline constexpr Duration kSummonsGapMin = 3 * kAnswerWait / 2;

// Trouble that is over sooner than this may have been a spike.
inline constexpr Duration kRepeatGap = 3 * kAnswerWait;

// Receivers have this long to come to the relay that their sender names.
inline constexpr Duration kMoveWait = 2 * kRepeatGap;

// A relay that has failed is passed over for this long, unless the others fail too.
inline constexpr Duration kShunTime = 2400ms;
inline constexpr Duration kShunTimeMax = 4 * kShunTime;  // for a fault that only using the relay can show

inline constexpr Duration kFailoverMax = 2s;  // as promised

// When to repeat a message that was last sent at `sent`, in trouble that began at `since`. Each gap is half
// as long as the trouble has lasted, within those bounds.
constexpr Instant repeat_at(Instant sent, Instant since, Duration gap_min = kRepeatGap,
                            Duration gap_max = kRoundGapMax) {
  return sent < since ? since : sent + std::clamp((sent - since) / 2, gap_min, gap_max);
}

}  // namespace sidelink::car

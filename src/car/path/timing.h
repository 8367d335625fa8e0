// The repair path's timers. They all follow from how often a path is proved, and how long a relay may take to
// answer.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidelink::car {

// Between a receiver's probes, which are most of a stream's upkeep. A thin stream stretches it to the second
// figure, as long as its sender still hears some receiver within the first.
inline constexpr Duration kProbeGap = 800ms;
inline constexpr Duration kProbeGapMax = 1200ms;

// For a relay's answer, outside spikes. It is longer on a slower network: see RoundTrip::wait().
inline constexpr Duration kAnswerWait = 80ms;

// Between one car's tries at different relays.
inline constexpr Duration kTryGap = 60ms;

// Before a message is first repeated. Trouble that is over sooner may have been a spike.
inline constexpr Duration kRepeatGap = 3 * kAnswerWait;

// Receivers have this long to come to the relay that their sender names.
inline constexpr Duration kMoveWait = 2 * kRepeatGap;

// A relay that has failed is passed over for this long, unless the others fail too.
inline constexpr Duration kShunTime = 3 * kProbeGap;
inline constexpr Duration kShunTimeMax = 4 * kShunTime;  // for a fault that only using the relay can show

inline constexpr Duration kFailoverMax = 2s;  // as promised

// The longest search is that of a blind receiver which has just been answered, and must try nine relays.
static_assert(kProbeGapMax + 2 * kAnswerWait + 9 * kTryGap + kAnswerWait < kFailoverMax);

// When to repeat a message that was last sent at `sent`, in trouble that began at `since`. The gaps double.
constexpr Instant repeat_at(Instant sent, Instant since, Duration gap_min = kRepeatGap) {
  return sent < since ? since : sent + std::clamp(sent - since, gap_min, kProbeGapMax);
}

}  // namespace sidelink::car

// The repair path's timers. docs/development/protocol.md describes their use.
#pragma once

#include <algorithm>

#include "base/frame.h"

namespace sidelink::car {

inline constexpr Duration kRoundGap = 720ms;  // between rounds of probes, which are most of a stream's upkeep
inline constexpr Duration kFarRoundGap = 1040ms;         // where no relay is near enough for any repair
inline constexpr Duration kAnswerWait = 80ms;            // for a relay's answer. See also RoundTrip::wait()
inline constexpr Duration kTryGap = 60ms;                // between one car's tries at different relays
inline constexpr Duration kRepeatGap = 3 * kAnswerWait;  // trouble that is over sooner may have been a spike

inline constexpr Duration kFailoverMax = 2s;  // as promised

inline constexpr Duration kAskingFor = 3s;  // after a request, its receiver is taken to want repairs

// A modem that sleeps at all does so deeply after this long without a packet.
inline constexpr Duration kModemAsleep = 300ms;

// A notice names one relay, so a summons gets this long on the air before the next.
inline constexpr Duration kSummonsGap = kTryGap / 3;

// A receiver that hears no summons tries this many relays in turn, since its credit cannot pay for any
// number.
inline constexpr size_t kSweptMax = 9;
inline constexpr Duration kSweepGap = 1500ms;  // until it comes back to each

// Between tries at a relay that fails repairs. They only show that it still has the seat that a sounding
// needs.
inline constexpr Duration kFailingTryGapMax = 4s;

// A car that has left a stream repeats its last report until that is acknowledged.
inline constexpr int kLastReportTries = 3;
inline constexpr Duration kLastReportGap = 600ms;
inline constexpr Duration kLastReportsTake = kLastReportTries * kLastReportGap;

// When to repeat a message that was last sent at `sent`, in trouble that began at `since`. Each gap is half
// as long as the trouble has lasted, within those bounds.
constexpr Instant repeat_at(Instant sent, Instant since, Duration gap_min, Duration gap_max) {
  return sent < since ? since : sent + std::clamp((sent - since) / 2, gap_min, gap_max);
}

}  // namespace sidelink::car

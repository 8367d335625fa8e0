// What one relay is to one receiver, as its sender sees it, and how often a relay in each state is tried.
#pragma once

#include <array>

#include "car/path/timing.h"

namespace sidelink::car {

enum class RelayState : uint8_t {
  kResting,  // its rounds keep it known, an echo is under way, or nobody needs it

  // It has answered an attach, and has had no call since.
  kStandby,  // slowly, and invitations cost more than attaches, so the others have their turns first
  kUnfit,    // it asks to be left in peace

  // The receiver has no good relay, or has missed a round.
  kFirstChoice,   // one that it keeps
  kSecondChoice,  // its other one, while the first is good. Trouble that is soon over was a spike
  kReserve,       // any other
  kPolled,        // the receiver hears no summons and tries by itself, so calls look for its tries
  kSwept,         // it has had no relay for longer than a failover takes
  kFailing,       // small messages come through, and repairs do not
  kScouted,       // the sender's own round trip is too slow for any repair, so the sender calls alone

  // The receiver has a good relay.
  kUnconfirmed,  // it is kept and was good, but has not been tried since the last trouble
  kShaken,       // it carries the repairs, and one echo has failed
  kWanted,       // it would be the receiver's second, or it is the sender's own or another receiver's
  kSpare,        // it would do if that one does not
};

// A relay's one timer. The first try comes so long after its trouble began, and each later one after half as
// long as that has lasted, within those bounds.
struct TryPace {
  Duration first;
  Duration gap_min;
  Duration gap_max;
};

inline constexpr std::array<TryPace, 14> kTryPaces{{
    {},                                           // kResting
    {2 * kRoundGap, kRepeatGap, kRepeatGap},      // kStandby
    {kRepeatGap, 2 * kRoundGap, 2 * kRoundGap},   // kUnfit
    {0us, kRepeatGap, kRoundGap},                 // kFirstChoice
    {kRepeatGap / 2, kRepeatGap, kRoundGap},      // kSecondChoice
    {kRepeatGap, kRepeatGap, 2 * kRoundGap},      // kReserve
    {0us, kRepeatGap, kRepeatGap},                // kPolled
    {0us, kRoundGap, kFailoverMax - 500ms},       // kSwept
    {0us, kRepeatGap, kFailingTryGapMax},         // kFailing
    {0us, kRepeatGap, kFailoverMax - 600ms},      // kScouted
    {0us, kRepeatGap, kRepeatGap},                // kUnconfirmed
    {kRepeatGap, kRepeatGap, kRoundGap},          // kShaken
    {0us, kRepeatGap, 4s},                        // kWanted
    {kRoundGap, kRepeatGap, 30s},                 // kSpare
}};

}  // namespace sidelink::car

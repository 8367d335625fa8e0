// What one relay is to one receiver, as their sender sees it, and how often a relay in each state is tried.
#pragma once

#include <array>

#include "base/ids.h"
#include "car/path/timing.h"

namespace sidelink::car {

enum class RelayState : uint8_t {
  kResting,  // its rounds keep it known, an echo is under way, or nobody needs it

  // It has answered an attach, and has had no call since.
  kStandby,  // slowly. Invitations cost more than attaches, so the others have their turns first
  kUnfit,    // and asks to be left in peace

  // The receiver has no good relay, or has missed a round.
  kFirstChoice,   // one of the two that it keeps
  kSecondChoice,  // the one that has failed, while the other is good. That may have been a spike
  kReserve,       // any other
  kPolled,        // the receiver hears no summons and tries by itself, so calls look for its tries
  kSwept,         // the receiver has had no relay for longer than a failover takes
  kReturned,  // the receiver has no relay, and this one has just answered again, so the promised time runs
  kFailing,   // small messages come through, and repairs do not
  kScouted,   // the sender's own round trip is too slow for any repair, so it calls alone until that ends

  // The receiver has a good relay.
  kUnconfirmed,  // it is kept and was good, but has not been tried since the last trouble
  kShaken,       // it carries the repairs, and one echo has failed
  kWanted,       // it would be the receiver's second, or it is the sender's own or another receiver's
  kSpare,        // it would do if that one does not
};

// A relay's one timer. The first try comes so long after its trouble began, and each later one after half as
// long as that has lasted, within those bounds.
struct TryPace {
  Duration first{};
  Duration gap_min{};
  Duration gap_max{};
  // Tries that go on for good keep to this share of the stream's income, if that leaves them this often.
  double income_share = 1;
  Duration paid_gap_max{};
};

// The promised time must also hold a round trip, and the first moments of a relay that wakes from a pause,
// whose tries it may drop.
inline constexpr Duration kFoundInTimeGap = kFailoverMax - 500ms;

inline constexpr TryPace pace_of(RelayState state) {
  constexpr std::array kPaces{
      TryPace{},                                                        // kResting
      TryPace{2 * kRoundGap, kRepeatGap, kRepeatGap},                   // kStandby
      TryPace{kRepeatGap, 2 * kRoundGap, 2 * kRoundGap},                // kUnfit
      TryPace{0us, kRepeatGap, kRoundGap},                              // kFirstChoice
      TryPace{kRepeatGap / 2, kRepeatGap, kRoundGap},                   // kSecondChoice
      TryPace{kRepeatGap, kRepeatGap, 2 * kRoundGap},                   // kReserve
      TryPace{0us, kRepeatGap, kRepeatGap},                             // kPolled
      TryPace{0us, kRoundGap, kRoundGap, 0.15, kFoundInTimeGap},        // kSwept
      TryPace{0us, kRepeatGap, kRepeatGap},                             // kReturned
      TryPace{0us, kRepeatGap, 2 * kRoundGap, 0.2, kFailingTryGapMax},  // kFailing
      TryPace{0us, kRepeatGap, kFoundInTimeGap - 100ms},                // kScouted
      TryPace{0us, kRepeatGap, kRepeatGap},                             // kUnconfirmed
      TryPace{kRepeatGap, kRepeatGap, kRoundGap},                       // kShaken
      TryPace{0us, kRepeatGap, 4s},                                     // kWanted
      TryPace{kRoundGap, kRepeatGap, 30s},                              // kSpare
  };
  static_assert(kPaces.size() == raw(RelayState::kSpare) + 1);
  return kPaces[raw(state)];
}

}  // namespace sidelink::car

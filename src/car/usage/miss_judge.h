// Says why a receiver is missing frames, from what it sees itself and what its sender last told it.
#pragma once

#include "base/coverage.h"
#include "base/miss_cause.h"
#include "base/time.h"
#include "base/trouble.h"
#include "base/video_counts.h"
#include "car/common/path_state.h"

namespace sidelink::car {

struct Circumstances {
  PathState path = PathState::kIdle;
  bool channel_full = false;
  // From the sender's newest notice.
  Instant told_at = kLongAgo;
  SenderTrouble trouble{};
  MissCause refusal{};
  bool large_refused = false;
};

// A cause that holds whatever became of the receiver's requests, or kNone. `narrowing` is that of the last
// frame.
MissCause plain_cause(const Circumstances& now, Narrowing narrowing);

Video missed_for(MissCause cause, uint64_t frames);

// Otherwise a repair was not bought, or came too late. Only a notice from after the miss can say which.
MissCause repair_cause(const Circumstances& after);

}  // namespace sidelink::car

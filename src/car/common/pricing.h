// What a repair is worth, in frames. Pure arithmetic: it knows nothing of packets or relays.
#pragma once

#include "base/frame.h"

namespace sidelink::car {

// A longer gap than this between frames reads as a freeze.
inline constexpr Duration kFreeze = 500ms;

// After this long without a frame, only a few more tries can prevent one.
inline constexpr Duration kFreezeNear = kFreeze / 2;
static_assert(kFreeze - kFreezeNear > 3 * kFrameDeadline);

// How long a repair takes from the sender to a receiver, outside spikes.
struct Journey {
  Duration mean{};
  Duration deviation{};
};

double chance_in_time(const Journey& journey, Duration left);

// What showing a frame is worth, this long after the last that was shown. An ordinary frame is worth 1, and
// one that would end or prevent a freeze several.
double worth(Duration since_shown);

// In a stream where each frame needs the one before it, how many later frames one loss spoils.
class ReferenceChain {
 public:
  // Takes the next frame, and gives the number expected between it and the next key frame.
  double dependants(bool key);

 private:
  int length_ = 0;  // between the last two key frames
  int position_ = 0;
  int steady_count_ = 0;
};

}  // namespace sidelink::car

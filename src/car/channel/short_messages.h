// What keeps short datagrams out of the turns, and keeps them few.
//
// The protocol answers loss with copies and quick repeats. On a crowded channel those collide with video and
// bring more loss, until nothing gets through. So there each sort of message has a ration, and waits for a
// gap. Its owner keeps only the wish to send it, and writes and seals it when the gap has come. It is then up
// to date, and stands for all that was to be said meanwhile.
#pragma once

#include <algorithm>

#include "base/frame.h"

namespace sidelink::car {

// A request, and the resend that answers it, are in a race with the frame's deadline.
inline constexpr Duration kUrgentWaitMax = 11ms;
inline constexpr Duration kRoutineWaitMax = 25ms;

// A lesser request is less likely to rescue a frame, and leaves half of what has been saved to the others.
enum class Sort : uint8_t { kRequest, kLesserRequest, kFeedback, kNotice };

// Whether receivers may only complain, so that a frame is presumed decoded. The built-in encoder bears a
// wrong guess, but a program's own is promised the truth.
constexpr bool is_presumed(Codec codec) { return codec == Codec::kTiles; }

struct Ration {
  Instant paid_until = kLongAgo;

  // One message, if they keep that mean gap. After a pause, `saved` may go together.
  bool take(Duration gap, int saved, Instant now) {
    const Instant until = std::max(paid_until, now) + gap;
    if (until - now > saved * gap) return false;
    paid_until = until;
    return true;
  }
};

struct GapWait {
  Instant at = kNever;      // when to look for the gap
  Instant latest = kNever;  // by when the message goes, gap or no gap

  bool is_begun() const { return at != kNever; }
  void begin(Instant from, Duration wait_max) {
    at = std::min(at, from);
    latest = std::min(latest, from + wait_max);
  }
};

}  // namespace sidelink::car

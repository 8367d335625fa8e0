// The last gate before a driver's eyes: says whether a frame may be shown, and when the view must blank.
// It holds no pixels and reads no clock.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/frame.h"

namespace sidelink::media {

// The view must be blank 200 ms after its last frame, and a busy computer can wake 15 ms late to draw it.
inline constexpr Duration kViewLostAfter = 184ms;
// A timer stands still while the machine is suspended, and the old picture must not outlast that for long.
inline constexpr Duration kLookEvery = 40ms;
inline constexpr std::string_view kViewLostText = "VIEW LOST";
inline constexpr std::string_view kUnverifiedText = "UNVERIFIED: CAMERA MAY BE FROZEN";
inline constexpr Duration kDecodeAllowedMax = 20ms;  // a longer decode was a stall, and predicts nothing

enum class Showing : uint8_t { kShown, kLate, kOutOfOrder };

class Display {
 public:
  // `now` must be read after decoding, just before the frame would appear.
  Showing offer(const ReceivedFrame& frame, Instant now);
  // Its two halves, for a screen that may not take what it is given.
  Showing admit(const ReceivedFrame& frame, Instant now);
  void note_shown(Instant at) { blank_at_ = at + kViewLostAfter; }

  // True once for each lost view, at the first call at or after next_wakeup(): blank, and say so.
  bool tick(Instant now);
  // For a caller that is about to decode, and cannot tick meanwhile: blank early rather than late.
  bool tick_before(Duration busy, Instant now) { return tick(now + std::min(busy, kDecodeAllowedMax)); }
  Instant next_wakeup() const { return blank_at_; }

  // Also true before the first frame, and whether or not tick() has been called.
  bool view_lost(Instant now) const { return blank_at_ == kNever || now >= blank_at_; }

 private:
  bool follows_last(const ReceivedFrame& frame) const;

  StreamId stream_{};
  FrameNumber number_ = 0;
  Instant deadline_ = kLongAgo;
  Instant blank_at_ = kNever;
};

}  // namespace sidelink::media

#include "media/display/display.h"

namespace sidelink::media {

Showing Display::offer(const ReceivedFrame& frame, Instant now) {
  const Showing showing = admit(frame, now);
  if (showing == Showing::kShown) note_shown(now);
  return showing;
}

Showing Display::admit(const ReceivedFrame& frame, Instant now) {
  if (!follows_last(frame)) return Showing::kOutOfOrder;
  if (now > frame.deadline) return Showing::kLate;
  stream_ = frame.stream;
  number_ = frame.number;
  deadline_ = frame.deadline;
  return Showing::kShown;
}

bool Display::tick(Instant now) {
  if (now < blank_at_) return false;
  blank_at_ = kNever;
  return true;
}

bool Display::follows_last(const ReceivedFrame& frame) const {
  if (deadline_ == kLongAgo) return true;
  // Two streams' numbers do not compare, but their deadlines are on the same clock.
  if (frame.stream != stream_) return frame.deadline > deadline_;
  return static_cast<int32_t>(frame.number - number_) > 0;
}

}  // namespace sidelink::media

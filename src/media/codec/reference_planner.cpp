#include "media/codec/reference_planner.h"

namespace sidelink::media {

std::optional<FrameNumber> ReferencePlanner::choose(Instant capture, const ReferenceState& receivers) {
  // A long gap begins a new stream, whose receivers hold nothing, but the sender only learns so from this
  // very frame.
  if (receivers.key_wanted || capture - capture_last_ > kCaptureGapMax) kept_.clear();
  std::optional<FrameNumber> newest;
  for (const FrameNumber frame : kept_)
    if (const FrameNumber age = receivers.newest - frame; age < 64 && (receivers.decoded >> age & 1) != 0)
      newest = frame;
  return newest;
}

void ReferencePlanner::sent(FrameNumber number, std::optional<FrameNumber> reference, Instant capture) {
  std::erase_if(kept_, [&](FrameNumber frame) { return !stays_kept(frame, number, reference); });
  kept_.push_back(number);
  capture_last_ = capture;
}

}  // namespace sidelink::media

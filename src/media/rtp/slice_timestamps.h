// Notices a slice that comes where one of the frame under way is due, but belongs to a later frame, because
// the camera left out what lay between. H.265, and H.264 of key frames only, may decode such a mixture
// without complaint. Some cameras give each slice its own timestamp, so a step tells only after two slices
// that agreed.
#pragma once

#include <utility>

#include "base/result.h"
#include "media/rtp/rtp.h"

namespace sidelink::media {

class SliceTimestamps {
 public:
  // Takes the step in the timestamps from each slice to the next of its frame.
  Result<> check(Duration step) {
    if (std::exchange(agreed_, step == 0us) && step >= kFrameIntervalMin)
      return fail("the camera left out part of a frame");
    return {};
  }

 private:
  bool agreed_ = false;
};

}  // namespace sidelink::media

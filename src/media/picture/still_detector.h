// Spots a picture in which nothing moves, although its pixels differ. The encoder behind a frozen sensor goes
// on refining its one picture, and starts again at each key frame. So pictures are compared by the mean
// brightness of coarse cells, with each of the last that were new. journal/bug-pictures-10-frozen-h264.md has
// the measurements.
#pragma once

#include <deque>

#include "media/picture/repeat_detector.h"

namespace sidelink::media {

class StillDetector {
 public:
  // Give it every picture. It is still once none has been new for kRepeatsMax, and until several have been.
  void see(const Picture& picture, Instant capture);
  bool still() const { return still_; }
  // While it has been still, every picture has had fresh noise, as a living sensor's has and decoded video
  // has not.
  bool noisy() const { return noisy_; }

 private:
  void see_noise(const Picture& picture);

  Bytes samples_;  // of the last picture's pixels
  bool noisy_ = true;
  std::deque<Bytes> known_;  // the cells of the last new pictures, the newest first
  Instant seen_at_ = kLongAgo;
  Instant new_at_ = kLongAgo;
  int run_ = 0;  // of new pictures, with no pause between them
  bool still_ = false;
};

}  // namespace sidelink::media

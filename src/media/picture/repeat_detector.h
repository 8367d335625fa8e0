// Spots a camera that gives only pictures that it has given before, as a driver does that goes round its old
// buffers. A living sensor's noise never repeats itself.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// A camera that has given no new picture for this long has stopped.
inline constexpr Duration kRepeatsMax = 200ms;
// A loop of up to this many pictures is noticed. A V4L2 driver has no more buffers.
inline constexpr size_t kLoopPicturesMax = 32;

class RepeatDetector {
 public:
  // Give it every picture. True while none has been new for kRepeatsMax or longer.
  bool frozen(const Picture& picture, Instant capture) {
    const uint64_t hash = pixel_hash(picture);
    repeating_ = std::ranges::count(hashes_, hash) > 0;
    if (repeating_) return capture - new_at_ >= kRepeatsMax;
    new_at_ = capture;
    hashes_.push_front(hash);
    hashes_.resize(std::min(hashes_.size(), kLoopPicturesMax));
    return false;
  }

  bool repeating() const { return repeating_; }  // the last picture was not new

 private:
  bool repeating_ = false;
  std::deque<uint64_t> hashes_;  // of the last new pictures
  Instant new_at_;
};

}  // namespace sidelink::media

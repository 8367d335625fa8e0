// Spots a camera that gives one picture over and over. A living sensor's noise never repeats itself.
#pragma once

#include "base/time.h"
#include "media/picture/picture.h"

namespace sidelink::media {

class RepeatDetector {
 public:
  static constexpr Duration kRepeatsMax = 200ms;

  // Give it every picture. True while one picture has stood for kRepeatsMax or longer.
  bool frozen(const Picture& picture, Instant capture) {
    const uint64_t hash = pixel_hash(picture);
    if (since_ == kNever || hash != hash_) since_ = capture;
    hash_ = hash;
    return capture - since_ >= kRepeatsMax;
  }

 private:
  uint64_t hash_ = 0;
  Instant since_ = kNever;
};

}  // namespace sidelink::media

// Spots a camera that gives only pictures that it has given before, as a driver does that goes round its old
// buffers. A living sensor's noise never repeats itself.
#pragma once

#include <algorithm>
#include <bit>
#include <deque>

#include "base/time.h"
#include "media/picture/picture.h"

namespace sidelink::media {

// A camera that has given no new picture for this long has stopped.
inline constexpr Duration kRepeatsMax = 200ms;
// A loop of up to this many pictures is noticed. A V4L2 driver has no more buffers.
inline constexpr size_t kLoopPicturesMax = 32;
// Cameras print their clock in this part of the top or the bottom, and it ticks on over a frozen picture.
inline constexpr int kMarginDivisor = 9;

class RepeatDetector {
 public:
  // Give it every picture. True of one that is older than the last, and of the last once it has stood for
  // kRepeatsMax.
  bool frozen(const Picture& picture, Instant capture) {
    const uint64_t hash = hash_inside_margins(picture);
    const auto found = std::ranges::find(hashes_, hash);
    const bool repeat = found != hashes_.end();
    suspect_for_ = repeat ? kLoopPicturesMax : suspect_for_ - std::min<size_t>(suspect_for_, 1);
    if (repeat && found == hashes_.begin()) return capture - new_at_ >= kRepeatsMax;
    if (repeat) {
      std::rotate(hashes_.begin() + 1, found, found + 1);  // a buffer that is stuck must not be forgotten
      return true;
    }
    new_at_ = capture;
    hashes_.push_front(hash);
    hashes_.resize(std::min(hashes_.size(), kLoopPicturesMax));
    return false;
  }

  bool repeating() const { return suspect_for_ > 0; }  // a recent picture was not new

 private:
  static uint64_t hash_inside_margins(const Picture& picture) {
    uint64_t hash = 0;
    for (int plane = 0; plane < Picture::kPlanes; ++plane) {
      const int margin = picture.height(plane) / kMarginDivisor;
      hash = std::rotl(hash, 1) ^
             content_hash({picture.row(plane, margin), picture.row(plane, picture.height(plane) - margin)});
    }
    return hash;
  }

  size_t suspect_for_ = 0;       // pictures
  std::deque<uint64_t> hashes_;  // of the last new pictures
  Instant new_at_;
};

}  // namespace sidelink::media

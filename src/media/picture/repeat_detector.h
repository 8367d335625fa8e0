// Spots a camera that gives only pictures that it has given before, as a driver does that goes round its old
// buffers. A living sensor's noise never repeats itself.
#pragma once

#include <algorithm>
#include <bit>
#include <deque>
#include <set>

#include "base/recent_set.h"
#include "base/time.h"
#include "media/picture/cells.h"

namespace sidelink::media {

// A camera that has given no new picture for this long has stopped.
inline constexpr Duration kRepeatsMax = 200ms;
// A loop of up to this many pictures is noticed. A V4L2 driver has no more buffers.
inline constexpr size_t kLoopPicturesMax = 32;

class RepeatDetector {
 public:
  // Give it every picture. True of one that is older than the last, and of the last once it has stood for
  // kRepeatsMax. More different old pictures in a row than a driver has buffers may be a recording that
  // someone plays on purpose, and those are only old().
  bool frozen(const Picture& picture, Instant capture) {
    const uint64_t hash = hash_inside_margins(picture);
    const auto found = std::ranges::find(hashes_, hash);
    const bool repeat = found != hashes_.end();
    suspect_for_ = repeat ? kLoopPicturesMax : suspect_for_ - std::min<size_t>(suspect_for_, 1);
    if (repeat && found == hashes_.begin()) {
      old_ = replaying();
      return capture - new_at_ >= kRepeatsMax;
    }
    old_ = repeat || remembered_.contains(hash);
    remembered_.add(hash);
    if (repeat) {
      std::rotate(hashes_.begin() + 1, found, found + 1);  // a buffer that is stuck must not be forgotten
      return true;
    }
    long_ago_run_ = old_ ? long_ago_run_ + 1 : 0;
    const bool stuck = old_ && !replaying();
    if (!stuck) new_at_ = capture;
    hashes_.insert(hashes_.begin() + (stuck ? 1 : 0), hash);
    hashes_.resize(std::min(hashes_.size(), kLoopPicturesMax));
    return stuck;
  }

  bool old() const { return old_; }  // the last picture had been given before, with others between
  bool repeating() const { return suspect_for_ > 0; }  // a recent picture was not new

 private:
  static constexpr size_t kRememberedMax = size_t{1} << 17;  // over an hour's, at 30 a second

  bool replaying() const { return long_ago_run_ > kLoopPicturesMax; }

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
  RecentSet<std::multiset<uint64_t>> remembered_{kRememberedMax};  // a hash table would stall as it grew
  size_t long_ago_run_ = 0;  // pictures that were remembered, and not among the last
  bool old_ = false;
};

}  // namespace sidelink::media

// The repairs that one receiver was granted and has not confirmed. A repair is lost once feedback has come
// that was sent after the repair should have arrived. A later repair that does arrive forgives all before it.
#pragma once

#include <deque>

#include "base/frame.h"

namespace sidelink::car {

class AwaitedRepairs {
 public:
  void note_granted(FrameNumber frame, Instant now) {
    grants_.push_back({static_cast<uint16_t>(frame), now});
  }

  // `newest_frame` is the last of which a repair has come. What was granted before `due_from` should have.
  void note_feedback(uint16_t newest_frame, Instant due_from) {
    std::erase_if(grants_, [&](const Grant& grant) {
      return static_cast<uint16_t>(newest_frame - grant.frame) < UINT8_MAX;
    });
    for (Grant& grant : grants_) grant.lost = grant.lost || grant.at < due_from;
  }

  void forget_before(Instant at) {
    std::erase_if(grants_, [&](const Grant& grant) { return grant.at < at; });
  }

  // When the first repair that is lost, of those that were granted after that, was granted; or kNever.
  Instant first_lost(Instant after = kLongAgo) const {
    const auto found =
        std::ranges::find_if(grants_, [&](const Grant& grant) { return grant.lost && grant.at > after; });
    return found == grants_.end() ? kNever : found->at;
  }

 private:
  struct Grant {
    uint16_t frame = 0;
    Instant at;
    bool lost = false;
  };

  std::deque<Grant> grants_;
};

}  // namespace sidelink::car

// Whether one sender's pictures are shown under the warning that its camera may be frozen. It has no clock.
#pragma once

#include <optional>

#include "base/frame.h"
#include "base/trouble.h"

namespace sidelink::node {

class FrozenWarning {
 public:
  // `still` is what the frame says of itself.
  void note_frame(bool still, Instant deadline) {
    newest_ = deadline;
    if (still) marked_ = deadline;
  }

  // A sender's word comes with its notices, and so ends later than its marks by a time that varies. It counts
  // only until a marked frame has come, since 0.4.0 marks none.
  bool stands(SenderTrouble word) const {
    return marked_ ? newest_ - *marked_ <= kHeldFor : word == SenderTrouble::kRepeatedPictures;
  }

 private:
  static constexpr Duration kHeldFor = 200ms;  // so that it does not flicker

  Instant newest_ = kLongAgo;
  std::optional<Instant> marked_;
};

}  // namespace sidelink::node

// Stands in for the transport: receivers that each lose some frames, and acknowledgements that take a while.
#pragma once

#include <set>
#include <vector>

#include "base/frame.h"

namespace sidelink::media {

class Audience {
 public:
  // Acknowledgements are `lag` frames behind.
  Audience(size_t receivers, size_t lag) : decoded_(receivers), lag_(lag) {}

  // Whether that receiver can use the frame, having received it whole.
  bool deliver(size_t receiver, FrameNumber number, std::optional<FrameNumber> reference) {
    if (reference && !decoded_[receiver].contains(*reference)) return false;
    decoded_[receiver].insert(number);
    return true;
  }

  size_t size() const { return decoded_.size(); }

  void restart(size_t receiver) { decoded_[receiver].clear(); }

  ReferenceState state(FrameNumber newest) const {
    ReferenceState state{.key_wanted = false, .newest = newest, .decoded = ~uint64_t{0} << lag_};
    for (const std::set<FrameNumber>& decoded : decoded_)
      for (FrameNumber age = 0; age < 64; ++age)
        if (!decoded.contains(newest - age)) state.decoded &= ~(uint64_t{1} << age);
    return state;
  }

 private:
  std::vector<std::set<FrameNumber>> decoded_;
  size_t lag_;
};

}  // namespace sidelink::media

// Finds a car that was parked throughout a rotation of the fleet's key. No relay answers it and no car can
// tell it, so its only sign is offers under the next radio keys. Anyone can forge those, so they count only
// until anything has shown that the car's own keys work.
#pragma once

#include <utility>

#include "base/time.h"

namespace sidelink::node {

class KeyMonitor {
 public:
  // `unread` counts those offers. `understood` is whether a relay or another car's offer is heard now.
  void look(uint64_t unread, bool understood, Instant now) {
    understood_ = understood_ || understood;
    if (std::exchange(unread_, unread) == unread) return;
    if (now - heard_at_ > kRemembered) since_ = now;
    heard_at_ = now;
  }

  bool missed_rotation(Instant now) const {
    return !understood_ && now - heard_at_ <= kRemembered && heard_at_ - since_ >= kLasting;
  }

 private:
  static constexpr Duration kLasting = 2s;
  static constexpr Duration kRemembered = 10min;  // since they may have been another fleet's

  uint64_t unread_ = 0;
  bool understood_ = false;
  Instant since_ = kLongAgo;
  Instant heard_at_ = kLongAgo;
};

}  // namespace sidelink::node

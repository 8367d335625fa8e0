// Decides whether a worker that has nothing to read looks again at once, or sleeps.
//
// Waking an idle core is most of a busy relay's slowest holds. But polling takes the whole core, so a quiet
// worker sleeps, and so does one whose core others want: the kernel lets a sleeper in at once, and makes a
// poller wait.
#pragma once

#include "base/time.h"

namespace sidelink::node {

class Poller {
 public:
  static constexpr double kBusyPerSecond = 5000;

  // After each look at the sockets, which began at `began`.
  void note(size_t datagrams, Instant began, Instant now) {
    if (datagrams == 0 && now - began > kPreempted) {
      if (now - preempted_at_ < kShared) shared_until_ = now + kShared;
      preempted_at_ = now;
    }
    counted_ += datagrams;
    if (now - counting_since_ < kCountPeriod) return;
    busy_ = static_cast<double>(counted_) >= kBusyPerSecond * to_seconds(now - counting_since_);
    counting_since_ = now;
    counted_ = 0;
  }

  bool polls(Instant now) const { return busy_ && now >= shared_until_; }

 private:
  static constexpr Duration kCountPeriod = 20ms;
  static constexpr Duration kPreempted = 1ms;
  static constexpr Duration kShared = 200ms;

  Instant counting_since_ = kLongAgo;
  size_t counted_ = 0;
  bool busy_ = false;
  Instant preempted_at_ = kLongAgo;
  Instant shared_until_ = kLongAgo;
};

}  // namespace sidelink::node

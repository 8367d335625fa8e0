// Counts the times that the whole process has stood still for so long that `sidelink apply` may have gone on
// without it. A thread that is merely starved sees no pause, since the others go on looking.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/time.h"

namespace sidelink::node {

class Pauses {
 public:
  static constexpr Duration kLookEvery = 20ms;  // by some thread
  static constexpr Duration kLeast = 1s;

  explicit Pauses(Instant now) : looked_at_(now) {}

  uint32_t count(Instant now) {
    if (now - looked_at_.load() < kLookEvery) return count_;
    const std::scoped_lock lock(mutex_);
    if (now - looked_at_.load() >= kLeast) ++count_;
    looked_at_ = std::max(looked_at_.load(), now);
    return count_;
  }

 private:
  std::mutex mutex_;
  std::atomic<Instant> looked_at_;
  std::atomic<uint32_t> count_ = 0;
};

// Keeps one thread from its cars after a pause, until it has the revocations that the other relays had.
struct PauseGate {
  std::shared_ptr<Pauses> pauses;  // if there are none to count, it is never shut
  uint32_t asked_after = 0;        // so many pauses

  bool is_shut(Instant now) const { return pauses && pauses->count(now) != asked_after; }
};

}  // namespace sidelink::node

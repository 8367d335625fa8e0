// A CPU quota takes no account of priorities: once any thread has spent it, all are stopped. So threads whose
// work can wait spend only what the others leave of it.
#pragma once

#include "base/time.h"

namespace sidelink {

// How long a thread whose work can wait should sleep, by what its whole process has used.
class QuotaPace {
 public:
  explicit QuotaPace(double cores) : allowed_(cores * kShare) {}

  // It is never for long, so such work still ends while the other threads use all.
  Duration pause(Duration used_by_process, Instant now);

 private:
  static constexpr double kShare = 0.7;  // the rest is for bursts, and for what the kernel lends to each core

  double allowed_;
  Duration used_{};
  Instant looked_at_ = kLongAgo;
  Duration debt_{};
};

void set_cpu_quota(double cores);  // of this process
void let_this_thread_wait_for_quota();
// Sleeps for as long as is due, on such a thread. It is cheap, and wants to be called every millisecond.
void give_way_under_quota();

}  // namespace sidelink

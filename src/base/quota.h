// A CPU quota takes no account of priorities: once any thread has spent it, all are stopped. So threads whose
// work can wait spend only what the others leave of it.
#pragma once

#include <optional>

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

void set_cpu_quota(std::optional<double> cores);  // of this process
void let_this_thread_wait_for_quota();
// On such a thread, sleeps for as long as is due. With no quota that is a moment, since a repair that just
// fails to preempt the thread would wait for the scheduler's next tick. It wants to be called every
// millisecond.
void give_way();
// The same, for a loop whose steps take about a microsecond.
inline void give_way_now_and_then() {
  thread_local uint8_t steps = 0;
  if (++steps == 0) give_way();
}

}  // namespace sidelink

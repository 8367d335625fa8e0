#include "base/background.h"

#include <pthread.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

namespace sidelink {
namespace {

// The kernel's sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_BATCH;  // its own waking preempts no one
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t slice_ns = 10'000'000;  // from Linux 6.12, a waking thread preempts one with a longer slice
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

constexpr uint64_t kSliceLeastNs = 100'000;
constexpr uint64_t kFrameSliceNs = 1'200'000;  // the usual one is 1.4 ms with two cores, and more with more
constexpr uint64_t kResetOnFork = 1;

void ask_for_slice(uint64_t slice_ns) {
  // A policy or a raised priority that the operator chose stands.
  const int niceness = getpriority(PRIO_PROCESS, gettid());
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  SchedulingAttributes attributes{.policy = SCHED_OTHER,
                                  .flags = niceness < 0 ? 0 : kResetOnFork,
                                  .niceness = niceness,
                                  .slice_ns = slice_ns};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace

void run_in_background(const char* name, int niceness) {
  pthread_setname_np(pthread_self(), name);
  SchedulingAttributes attributes{
      .niceness = std::min(std::max(getpriority(PRIO_PROCESS, gettid()), 0) + niceness, 19)};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void run_promptly() { ask_for_slice(kSliceLeastNs); }

void run_for_frames() { ask_for_slice(kFrameSliceNs); }

}  // namespace sidelink

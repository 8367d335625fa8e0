#include "base/quota.h"

#include <algorithm>
#include <ctime>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

namespace sidelink {
namespace {

constexpr Duration kLookGap = 500us;
constexpr Duration kPauseMax = 20ms;

std::mutex pace_mutex;
std::optional<QuotaPace> pace;
thread_local bool may_wait = false;

Duration read(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::floor<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

Duration pause_for_quota() {
  const std::scoped_lock lock(pace_mutex);
  return pace ? pace->pause(read(CLOCK_PROCESS_CPUTIME_ID), Instant{read(CLOCK_MONOTONIC)}) : 0us;
}

}  // namespace

Duration QuotaPace::pause(Duration used_by_process, Instant now) {
  const double owed_s = to_seconds(debt_ + used_by_process - std::exchange(used_, used_by_process)) -
                        allowed_ * to_seconds(now - std::exchange(looked_at_, now));
  debt_ = from_seconds(std::clamp(owed_s, 0.0, 2 * allowed_ * to_seconds(kPauseMax)));
  return std::min(from_seconds(to_seconds(debt_) / allowed_), kPauseMax);
}

void set_cpu_quota(std::optional<double> cores) {
  const std::scoped_lock lock(pace_mutex);
  pace = cores ? std::optional(QuotaPace(*cores)) : std::nullopt;
}

void let_this_thread_wait_for_quota() { may_wait = true; }

void give_way() {
  thread_local Duration looked_at{};
  if (!may_wait || read(CLOCK_MONOTONIC) - looked_at < kLookGap) return;
  std::this_thread::sleep_for(std::max(pause_for_quota(), 1us));
  looked_at = read(CLOCK_MONOTONIC);
}

}  // namespace sidelink

#include "node/io/clock.h"

#include <sys/timex.h>

#include <algorithm>
#include <atomic>
#include <ctime>
#include <deque>
#include <mutex>

namespace sidelink::node {
namespace {

using std::chrono::nanoseconds;

// The rate of a slew is measured over this long at least, and counts from one part in so many.
constexpr Duration kSlewMeasuredOver = 10ms;
constexpr int kSlewDivisorMax = 1000;

constexpr size_t kReadingsKept = 32;

nanoseconds read(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + nanoseconds(now.tv_nsec);
}

// The raw and the steady clock at one moment.
struct Reading {
  Duration raw{};
  Duration steady{};

  // Losing the core between two readings would look like a slew.
  static Reading now() {
    for (int tries = 1;; ++tries) {
      const nanoseconds before = read(CLOCK_MONOTONIC_RAW);
      const nanoseconds steady = read(CLOCK_MONOTONIC);
      if (read(CLOCK_MONOTONIC_RAW) - before < 5us || tries == 4)
        return {std::chrono::floor<Duration>(before), std::chrono::ceil<Duration>(steady)};
    }
  }

  Duration lost_since(const Reading& earlier) const { return raw - earlier.raw - (steady - earlier.steady); }
};

}  // namespace

Instant system_now() {
  const Instant raw{std::chrono::floor<Duration>(read(CLOCK_MONOTONIC_RAW))};
  return raw + time_suspended();
}

// A slew moves both of these clocks alike. It never shrinks, so the longest reading is the best. In a time
// namespace it may be negative.
Duration time_suspended() {
  // A delay between the two clocks' readings can only make it look shorter.
  const auto measure = [] {
    const nanoseconds boot = read(CLOCK_BOOTTIME);
    return std::chrono::floor<Duration>(boot - read(CLOCK_MONOTONIC));
  };
  static std::atomic<Duration> longest = std::max({measure(), measure(), measure()});
  const Duration seen = measure();
  Duration known = longest.load();
  while (seen > known && !longest.compare_exchange_weak(known, seen)) {
  }
  return std::max(known, seen);
}

Duration time_slewed() {
  const Reading now = Reading::now();
  return now.steady - now.raw;
}

Duration to_slewed(Duration span) {
  thread_local Reading last = Reading::now();
  thread_local double share_lost = 0;
  if (const Reading now = Reading::now(); now.raw - last.raw >= kSlewMeasuredOver) {
    const Duration passed = now.raw - last.raw;
    const Duration lost = std::min(now.lost_since(last), slew_max(passed));
    share_lost = lost > passed / kSlewDivisorMax ? to_ms(lost) / to_ms(passed) : 0;
    last = now;
  }
  return span - from_ms(to_ms(std::max(span, 0us)) * share_lost);
}

std::chrono::steady_clock::time_point to_steady(Instant system) {
  const auto steady = std::chrono::steady_clock::now();
  const Duration ahead = std::clamp<Duration>(system - system_now(), -24h * 36500, 24h * 36500);
  return std::max(steady + to_slewed(ahead), {});
}

// The timestamp lies between two readings. Whatever the steady clock lost between them, it may have lost
// since.
Instant from_steady(std::chrono::steady_clock::time_point steady) {
  static std::mutex mutex;
  static auto& readings = *new std::deque<Reading>;  // a library's threads may outlive static objects
  const Duration stamp = std::chrono::floor<Duration>(steady.time_since_epoch());
  const std::scoped_lock lock(mutex);
  if (readings.empty() || readings.back().steady < stamp) readings.push_back(Reading::now());
  if (readings.size() > kReadingsKept) readings.pop_front();
  const auto after =
      std::ranges::lower_bound(readings.begin(), readings.end() - 1, stamp, {}, &Reading::steady);
  const Duration age = after->steady - stamp;
  const Duration lost = after == readings.begin() ? 0us : after->lost_since(after[-1]);
  return Instant{after->raw - age - std::max(std::min(lost, slew_max(age)), 0us) + time_suspended()};
}

std::optional<wire::SharedTime> Clock::shared_time() const {
  timex kernel{};  // with no modes, this only reads
  // Around a leap second, two kernels may be a second apart.
  if (adjtimex(&kernel) != TIME_OK) return std::nullopt;
  const Instant before = now();
  const Instant wall{std::chrono::floor<Duration>(read(CLOCK_REALTIME))};
  return wire::SharedTime{wire::timestamp_of(before), wire::timestamp_of(wall),
                          Duration{kernel.maxerror} + (now() - before) + 1us};
}

WallTime Clock::wall() const {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

}  // namespace sidelink::node

#include "media/rtp/sender_reports.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "media/rtp/clock_drift.h"

namespace sidelink::media {
namespace {

constexpr Duration kRecent = 30s;
constexpr Duration kUnrelated = 30s;  // a report so far from the frames is not of their clock
// ffmpeg's reports count from when its encoder had started, so they understate ages by up to 40 ms.
constexpr Duration kUnderstatedMax = 50ms;

}  // namespace

Duration wall_between(const SenderReport& from, const SenderReport& to) {
  return from_seconds(std::ldexp(static_cast<double>(static_cast<int64_t>(to.wall - from.wall)), -32));
}

void SenderReports::add(const SenderReport& report) {
  const std::optional<SenderReport> before = std::exchange(last_, report);
  const Duration excused = std::exchange(excused_, {});
  slipped_ = {};
  if (!before) return;
  // Our clock would be misled by a report that the network held up, so the camera's own is believed, unless
  // it has been set forward.
  const Duration ours = report.arrived - before->arrived;
  const Duration theirs = wall_between(*before, report);
  const bool has_wall_clock = report.wall != before->wall;  // RFC 3550 lets a sender do without
  held_up_ = has_wall_clock && ours > theirs + kTransitError;
  const Duration passed = theirs > ours + kTransitError ? ours : theirs;
  const Duration stamped = clock_.between(before->timestamp, report.timestamp);
  gain_ = theirs > 0us ? std::max(to_ms(stamped) / to_ms(theirs) - 1, 0.0) : 0;
  const Duration slip = passed - stamped;
  lost_ = has_wall_clock ? ours - std::max(theirs, stamped) : 0us;
  const double rate = to_ms(slip) / to_ms(std::max<Duration>(stamped, 1ms));
  const bool beyond_drift = rate > ClockDrift::kMax;
  if (beyond_drift) slip_owed_ += std::max(slip - excused, 0us);
  const bool steady = std::abs(rate - std::exchange(rate_last_, rate)) <= rate / 4;
  rate_steady_ = beyond_drift && steady && rate <= kSteadyRateMax ? rate : 0;
}

Duration SenderReports::take_slip(uint32_t timestamp, Duration passed) {
  if (!last_) return {};
  const Duration since_report = clock_.between(last_->timestamp, timestamp);
  if (since_report < 0us || since_report > kRecent) return {};
  const Duration steady = from_ms(to_ms(passed) * rate_steady_);
  note_excused(steady, {});
  return steady + std::exchange(slip_owed_, {});
}

std::optional<Duration> SenderReports::age_of(uint32_t timestamp, Instant at) const {
  if (!last_ || at - last_->arrived > kRecent) return std::nullopt;
  const Duration age = at - last_->arrived - clock_.between(last_->timestamp, timestamp) - slipped_;
  return std::chrono::abs(age) < kUnrelated ? std::optional(age) : std::nullopt;
}

bool SenderReports::is_possible(Duration age, Instant at) const {
  return last_ && to_ms(age + kUnderstatedMax) + gain_ * std::max(to_ms(at - last_->arrived), 0.0) >= 0;
}

}  // namespace sidelink::media

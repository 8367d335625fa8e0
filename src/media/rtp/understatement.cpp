#include "media/rtp/understatement.h"

#include <cmath>
#include <utility>

#include "base/frame.h"
#include "media/rtp/clock_drift.h"
#include "media/rtp/sender_reports.h"
#include "media/syntax/h264.h"
#include "media/syntax/h264_reordering.h"

namespace sidelink::media {
namespace {

constexpr Duration kClocksApartMax = 10ms;  // a report's two, from where they were in the first
constexpr Duration kStartError = 5ms;
constexpr Duration kAnyWait = 1h;
constexpr int kDriftDivisor = 1000;  // No camera's clock loses more than one part in so many.

}  // namespace

void Understatement::on_unit(ByteView unit, uint32_t timestamp, Instant arrived) {
  if (h264::type_of(unit[0]) == h264::UnitType::kSps) fixed_rate_ = h264::has_fixed_rate(unit);
  if (h264::type_of(unit[0]) == h264::UnitType::kSei && fixed_rate_ && h264::announces_prompt_x264(unit))
    start_ = {timestamp, arrived};
}

bool Understatement::is_of_same_run(const SenderReport& report) const {
  if (!record_ || record_->first.ssrc != report.ssrc) return false;
  const int64_t ticks = std::llround(to_seconds(wall_between(record_->first, report)) * clock_.ticks_per_s);
  const uint32_t expected = record_->first.timestamp + static_cast<uint32_t>(ticks);
  return std::chrono::abs(clock_.between(expected, report.timestamp)) <= kClocksApartMax;
}

bool Understatement::is_true_of_start(const SenderReport& report) const {
  if (!start_ || std::chrono::abs(start_->arrived - report.arrived) > kCaptureGapMax) return false;
  return start_->arrived - report.arrived - clock_.between(report.timestamp, start_->timestamp) >=
         -kStartError;
}

// A report that is quicker than all before it shows that those were held up.
void Understatement::take_back(Duration gain, bool beyond_drift) {
  const Duration before = beyond_drift ? gained_ : 0us;
  gained_ = before + gain;
  if (gained_ <= SenderReports::kTransitError) return;
  const Duration untaken = before > SenderReports::kTransitError ? gain : gained_;
  record_->amount = std::max(record_->amount - untaken, recalled_);
  by_report_ = by_report_before_ = std::nullopt;
}

// By the camera's own clock.
void Understatement::follow_hold(const SenderReport& before, const SenderReport& report) {
  const Duration passed = report.arrived - before.arrived;
  const Duration gain = wall_between(before, report) - passed;
  take_back(std::max(gain - held_, 0us), to_ms(gain) > to_ms(passed) * ClockDrift::kMax);
  held_ = std::max(held_ - gain, 0us);
  early_ = std::min(early_, record_->amount + held_);
  const Duration faded = std::min<Duration>(held_, passed / kDriftDivisor);
  held_ -= faded;
  // Frames that have since fallen behind would not show it again.
  record_->amount = std::max(record_->amount, std::min(record_->amount + faded, early_));
  if (early_ <= record_->amount) early_ = {};
}

void Understatement::on_report(const SenderReport& report) {
  const std::optional<SenderReport> before = std::exchange(last_, report);
  if (!is_of_same_run(report)) {
    record_ = {.first = report};
    by_report_ = by_report_before_ = std::nullopt;
    held_ = gained_ = early_ = recalled_ = {};
    heard_start_ = false;
  } else if (before) {
    follow_hold(*before, report);
  }
  heard_start_ = heard_start_ || is_true_of_start(report);
  record_->explained = record_->explained || heard_start_;
  new_report_ = true;
}

void Understatement::on_age(Duration age) {
  if (!record_) return;
  // Reports that stay late may be those of a clock that was set back.
  if (std::min(held_, -age - record_->amount) > SenderReports::kTransitError) early_ = std::max(early_, -age);
  age += held_;
  if (std::exchange(new_report_, false)) by_report_before_ = std::exchange(by_report_, -age);
  by_report_ = std::max(by_report_.value_or(-age), -age);
  // One report may have been held up.
  if (by_report_before_)
    record_->amount = std::max(record_->amount, std::min(*by_report_before_, *by_report_));
}

Duration Understatement::amount() const {
  if (!record_) return {};
  const Duration most = std::max(record_->amount, by_report_before_ ? 0us : by_report_.value_or(0us));
  return most > SenderReports::kTransitError ? most : 0us;
}

Duration Understatement::explained() const {
  if (!record_ || !record_->explained) return {};
  return heard_start_ ? kAnyWait : record_->amount + held_;
}

// The next run cannot compare its reports with these, so it is told how late they have become too.
std::optional<Understatement::Record> Understatement::record() const {
  if (!record_) return std::nullopt;
  return Record{record_->first, std::max(amount(), early_), record_->explained};
}

}  // namespace sidelink::media

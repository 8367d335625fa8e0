#include "media/rtp/understatement.h"

#include <cmath>
#include <utility>

#include "base/frame.h"
#include "media/rtp/sender_reports.h"
#include "media/syntax/h264.h"
#include "media/syntax/h264_reordering.h"

namespace sidelink::media {
namespace {

constexpr Duration kClocksApartMax = 10ms;  // a report's two, from where they were in the first
constexpr Duration kStartError = 5ms;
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

// By the camera's own clock. A report that is quicker than all before it shows that those were held up.
void Understatement::follow_hold(const SenderReport& before, const SenderReport& report) {
  const Duration passed = report.arrived - before.arrived;
  const Duration held = held_ + passed - wall_between(before, report);
  held_ = std::max<Duration>(held - passed / kDriftDivisor, 0us);
  if (held >= -SenderReports::kTransitError) return;
  record_->amount = std::max(record_->amount + held, recalled_);
  by_report_ = by_report_before_ = std::nullopt;
}

void Understatement::on_report(const SenderReport& report) {
  const std::optional<SenderReport> before = std::exchange(last_, report);
  if (!is_of_same_run(report)) {
    record_ = {.first = report};
    by_report_ = by_report_before_ = std::nullopt;
    held_ = recalled_ = {};
  } else if (before) {
    follow_hold(*before, report);
  }
  record_->explained = record_->explained || is_true_of_start(report);
  new_report_ = true;
}

void Understatement::on_age(Duration age) {
  if (!record_) return;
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

std::optional<Understatement::Record> Understatement::record() const {
  if (!record_ || amount() == 0us) return std::nullopt;
  return Record{record_->first, amount(), record_->explained};
}

}  // namespace sidelink::media

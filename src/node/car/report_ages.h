// How long each report of a source was held up, from its own dates. Neither clock need be right: the report
// that came soonest after its date is taken as fresh. Reports that come later are behind for as long as they
// do, unless their dates show that the source's clock was set back. It has no clock.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/pose.h"

namespace sidelink::node {

class ReportAges {
 public:
  // None for a report that has come before, and while it is not known whether the reports are behind.
  std::optional<Duration> of(Duration date, Instant arrived) {
    const Instant origin = arrived - date;  // when a date of zero would have come
    if (origin_ == kNever) origin_ = last_origin_ = origin;
    if (last_origin_ - origin_ < kBehind && arrived > last_arrived_)
      origin_ += (arrived - last_arrived_) / kDriftDivisor;
    last_arrived_ = arrived;
    const Duration advance = date - std::exchange(last_date_, date);
    const Duration lost = origin - last_origin_;
    // No queue puts dates out of order. But one fix may be reported for each of the receiver's sentences.
    if (advance <= 0us && lost >= kStepMin) origin_ += lost;
    if (advance == 0us && lost < kStepMin) return std::nullopt;
    // Nor does it leave a hole in them, in which the clock may have been set.
    if (advance > kPoseLife && lost > kBehind && !doubt_)
      doubt_ = {arrived, std::max(last_origin_ - origin_, 0us)};
    last_origin_ = origin;
    origin_ = std::min(origin_, origin);
    if (doubt_ && arrived - doubt_->since > kStandsAfter) origin_ = origin - doubt_->age_before;
    if (doubt_ && origin - origin_ <= doubt_->age_before + kBehind) doubt_.reset();
    return doubt_ || advance == 0us ? std::nullopt : std::optional(origin - origin_);
  }

 private:
  struct Doubt {
    Instant since;
    Duration age_before;
  };

  static constexpr int kDriftDivisor = 1000;  // allowed for, while the reports are not behind
  static constexpr Duration kBehind = 200ms;
  static constexpr Duration kStepMin = 900ms;    // receivers correct their time by whole seconds
  static constexpr Duration kStandsAfter = 10s;  // a backlog is read sooner

  Instant origin_ = kNever;
  Instant last_origin_;
  Instant last_arrived_ = kNever;
  Duration last_date_{};
  std::optional<Doubt> doubt_;
};

}  // namespace sidelink::node

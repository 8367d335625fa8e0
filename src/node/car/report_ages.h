// How long each report of a source was held up, from its own dates. Neither clock need be right: the report
// that came soonest after its date is taken as fresh. Reports that suddenly come later may be held up, or
// their clock may have been set back. Until something shows which, they have no age. It has no clock.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace sidelink::node {

class ReportAges {
 public:
  // One fix may be reported for each of the receiver's sentences. Only its first report says anything of
  // time.
  bool is_repeat(Duration date) const { return origin_ != kNever && date == last_date_; }

  // For a report that is no repeat. `driven` is the time since the last such fix, by the way that the car has
  // gone.
  std::optional<Duration> of(Duration date, Instant arrived, std::optional<Duration> driven = {}) {
    const Instant origin = arrived - date;  // when a date of zero would have come
    if (origin_ == kNever) origin_ = origin;
    if (age_ < kBehind && arrived > last_arrived_) origin_ += (arrived - last_arrived_) / kDriftDivisor;
    last_arrived_ = arrived;
    const Duration advance = date - std::exchange(last_date_, date);
    const Duration lost = origin - origin_ - age_;
    const auto took = [&](Duration span) {
      return driven && std::chrono::abs(*driven - span) < kDrivenError;
    };
    if (lost >= kStepMin) {
      if (advance < 0us || took(advance + lost))  // No queue puts dates out of order.
        origin_ += lost;
      else if (!took(advance) && !doubt_)
        doubt_ = {age_, advance > kFreshStart ? arrived + kFreshStart : kNever};
    }
    if (doubt_ && arrived > doubt_->until) origin_ = origin - doubt_->age_before;
    origin_ = std::min(origin_, origin);
    age_ = origin - origin_;
    if (doubt_ && age_ <= doubt_->age_before + kBehind) doubt_.reset();
    return doubt_ ? std::nullopt : std::optional(age_);
  }

 private:
  struct Doubt {
    Duration age_before;
    Instant until;
  };

  static constexpr int kDriftDivisor = 1000;  // allowed for, while the reports are not behind
  static constexpr Duration kBehind = 200ms;
  static constexpr Duration kStepMin = 750ms;  // receivers correct their time by whole seconds
  static constexpr Duration kDrivenError = 300ms;
  // After so long without a fix, as in a suspension, the source is taken as new once any backlog has had as
  // long.
  static constexpr Duration kFreshStart = 10s;

  Instant origin_ = kNever;
  Duration age_{};  // of the last report
  Instant last_arrived_ = kNever;
  Duration last_date_{};
  std::optional<Doubt> doubt_;
};

}  // namespace sidelink::node

// How long each report of a source was held up, from its own dates. Neither clock need be right: the report
// that came soonest after its date is taken as fresh. Reports that suddenly come later may be held up, or
// their clock may have been set back. Until something shows which, they have no one age. It has no clock.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "base/time.h"

namespace sidelink::node {

class ReportAges {
 public:
  // One fix may be reported for each of the receiver's sentences. Only its first report says anything of
  // time. Ask once for each report.
  bool is_repeat(Duration date) {
    const bool repeat = origin_ != kNever && date == last_date_;
    if (repeat) ++reports_;
    return repeat;
  }

  // For a report that is no repeat. `driven` is the time since the last such fix, by the way that the car has
  // gone.
  std::optional<Duration> of(Duration date, Instant arrived, std::optional<Duration> driven = {}) {
    const Instant origin = arrived - date;  // when a date of zero would have come
    if (origin_ == kNever) origin_ = origin;
    const Duration drift = arrived > last_arrived_ ? (arrived - last_arrived_) / kDriftDivisor : 0us;
    if (const std::optional<Bounds> open = bounds())
      origin_ += std::clamp(age_ - doubt_->age_before - open->doubt, -drift, drift);
    else if (age_ < kBehind)
      origin_ += drift;
    else if (!doubt_)
      origin_ += steady_lag_.drift_in(age_, arrived);
    last_arrived_ = arrived;
    const Duration advance = date - std::exchange(last_date_, date);
    const Duration lost = origin - origin_ - age_;
    const auto took = [&](Duration span) {
      return driven && std::chrono::abs(*driven - span) < kDrivenError;
    };
    const bool twice = came_twice() && std::chrono::abs(lost - advance) < kBehind;
    if (lost >= kStepMin) {
      if (advance < 0us || twice || took(advance + lost))  // No queue reorders reports, or makes more.
        origin_ += lost;
      else if (!(advance < kLagSeenMax && took(advance)) && !doubt_)
        doubt_ = {age_, advance > kFreshStart ? arrived + kFreshStart : kNever};
    }
    if (doubt_ && arrived > doubt_->until) origin_ = origin - doubt_->age_before;
    origin_ = std::min(origin_, origin);
    age_ = origin - origin_;
    if (doubt_ && age_ <= doubt_->age_before + kBehind) doubt_.reset();
    return doubt_ ? std::nullopt : std::optional(age_);
  }

  // For a report that was given no age. If a step of the clock could explain it, it is at least `least` old,
  // and older by `doubt` if there was no step.
  struct Bounds {
    Duration least;
    Duration doubt;
  };
  std::optional<Bounds> bounds() const {
    if (!doubt_) return {};
    const Duration lost = age_ - doubt_->age_before;
    const Duration step = std::chrono::round<std::chrono::seconds>(lost);
    if (step > kDoubtMax || std::chrono::abs(lost - step) > kBehind) return {};
    return Bounds{std::max(0us, age_ - step), step};
  }

 private:
  // Whether the last date had the reports of two fixes. It begins the count for the next.
  bool came_twice() {
    const int reports = std::exchange(reports_, 1);
    const bool twice = usual_reports_.size() == kDatesKept && reports >= 2 * std::ranges::max(usual_reports_);
    usual_reports_.push_back(reports);
    if (usual_reports_.size() > kDatesKept) usual_reports_.pop_front();
    return twice;
  }

  // Tells drift from a lag that stands, by the least age of each stretch. That stays level but for drift, and
  // is always compared with the same first one, so that jitter cannot wear the lag away.
  class SteadyLag {
   public:
    Duration drift_in(Duration age, Instant now) {
      least_ = std::min(least_, age);
      if (now - began_ < kStretch) return 0us;
      began_ = now;
      const Duration least = std::exchange(least_, Duration::max());
      const Duration moved = least - level_.value_or(least);
      const Duration most = kStretch / kDriftDivisor;
      astray_ = std::chrono::abs(moved) > 3 * most ? astray_ + 1 : 0;
      if (!level_ || astray_ >= kAstrayMax) level_ = least;
      return astray_ > 0 ? 0us : std::clamp(moved, -most, most);
    }

   private:
    static constexpr Duration kStretch = 10s;
    // Only a change that lasts so many stretches is a new level, or each return from one would pass for
    // drift.
    static constexpr int kAstrayMax = 12;

    Instant began_ = kLongAgo;
    Duration least_ = Duration::max();
    std::optional<Duration> level_;
    int astray_ = 0;  // stretches in a row
  };

  struct Doubt {
    Duration age_before;
    Instant until;
  };

  static constexpr int kDriftDivisor = 1000;  // allowed for
  static constexpr Duration kBehind = 200ms;
  static constexpr Duration kStepMin = 750ms;  // receivers correct their time by whole seconds
  static constexpr Duration kDrivenError = 300ms;
  static constexpr Duration kLagSeenMax = 5s;  // In a longer gap, a car may have slowed and sped up again.
  static constexpr Duration kDoubtMax = 1s;    // With more, the fix could be older than any pose may be.
  static constexpr size_t kDatesKept = 5;      // Some sentences come only every fifth second.
  // After so long without a fix, as in a suspension, the source is taken as new once any backlog has had as
  // long.
  static constexpr Duration kFreshStart = 10s;

  Instant origin_ = kNever;
  Duration age_{};  // of the last report
  Instant last_arrived_ = kNever;
  Duration last_date_{};
  int reports_ = 1;  // of the last date
  std::deque<int> usual_reports_;
  std::optional<Doubt> doubt_;
  SteadyLag steady_lag_;
};

}  // namespace sidelink::node

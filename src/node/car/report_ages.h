// How long each report of a source was held up, from its own dates. Neither clock need be right: the report
// that came soonest after its date is taken as fresh. It has no clock.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace sidelink::node {

class ReportAges {
 public:
  Duration of(Duration date, Instant arrived) {
    const Instant origin = arrived - date;  // when a date of zero would have come
    if (origin_ != kNever) origin_ += (arrived - last_) / kDriftDivisor;
    last_ = arrived;
    behind_since_ =
        origin_ != kNever && origin - origin_ > kBehind ? std::min(behind_since_, arrived) : kNever;
    // A backlog is soon read, so a lag that stands means that the source's clock has been set back.
    origin_ = behind_since_ != kNever && arrived - behind_since_ > kStandsAfter ? origin
                                                                                : std::min(origin_, origin);
    return origin - origin_;
  }

 private:
  static constexpr int kDriftDivisor = 1000;
  static constexpr Duration kBehind = 500ms;
  static constexpr Duration kStandsAfter = 10s;

  Instant origin_ = kNever;
  Instant last_;
  Instant behind_since_ = kNever;
};

}  // namespace sidelink::node

// Promise 5's least rate: a stream that is too thin to pay for a repair path has none, spends only to hear of
// revocations, and says so at both ends. One that does not say so is judged like any other.
#pragma once

#include "lab/check/rules.h"

namespace sidelink::lab::check {

inline constexpr Rule kNotSoThin{"failover", "no_repairs_above_least_rate"};
inline constexpr Rule kThinSpent{"failover", "thin_stream_spent"};
inline constexpr Rule kThinUnsaid{"failover", "thin_stream_not_said"};
inline constexpr Rule kTooThin{"failover", "too_thin"};  // set aside

bool says_thin(const Convoy& convoy, const Stream& stream);                       // its sender does
void check_thin(const Convoy& convoy, const Stream& stream, Findings& findings);  // of one that does

}  // namespace sidelink::lab::check

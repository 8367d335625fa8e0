// Promise 5 under an operator's limits and stops. A car that says that it is barred needs no repair path, so
// it is believed only if the meter and the settings agree. And one that should be barred must say so, and get
// no repairs. The figures are those of docs/limits.md.
#pragma once

#include "lab/check/rules.h"

namespace sidelink::lab::check {

inline constexpr Rule kOverLimit{"budget", "over_monthly_limit"};
inline constexpr Rule kNotBarred{"budget", "not_barred"};
inline constexpr Rule kRepairWhileBarred{"budget", "repair_while_barred"};
inline constexpr Rule kBarredWithoutCause{"failover", "barred_without_cause"};
inline constexpr Rule kBarred{"failover", "barred"};  // set aside

void check_limits(const Convoy& convoy, const SiteFaults& faults, Findings& findings);
void conclude_limits(const record::RunInfo& run, Findings& findings);

}  // namespace sidelink::lab::check

// What a car's wall clock read at one moment, while the kernel vouched for it.
#pragma once

#include "wire/format.h"

namespace sidelink::wire {

struct SharedTime {
  Timestamp own{};   // the clock of its deadlines
  Timestamp wall{};  // the low bits of the microseconds since 1970
  Duration error{};  // the wall clock is within this of true time
};

// A clock that may be further off is of no use, since messages alone bound two clocks as well.
inline constexpr Duration kSharedErrorMax = 2ms;

}  // namespace sidelink::wire

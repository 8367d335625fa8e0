// Lets a bill read every home as of one moment, while entries keep coming.
//
// The command draws a random id, and names it in its questions. A relay that hears of it, from a question or
// from a peer's write, marks all that it sends from then on. A home answers without the marked writes. Every
// home then gives the same rows, and no live entry need travel or be written back.
//
// Whatever was acknowledged before the command began was sent before the id existed. So a home may include
// any marked write, or know nothing of the cut: that only makes homes differ, as they would without it.
// It must include those that a pull has seen, since the pull takes them for the older rows that it has
// missed.
#pragma once

#include "base/time.h"

namespace sidelink::ledger {

enum class Cut : uint64_t {};  // zero is none

inline constexpr Duration kCutLife = 20s;  // or until the next
// Folds and pulls end a shard's part in a cut, so they wait until that has had no question for this long.
inline constexpr Duration kCutIdleMax = 3s;

}  // namespace sidelink::ledger

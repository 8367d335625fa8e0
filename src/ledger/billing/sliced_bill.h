// Reads a bill in slices, so that neither a relay nor the asker holds much of it at once. A slice is a range
// of one shard's cars. No car's bill depends on another's, so the slices add up to what read_bill() gives.
// A car that has too many lines by itself is read a few days at a time.
#pragma once

#include "ledger/query/query.h"

namespace sidelink::ledger {

using LineSink = std::function<Result<>(const std::vector<BillLine>&)>;

// A slice has about this many lines at most, unless it is one car's single day.
inline constexpr uint64_t kSliceLines = 10'000;

// Gives `take` each slice's lines, from one thread at a time and in no order. Until it has succeeded, the
// bill may yet turn out unsure, and nothing of it may be shown.
Result<> read_bill_in_slices(const Layout& layout, const Filter& filter, const Grouping& grouping,
                             const AskSite& ask, const LineSink& take, size_t threads = 1,
                             uint64_t slice_lines = kSliceLines);

}  // namespace sidelink::ledger

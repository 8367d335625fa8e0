// Which car had which SIM, and when.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/csv.h"
#include "ledger/billing/dates.h"

namespace sidelink::ledger {

inline constexpr size_t kSimsMax = 1'000'000;

struct SimAssignment {
  CarId car{};
  Period days;
};
using SimMap = absl::flat_hash_map<std::string, std::vector<SimAssignment>>;

// From the columns `car` and `sim`, and `from` and `to` if it has them. A car may have several SIMs, but a
// SIM only one car on any day. Only what touches `period` is kept.
Result<SimMap> read_sim_map(CsvFile& file, const Period& period, DateOrder order);

// The number without what spreadsheets, modems and printers put around it.
Result<std::string> read_sim(const CsvFile& file, const CsvRow& row, size_t column);

// An ICCID is the same with or without its check digit.
SimMap::const_iterator find_sim(const SimMap& sims, const std::string& sim);

Result<Period> read_date(const CsvFile& file, const CsvRow& row, size_t column, DateOrder order);

inline bool overlap(const Period& a, const Period& b) { return a.first <= b.last && b.first <= a.last; }
inline bool covers(const Period& outer, const Period& inner) {
  return outer.first <= inner.first && inner.last <= outer.last;
}

}  // namespace sidelink::ledger

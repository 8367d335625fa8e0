// A carrier's statement of each SIM's usage, added up by car. It knows nothing of the ledger.
#pragma once

#include <map>

#include "ledger/billing/sim_map.h"

namespace sidelink::ledger {

struct CarrierColumns {
  std::string sim = "sim";
  std::vector<std::string> usage = {"bytes"};  // summed
  double unit_bytes = 1;
  // Empty: none was named, so every other cell must be empty or a date within the period. "none": they do not
  // count.
  std::string date;
  DateOrder date_order = DateOrder::kUnknown;
  DecimalMark decimal_mark = DecimalMark::kUnknown;
};

struct Usage {
  int64_t bytes = 0;     // after credits
  uint64_t records = 0;  // rows, each of which the carrier may have rounded
};

struct CarrierUsage {
  absl::flat_hash_map<CarId, Usage> by_car;
  std::map<std::string, Usage> without_car;
  size_t rows_outside_period = 0;
  size_t rows_of_totals = 0;  // and repeated headers, and footers
};

Result<CarrierUsage> read_carrier_usage(CsvFile& file, const CarrierColumns& columns, const SimMap& sims,
                                        const Period& period);

}  // namespace sidelink::ledger

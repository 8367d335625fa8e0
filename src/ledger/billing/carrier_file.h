// A carrier's statement of each SIM's usage, added up by car. It knows nothing of the ledger.
//
// A row is a record, or says nothing that could change the sums, or is skipped by name. Any other is an
// error.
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
  std::vector<std::string>
      skip;  // a row is left out if a cell is one of these, in which * stands for any text
};

struct Usage {
  int64_t bytes = 0;  // after credits
  uint64_t records = 0;
  // Of those, the ones that charge for bytes, and the ones whose amounts look rounded. A credit cancels one.
  int64_t charges = 0;
  int64_t round_charges = 0;
};

struct CarrierUsage {
  absl::flat_hash_map<CarId, Usage> by_car;
  std::map<std::string, Usage> without_car;
  size_t rows_outside_period = 0;
  size_t rows_of_totals = 0;  // or of text, or skipped by name
};

CarrierUsage& operator+=(CarrierUsage& sum, const CarrierUsage& file);

Result<CarrierUsage> read_carrier_usage(CsvFile& file, const CarrierColumns& columns, const SimMap& sims,
                                        const Period& period);

}  // namespace sidelink::ledger

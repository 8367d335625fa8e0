// Tells whether a carrier's file gives a SIM's usage twice: in its records, and in a row that totals them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "base/csv.h"

namespace sidelink::ledger {

bool says_total(const std::string& cell);
std::string besides_total(const std::string& cell);  // "Mar 2027" for "Grand total (Mar 2027)"

// The cells of a row that say so.
struct TotalCells {
  size_t count = 0;
  size_t last_column = 0;
};
TotalCells total_cells_of(const CsvRow& row);

// A row that says "total" may be its SIM's only one, or have that word in the name of a plan. It is a
// subtotal if such rows add up to about as much as the SIM's others, for most of the SIMs that have both.
class Subtotals {
 public:
  void add(const CsvFile& file, const CsvRow& row, TotalCells totals, const std::string& sim, double bytes);
  Result<> check_none() const;

 private:
  struct Sums {
    std::array<double, 3> bytes{};  // by how many of a row's cells say so
    size_t totals_max = 0;
    Error error;  // of the first row with that many
  };
  absl::flat_hash_map<std::string, Sums> by_sim_;
};

}  // namespace sidelink::ledger

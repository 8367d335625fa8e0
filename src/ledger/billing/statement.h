// A bill as the operator asks for it and reads it: dates and streams as text, and lines with their cost.
#pragma once

#include <string_view>

#include "ledger/billing/sheet.h"
#include "ledger/billing/stream_costs.h"

namespace sidelink::ledger {

struct Period {
  std::chrono::sys_days first;
  std::chrono::sys_days last;
};

Result<Period> parse_period(std::string_view text);    // a UTC day, 2027-01-05, or a month, 2027-01
Result<StreamId> parse_stream(std::string_view text);  // as a bill prints it

// What a statement shows of each line.
struct StatementForm {
  Grouping grouping;
  std::optional<double> price_per_gb;  // for 10^9 bytes. Without one there is no column for the cost
  // If given, it shows what viewers got for those bytes. This is the cap, as a share of stream bytes.
  std::optional<double> budget_share;
  std::optional<CarId> one_car;        // the bill leaves out the other cars of its streams
  const StreamCosts* costs = nullptr;  // without them, the cells that need them are empty
  bool one_site = false;

  bool needs_costs() const { return budget_share && (grouping.car || one_car || grouping.site || one_site); }
  Sheet frame(const BillLine& total) const;  // the columns and the total, with no rows
  std::vector<Cell> row(const BillLine& line) const;
};

}  // namespace sidelink::ledger

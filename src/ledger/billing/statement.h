// A bill as the operator asks for it and reads it: dates and streams as text, and lines with their cost.
#pragma once

#include <string_view>

#include "ledger/billing/sheet.h"
#include "ledger/query.h"

namespace sidelink::ledger {

struct Period {
  std::chrono::sys_days first;
  std::chrono::sys_days last;
};

Result<Period> parse_period(std::string_view text);    // a UTC day, 2027-01-05, or a month, 2027-01
Result<StreamId> parse_stream(std::string_view text);  // as statement_of() prints it

// The price is for 10^9 bytes. Without one there is no column for the cost.
Sheet statement_of(const std::vector<BillLine>& lines, const Grouping& grouping,
                   std::optional<double> price_per_gb);

// What viewers got for those bytes. `budget_share` is the cap, as a share of stream bytes.
Sheet video_statement_of(const std::vector<BillLine>& lines, const Grouping& grouping,
                         std::optional<double> price_per_gb, double budget_share);

}  // namespace sidelink::ledger

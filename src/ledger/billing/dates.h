// Dates as carriers and spreadsheets write them.
#pragma once

#include "ledger/billing/statement.h"

namespace sidelink::ledger {

enum class DateOrder : uint8_t { kUnknown, kDayFirst, kMonthFirst };

// The UTC days that the text could mean: none if it is no date, and two for one such as 01/02/2027 in an
// unknown order. A month stands for all its days. A time without an offset is in UTC.
std::vector<Period> readings_of(std::string_view text, DateOrder order);

}  // namespace sidelink::ledger

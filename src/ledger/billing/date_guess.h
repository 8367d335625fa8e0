// What a cell might say about a date, in a column that nobody has named, and a form that cannot be read. A
// guess only ever makes a command ask.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "ledger/billing/statement.h"

namespace sidelink::ledger {

struct DateGuess {
  // Unix time may be in seconds, or in any thousandth of those. A stamp is a day and a time, all in digits.
  enum class Form : uint8_t { kUnixTime, kSpreadsheetDay, kYearMonth, kYearMonthDay, kStamp, kWritten };

  Form form;
  std::vector<Period> readings;
};

// A bare number, or a year of two digits, counts only within two years of either end of `near`.
std::optional<DateGuess> guess_date(std::string_view text, const Period& near);

}  // namespace sidelink::ledger

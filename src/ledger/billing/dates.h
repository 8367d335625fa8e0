// Dates as carriers and spreadsheets write them.
#pragma once

#include "ledger/billing/statement.h"

namespace sidelink::ledger {

enum class DateOrder : uint8_t { kUnknown, kDayFirst, kMonthFirst };

// The UTC days that the text could mean: none if it is no date, and two for one such as 01/02/2027 in an
// unknown order. A month stands for all its days. A time without an offset is in UTC.
std::vector<Period> readings_of(std::string_view text, DateOrder order);

// Whether text that has no reading looks like a date all the same, such as one with a time zone's name.
bool resembles_date(std::string_view text);

// Ways in which a bare number stands for a date. Unix time may be in seconds, or in any thousandth of those.
enum class NumberForm : uint8_t { kUnixTime, kSpreadsheetDay, kYearMonth, kYearMonthDay };

// What the text would mean in whichever of them puts it within two years of `near`.
std::optional<std::pair<NumberForm, Period>> number_as_date(std::string_view text,
                                                            std::chrono::sys_days near);

}  // namespace sidelink::ledger

#include "ledger/billing/date_guess.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include <cmath>

#include "base/number.h"

namespace sidelink::ledger {
namespace {

using namespace std::chrono;
using enum DateGuess::Form;

constexpr double kNearDays = 731;
constexpr double kSpreadsheetEpoch = 25'569;  // their number for 1970-01-01
constexpr std::array kMonthNames{"january", "february", "march",     "april",   "may",      "june",
                                 "july",    "august",   "september", "october", "november", "december"};

bool is_near(double day, const Period& near) {
  return std::ranges::any_of(std::array{near.first, near.last}, [&](sys_days end) {
    return std::abs(day - static_cast<double>(end.time_since_epoch().count())) <= kNearDays;
  });
}

bool is_near(const Period& days, const Period& near) {
  return is_near(static_cast<double>(days.first.time_since_epoch().count()), near);
}

// A run of digits, or a month's name.
struct Part {
  unsigned value = 0;
  size_t digits = 0;
};

Part part_of(std::string_view digits) { return {parse_number<uint32_t>(digits).value_or(0), digits.size()}; }

// With no day, it is the whole month.
std::optional<Period> days_of(Part of_year, Part of_month, std::optional<Part> of_day, const Period& near) {
  const bool short_year = of_year.digits == 2;
  if (!(short_year || (of_year.digits == 4 && of_year.value / 100 == 20)) || of_month.digits > 2 ||
      (of_day && of_day->digits != 1 && of_day->digits != 2))
    return {};
  const year_month in{year(static_cast<int>(2000 + of_year.value % 100)), month(of_month.value)};
  const year_month_day first = in / day(of_day ? of_day->value : 1);
  if (!first.ok()) return {};
  const Period days{first, of_day ? sys_days{first} : sys_days{in / last}};
  return !short_year || is_near(days, near) ? std::optional(days) : std::nullopt;
}

// Such as 202702, 20270208, 202702081015 or 270208101500.
std::optional<DateGuess> guess_from_digits(std::string_view digits, const Period& near) {
  const auto from = [&](size_t year_digits, DateGuess::Form form) -> std::optional<DateGuess> {
    const std::string_view day = digits.substr(year_digits + 2, 2);
    const auto days = days_of(part_of(digits.substr(0, year_digits)), part_of(digits.substr(year_digits, 2)),
                              day.empty() ? std::nullopt : std::optional(part_of(day)), near);
    return days && is_near(*days, near) ? std::optional(DateGuess{form, {*days}}) : std::nullopt;
  };
  if (digits.size() == 6) return from(4, kYearMonth);
  if (digits.size() == 8) return from(4, kYearMonthDay);
  if (digits.size() != 12 && digits.size() != 14 && digits.size() != 17) return {};
  const std::optional<DateGuess> guess = from(4, kStamp);
  return guess || digits.size() != 12 ? guess : from(2, kStamp);
}

std::optional<DateGuess> guess_from_number(double number, const Period& near) {
  const auto on = [](DateGuess::Form form, double day) {
    const sys_days first{days{static_cast<int64_t>(day)}};
    return DateGuess{form, {{first, first}}};
  };
  if (number < kSpreadsheetEpoch) return {};  // a period with no beginning begins in 1970
  for (const double per_second : {1.0, 1e3, 1e6, 1e9}) {
    if (const double day = number / per_second / 86'400; day > kNearDays && is_near(day, near))
      return on(kUnixTime, day);
  }
  if (const double day = number - kSpreadsheetEpoch; is_near(day, near)) return on(kSpreadsheetDay, day);
  return {};
}

// Hours, minutes and seconds are left out.
std::vector<Part> parts_of(std::string_view text) {
  std::vector<Part> parts;
  for (size_t at = 0, end = 1; at < text.size(); at = end++) {
    const auto kind = absl::ascii_isdigit(text[at]) ? absl::ascii_isdigit : absl::ascii_isalpha;
    if (!kind(text[at])) continue;
    while (end < text.size() && kind(text[end])) ++end;
    const std::string_view run = text.substr(at, end - at);
    if (kind == absl::ascii_isalpha) {
      const auto* name = std::ranges::find_if(kMonthNames, [&](const char* each) {
        return run.size() >= 3 && absl::StartsWithIgnoreCase(each, {run.data(), run.size()});
      });
      if (name != kMonthNames.end()) parts.push_back({static_cast<unsigned>(name - kMonthNames.begin()) + 1});
    } else if (run.size() >= 8) {
      parts.insert(parts.end(),
                   {part_of(run.substr(0, 4)), part_of(run.substr(4, 2)), part_of(run.substr(6, 2))});
    } else if (run.size() > 2 || !(text.substr(0, at).ends_with(':') || text.substr(end).starts_with(':'))) {
      parts.push_back(part_of(run));
    }
  }
  return parts;
}

std::optional<DateGuess> guess_from_words(std::string_view text, const Period& near) {
  const std::vector<Part> parts = parts_of(text);
  if (parts.size() == 4 && std::ranges::count(text, '.') == 3 &&
      !absl::StrContains({text.data(), text.size()}, ' '))
    return {};  // an IP address
  std::vector<Period> readings;
  const auto note = [&](Part of_year, Part of_month, std::optional<Part> of_day) {
    if (const std::optional<Period> days = days_of(of_year, of_month, of_day, near))
      readings.push_back(*days);
  };
  for (size_t at = 0; at + 3 <= parts.size();) {
    const size_t before = readings.size();
    note(parts[at], parts[at + 1], parts[at + 2]);
    note(parts[at + 2], parts[at + 1], parts[at]);
    note(parts[at + 2], parts[at], parts[at + 1]);
    at += readings.size() > before ? 3 : 1;
  }
  // A month without a day must stand alone, since plans and invoices are often named after one.
  const auto note_month = [&](Part of_year, Part of_month) {
    if (of_month.digits == 0 ||
        (of_month.digits == 2 && of_year.digits == 4 && std::ranges::none_of(text, absl::ascii_isalpha)))
      note(of_year, of_month, {});
  };
  if (parts.size() == 2) {
    note_month(parts[0], parts[1]);
    note_month(parts[1], parts[0]);
  }
  if (readings.empty()) return {};
  if (text.find(':') != std::string_view::npos) {  // its time zone is not known
    for (Period& each : readings) each = {each.first - days{1}, each.last + days{1}};
  }
  return DateGuess{kWritten, std::move(readings)};
}

}  // namespace

std::optional<DateGuess> guess_date(std::string_view text, const Period& near) {
  const bool bare = std::ranges::all_of(text, absl::ascii_isdigit);
  if (double number = 0; absl::SimpleAtod({text.data(), text.size()}, &number)) {
    if (std::optional<DateGuess> guess = guess_from_number(number, near)) return guess;
  }
  return bare ? guess_from_digits(text, near) : guess_from_words(text, near);
}

}  // namespace sidelink::ledger

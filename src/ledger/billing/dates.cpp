#include "ledger/billing/dates.h"

#include <absl/time/time.h>

namespace sidelink::ledger {
namespace {

using namespace std::chrono;

struct Form {
  const char* pattern;
  DateOrder order = DateOrder::kUnknown;  // unless the form says it itself
  bool month = false;
  bool rare = false;  // it is read only when its order is asked for
};

// The library's %Y would take "27" for a year, so those of four digits are %E4Y.
constexpr auto kDay = DateOrder::kDayFirst;
constexpr auto kMonth = DateOrder::kMonthFirst;
constexpr auto kForms = std::to_array<Form>({{"%E4Y-%m-%d"},
                                             {"%E4Y/%m/%d"},
                                             {"%E4Y.%m.%d"},
                                             {"%d.%m.%E4Y", kDay},
                                             {.pattern = "%m.%d.%E4Y", .order = kMonth, .rare = true},
                                             {"%d.%m.%y", kDay},
                                             {.pattern = "%m.%d.%y", .order = kMonth, .rare = true},
                                             {"%d/%m/%E4Y", kDay},
                                             {"%m/%d/%E4Y", kMonth},
                                             {"%d-%m-%E4Y", kDay},
                                             {"%m-%d-%E4Y", kMonth},
                                             {"%d/%m/%y", kDay},
                                             {"%m/%d/%y", kMonth},
                                             {"%d %b %E4Y"},
                                             {"%d-%b-%E4Y"},
                                             {"%d-%b-%y"},
                                             {"%b %d, %E4Y"},
                                             {"%E4Y%m%d"},
                                             {.pattern = "%E4Y-%m", .month = true},
                                             {.pattern = "%E4Y/%m", .month = true},
                                             {.pattern = "%m/%E4Y", .month = true},
                                             {.pattern = "%b %E4Y", .month = true}});
constexpr std::array kTimesOfDay{"%ET%H:%M:%E*S%Ez", "%ET%H:%M:%E*S",   " %H:%M:%E*S", " %H:%M",
                                 " %H:%M:%E*S %Ez",  " %H:%M:%E*S UTC", "%ET%H:%M%Ez", "%ET%H:%M",
                                 " %I:%M:%S %p",     " %I:%M %p"};

std::optional<sys_days> read(std::string_view text, const std::string& pattern) {
  absl::Time time;
  if (!absl::ParseTime(pattern, {text.data(), text.size()}, &time, nullptr)) return {};
  const int64_t day = absl::ToUnixSeconds(time) / 86'400;
  return day >= 0 && day <= UINT16_MAX ? std::optional(sys_days{days{day}}) : std::nullopt;
}

std::optional<Period> read(std::string_view text, const Form& form) {
  std::optional<sys_days> day;
  if (text.find(':') == std::string_view::npos) {
    day = read(text, std::string(form.pattern));
  } else if (!form.month) {
    for (size_t each = 0; each < kTimesOfDay.size() && !day; ++each)
      day = read(text, std::string(form.pattern) + kTimesOfDay.at(each));
  }
  if (!day) return {};
  const year_month_day date(*day);
  return Period{*day, form.month ? sys_days{date.year() / date.month() / last} : *day};
}

// Its count of digits tells such a date's form. From 2033 on, a Unix time may look like a date with its hour.
std::optional<Period> read_digits(std::string_view text) {
  constexpr std::string_view kDigits = "0123456789";
  const std::string_view whole = text.substr(0, text.find('.'));
  const std::string_view fraction = text.substr(std::min(whole.size() + 1, text.size()));
  if (whole.find_first_not_of(kDigits) != whole.npos || fraction.find_first_not_of(kDigits) != whole.npos)
    return {};
  if (whole.size() == 10 || whole.size() == 13) {
    const std::string_view seconds = whole.substr(0, 10);
    const bool is_time =
        seconds >= "1" && seconds < "22" && !(seconds >= "2" && read(seconds, Form{"%E4Y%m%d%H"}));
    return is_time ? read(seconds, Form{"%s"}) : std::nullopt;
  }
  if (text.size() == 6) return read(text, Form{.pattern = "%E4Y%m", .month = true});
  if (text.size() == 12) return read(text, Form{"%E4Y%m%d%H%M"});
  return text.size() == 14 ? read(text, Form{"%E4Y%m%d%H%M%S"}) : std::nullopt;
}

}  // namespace

std::vector<Period> readings_of(std::string_view text, DateOrder order) {
  if (const std::optional<Period> period = read_digits(text)) return {*period};
  std::vector<Period> readings;
  for (const Form& form : kForms) {
    if (!readings.empty() && form.order != kMonth) break;
    if (order == DateOrder::kUnknown ? form.rare : form.order != DateOrder::kUnknown && form.order != order)
      continue;
    const std::optional<Period> period = read(text, form);
    if (period && (readings.empty() || readings[0].first != period->first)) readings.push_back(*period);
  }
  return readings;
}

}  // namespace sidelink::ledger

#include "console/forecast.h"

#include "ledger/rows/closed_days.h"

namespace sidelink::console {
namespace {

using ledger::kOneDay;

constexpr std::chrono::days kWeek{7};
constexpr std::chrono::seconds kPaceSpanMin = 1h;  // a month is not to be told from its first minutes

double days_in(std::chrono::seconds span) {
  return span / std::chrono::duration<double, std::chrono::days::period>(1);
}

}  // namespace

bool Forecast::is_rough() const { return whole_days < kWeek.count(); }

Forecast forecast_of(const Daily& daily, const ledger::Period& month, WallTime now, double bytes_per_s_seen) {
  const auto bytes_in = [&](Day first, Day last) {
    return static_cast<double>(sum_of(daily, {first, last}).bytes);
  };
  const Day today = day_of(now);
  const auto began = std::ranges::find_if(daily, [](const auto& each) { return each.second.bytes > 0; });
  if (began == daily.end()) return {};
  const Day first =
      std::max(today - kWeek, began->first == month.first ? month.first : began->first + kOneDay);
  std::vector<double> paces;
  for (Day day = first; day < today; day += kOneDay) paces.push_back(bytes_in(day, day));
  Forecast forecast{.whole_days = static_cast<int>(paces.size())};
  if (paces.empty()) {
    const Day from = std::min(began->first, today);
    forecast.bytes_per_day = std::max(bytes_in(from, today) / days_in(std::max(now - from, kPaceSpanMin)),
                                      bytes_per_s_seen * to_seconds(kOneDay));
    paces.push_back(forecast.bytes_per_day);
  } else {
    forecast.bytes_per_day = bytes_in(first, today - kOneDay) / forecast.whole_days;
  }
  const auto at_pace = [&](double pace) {
    return bytes_in(month.first, month.last) + pace * days_in(month.last + kOneDay - now);
  };
  forecast.bytes = at_pace(forecast.bytes_per_day);
  forecast.bytes_low = at_pace(std::ranges::min(paces));
  forecast.bytes_high = at_pace(std::ranges::max(paces));
  return forecast;
}

}  // namespace sidelink::console

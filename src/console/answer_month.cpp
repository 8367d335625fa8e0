// The month's spending against its limits, and its figures by group, release and site.
#include <fmt/format.h>

#include "console/answers.h"
#include "console/diagnosis.h"
#include "console/forecast.h"
#include "ledger/rows/closed_days.h"

namespace sidelink::console {
namespace {

constexpr size_t kWarningBytesMax = 1000;  // one can name ten thousand cars

template <typename Key>
const Daily& daily_of(const std::map<Key, Daily>& all, const Key& key) {
  static const Daily kNone;
  const auto found = all.find(key);
  return found == all.end() ? kNone : found->second;
}

Json days_of(const Daily& daily, const Month& month) {
  Json days = Json::array();
  for (const auto& [day, usage] : daily)
    days.push_back(
        joined({{"day", ledger::to_string(day)}}, usage_figures(usage, month.settings->price_per_gb())));
  return days;
}

// The relays' own reading is the one that stops repairs, and may be the later one.
Json spending_of(const Month& month, const std::string& group, const node::MonthReport* at_relays,
                 WallTime asked_at) {
  const Daily& daily = group.empty() ? month.tally.fleet : daily_of(month.tally.groups, group);
  const auto read = static_cast<int64_t>(sum_of(daily, month.period).bytes);
  int64_t spent = read;
  if (at_relays != nullptr && group.empty()) spent = std::max(spent, at_relays->spent);
  for (size_t i = 0; at_relays != nullptr && i < at_relays->limits.size(); ++i) {
    if (at_relays->limits[i].name == "group " + group) spent = std::max(spent, at_relays->limits[i].spent);
  }
  const Forecast forecast = forecast_of(daily, month.period, month.as_of,
                                        month.bytes_per_s.contains(group) ? month.bytes_per_s.at(group) : 0);
  const auto ahead = [&](double bytes) { return std::max<int64_t>(std::llround(bytes), spent); };
  const auto pool = month.settings->plan.pools.find(group);
  const bool has_limit = pool != month.settings->plan.pools.end();
  const int64_t limit = has_limit ? pool->second.limit : INT64_MAX;
  Json reached_on;
  if (spent < limit && ahead(forecast.bytes) >= limit) {
    const double days = static_cast<double>(limit - spent) / forecast.bytes_per_day;
    reached_on = ledger::to_string(
        std::min(day_of(month.as_of + std::llround(days * 86'400) * 1s), month.period.last));
  }
  return {
      {"group", group.empty() ? Json() : Json(group)},
      {"bytes", spent},
      {"bytes_as_of", text_of(spent > read ? asked_at - std::lround(at_relays->age_s) * 1s : month.as_of)},
      {"limit_bytes", has_limit ? Json(limit) : Json()},
      {"stopped", spent >= limit},
      {"forecast_bytes", ahead(forecast.bytes)},
      {"forecast_bytes_low", ahead(forecast.bytes_low)},
      {"forecast_bytes_high", ahead(forecast.bytes_high)},
      {"forecast_whole_days", forecast.whole_days},
      {"forecast_rough", forecast.is_rough()},
      {"limit_reached_on", reached_on}};
}

}  // namespace

Json split_row(const Month& month, const Json& name, const Members* members, const Usage& usage,
               const Usage& all) {
  const std::optional<double> price = month.settings->price_per_gb();
  const Json head{{"name", name},
                  {"cars", members ? Json(members->cars) : Json()},
                  {"cars_with_settings", members ? Json(members->with_settings) : Json()}};
  return joined(joined(head, usage_figures(usage, price)),
                {{"others", usage_figures(without(all, usage), price)}});
}

Sureness sureness_of_ledger(WallTime as_of, const std::string& warning) {
  Sureness sureness{as_of};
  if (!warning.empty())
    sureness.doubts.push_back(fmt::format("The ledger cannot be sure: {}{}.",
                                          warning.substr(0, kWarningBytesMax),
                                          warning.size() > kWarningBytesMax ? ".." : ""));
  return sureness;
}

Sureness sureness_of_month(const Picture& picture) {
  const Month& month = *picture.month;
  Sureness sureness = sureness_of_ledger(month.as_of, month.warning);
  std::vector<std::string>& doubts = sureness.doubts;
  if (!picture.month_error.empty())
    doubts.push_back(
        fmt::format("These figures are old, since the last reading failed: {}.", picture.month_error));
  if (!picture.settings_error.empty())
    doubts.push_back(fmt::format("Groups and limits may be old, since the settings cannot be read: {}.",
                                 picture.settings_error));
  const std::vector<const node::RelayStatus*> relays = statuses_of(picture.sites->reports);
  if (relays.size() < picture.sites->reports.size())
    doubts.emplace_back("A relay does not answer, and may hold counts that the ledger has yet to get.");
  if (find_cut(relays)) doubts.emplace_back("Cars cannot report while cellular is cut.");
  return sureness;
}

Answer answer_month(const Asked& asked) {
  if (const Result<> read = asked.query.finish(); !read) return bad_request(read.error());
  const Month& month = asked.month();
  const fleet::SettingsPlan& plan = month.settings->plan;
  const node::MonthReport* at_relays = newest_month(statuses_of(asked.picture.sites->reports));
  if (at_relays != nullptr && WallTime(at_relays->began_s * 1s) != month.period.first) at_relays = nullptr;
  Json rows = Json::array({spending_of(month, "", at_relays, asked.picture.sites->as_of)});
  for (const auto& [group, pool] : plan.pools) {
    if (!group.empty()) rows.push_back(spending_of(month, group, at_relays, asked.picture.sites->as_of));
  }
  const auto cars = [&](uint64_t node::MonthReport::*count) {
    return at_relays ? Json(at_relays->*count) : Json();
  };
  return joined(
      sureness_of_month(asked.picture).json(),
      {{"next_reading", text_of(asked.picture.month_due)},
       {"from", ledger::to_string(month.period.first)},
       {"to", ledger::to_string(month.period.last)},
       {"price_per_gb", or_null(month.settings->price_per_gb())},
       {"currency", plan.price_per_gb ? Json(plan.price_per_gb->unit) : Json()},
       {"cars", month.tally.cars.size()},
       {"cars_near_limit", cars(&node::MonthReport::cars_near_limit)},
       {"cars_at_limit", cars(&node::MonthReport::cars_at_limit)},
       {"cars_heading_past_limit", cars(&node::MonthReport::cars_heading_past)},
       {"total", usage_figures(sum_of(month.tally.fleet, month.period), month.settings->price_per_gb())},
       {"days", days_of(month.tally.fleet, month)},
       {"rows", std::move(rows)}});
}

Answer answer_splits(const Asked& asked) {
  const Month& month = asked.month();
  const std::string by = asked.query.choice("by", {"group", "release", "site"});
  const ledger::Period period = asked.query.period(month.period);
  if (period.first < month.period.first || period.last > month.period.last)
    asked.query.reject("from", "only days of this month can be split; /v1/bill has the others");
  if (const Result<> read = asked.query.finish(); !read) return bad_request(read.error());
  const Usage whole = sum_of(month.tally.fleet, period);
  Json rows = Json::array();
  if (by == "site") {
    for (const auto& [site, daily] : month.tally.sites)
      rows.push_back(
          joined({{"site", site == kNoSite ? Json() : Json(raw(site))}},
                 split_row(month, name_of_site(asked.picture, site), nullptr, sum_of(daily, period), whole)));
  } else {
    const std::map<std::string, Daily>& tally = by == "group" ? month.tally.groups : month.tally.releases;
    std::map<std::string, Members> all = by == "group" ? month.groups : month.releases;
    for (const auto& [name, daily] : tally) all.try_emplace(name);
    for (const auto& [name, members] : all)
      rows.push_back(split_row(month, name, &members, sum_of(daily_of(tally, name), period), whole));
  }
  return joined(sureness_of_month(asked.picture).json(),
                {{"from", ledger::to_string(period.first)},
                 {"to", ledger::to_string(period.last)},
                 {"total", split_row(month, {}, &month.fleet, whole, whole)},
                 {"rows", std::move(rows)}});
}

}  // namespace sidelink::console

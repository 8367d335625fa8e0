#include "console/month.h"

#include "fleet/settings_edition.h"
#include "ledger/billing/sliced_bill.h"
#include "ledger/rows/closed_days.h"
#include "wire/month.h"

namespace sidelink::console {
namespace {

using ledger::BillLine;
using ledger::kOneDay;

void count_members(Month& month) {
  for (const auto& [name, cars] : month.settings->plan.groups) month.groups[name] = {};
  for (const auto& [car, standing] : month.standings) {
    const bool is_current = standing.settings_version >= month.settings->slips.settings_rank();
    const auto count = [&](Members& members) {
      ++members.cars;
      members.with_settings += is_current ? 1 : 0;
    };
    count(month.fleet);
    count(month.releases[month.release_of(car)]);
    for (const std::string& group : month.settings->groups_of(car)) count(month.groups[group]);
  }
}

// The first day from `from` on that may yet change. A day without bytes gives no sign of being closed.
Day first_open_day(const std::vector<BillLine>& lines, Day from, Day today) {
  Day open = today;
  for (const BillLine& line : lines) {
    if (line.open > 0) open = std::min(open, line.day);
  }
  for (const BillLine& line : lines) {
    if (line.day < open && line.billed.total() > 0) from = std::max(from, line.day + kOneDay);
  }
  return from;
}

}  // namespace

Result<Settings> Settings::of(const fleet::Edition& edition) {
  return fleet::parse_settings(fleet::text_in(edition).value_or(""), fleet::kSettingsName)
      .map([&](fleet::SettingsPlan parsed) {
        Settings settings{edition.head.id.digest, std::move(parsed)};
        add_slips(edition, settings.slips);
        return settings;
      });
}

std::optional<double> Settings::price_per_gb() const {
  return plan.price_per_gb ? std::optional(plan.price_per_gb->number) : std::nullopt;
}

std::vector<std::string> Settings::groups_of(CarId car) const {
  std::vector<std::string> names;
  for (const auto& [name, cars] : plan.groups) {
    if (is_among(car, cars)) names.push_back(name);
  }
  return names;
}

bool is_among(CarId car, const std::vector<wire::CarRange>& cars) {
  const auto range = std::ranges::lower_bound(cars, raw(car), {}, &wire::CarRange::last);
  return range != cars.end() && range->first <= raw(car);
}

Usage sum_of(const Daily& daily, const ledger::Period& period) {
  Usage sum;
  for (const auto& [day, usage] : daily) {
    if (period.first <= day && day <= period.last) sum += usage;
  }
  return sum;
}

std::string Month::release_of(CarId car) const {
  const auto found = standings.find(car);
  return found == standings.end() || found->second.version == Version{} ? "unknown"
                                                                        : to_string(found->second.version);
}

Result<> MonthSource::read_into(Month& month, std::optional<Closed>& more_closed,
                                const OpenLedger& ledger) const {
  ledger::Filter filter = ledger.filter;
  Result<ledger::Standings> standings =
      read_standings(ledger.layout, ledger.ask, ledger.threads, {.left_out = filter.left_out});
  if (!standings) return fail(standings.error());
  month.standings = std::move(*standings);
  filter.day_first = closed_.until;
  const auto read = [&](const ledger::Grouping& by, const ledger::LineSink& take) {
    return read_bill_in_slices(ledger.layout, filter, by, ledger.ask, take, ledger.threads);
  };

  std::vector<BillLine> by_site;
  Result<> done = read({.car = false, .stream = false}, [&](const std::vector<BillLine>& lines) {
    by_site.insert(by_site.end(), lines.begin(), lines.end());
    return Result<>();
  });
  if (!done) return done;
  const Day today = day_of(month.as_of);
  const Day open_from = first_open_day(by_site, closed_.until, today);
  more_closed.reset();
  if (open_from > closed_.until) more_closed.emplace(closed_).until = open_from;
  month.tally = closed_.tally;
  month.cars_today.clear();
  const auto add = [&](Day day, const auto& to) {
    to(month.tally);
    if (day < open_from) to(more_closed.value().tally);
  };
  for (const BillLine& line : by_site)
    add(line.day, [&](Tally& tally) { tally.sites[line.site][line.day] += usage_of(line); });

  return read({.stream = false, .site = false}, [&](const std::vector<BillLine>& lines) {
    std::optional<CarId> car;
    std::vector<std::string> groups;
    std::string release;
    for (const BillLine& line : lines) {
      if (std::exchange(car, line.car) != line.car) {
        groups = month.settings->groups_of(line.car);
        release = month.release_of(line.car);
      }
      const Usage usage = usage_of(line);
      if (line.day == today) month.cars_today[line.car] += usage;
      add(line.day, [&](Tally& tally) {
        tally.fleet[line.day] += usage;
        tally.cars[line.car] += usage;
        tally.releases[release][line.day] += usage;
        for (const std::string& group : groups) tally.groups[group][line.day] += usage;
      });
    }
    return Result<>();
  });
}

void MonthSource::measure_paces(Month& month) {
  const auto measure = [&](const std::string& name, const Daily& daily) {
    const uint64_t bytes = sum_of(daily, month.period).bytes;
    const auto [since, before] = first_totals_.try_emplace(name, month.as_of, bytes).first->second;
    if (month.as_of > since && bytes > before)
      month.bytes_per_s[name] = static_cast<double>(bytes - before) / to_seconds(month.as_of - since);
  };
  measure("", month.tally.fleet);
  for (const auto& [name, daily] : month.tally.groups) measure(name, daily);
}

Result<Month> MonthSource::read(WallTime now, const std::shared_ptr<const Settings>& settings) {
  const wire::Month number = wire::month_of(now);
  Month month{
      .period = {first_day(number), first_day(after(number)) - kOneDay}, .as_of = now, .settings = settings};
  if (closed_.read_on != day_of(now) || closed_.settings != settings->digest) {
    closed_ = {day_of(now), settings->digest, month.period.first};
    first_totals_.clear();
  }
  std::optional<Closed> more_closed;
  const Result<std::string> warning =
      sources_.read_ledger({.day_first = month.period.first, .day_last = month.period.last},
                           [&](const OpenLedger& ledger) { return read_into(month, more_closed, ledger); });
  if (!warning) return fail(warning.error());
  month.warning = *warning;
  // What was read in doubt may yet be restored.
  if (warning->empty() && more_closed) closed_ = std::move(*more_closed);
  if (warning->empty()) measure_paces(month);
  count_members(month);
  return month;
}

}  // namespace sidelink::console

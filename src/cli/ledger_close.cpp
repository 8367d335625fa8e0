// sidelink ledger close: fixes a period's statement for good.
#include <fmt/ranges.h>

#include "cli/ledger_options.h"
#include "cli/operator_files.h"
#include "cli/relay_reports.h"
#include "cli/sureness.h"
#include "ledger/query/read.h"
#include "ledger/query/silent_sites.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/close.h"

namespace sidelink::cli {
namespace {

using namespace ledger;

constexpr size_t kCarsNamedMax = 50;
constexpr Duration kStatusTimeout = 3s;
constexpr int kStatusTries = 3;

struct Options {
  std::string period;
  std::optional<int> older_than;
  bool early = false;
  std::filesystem::path archive = "archive";
};

struct Relays {
  Layout layout;
  Connect connect;
  Witnesses witnesses;
  std::chrono::seconds clock_lead{};  // of this machine's clock over the median
  Lacking lacking;
  FleetMark fleet;
};

// As by an early close of its month that was interrupted.
Result<bool> has_begun_to_close(const Relays& relays, const Period& period) {
  bool begun = false;
  const AskSite ask = relays.connect();
  const auto read = [&](Shard shard) { return read_closed_days(relays.layout, shard, ask); };
  const auto note = [&](const ClosedDays& days) {
    begun |= days.next_short_of(CloseStage::kPrepared, period.first) > period.last;
  };
  return gather_shards({}, kShardThreads, read, note).map([&] { return begun; });
}

// `archives` is the folder that the close writes to, and checks by itself.
Result<> check_before_close(const Relays& relays, const Filter& days, const std::filesystem::path& archives) {
  const AskSite ask = relays.connect();
  for (const std::filesystem::path& folder : relays.witnesses.archives) {
    if (std::error_code error; std::filesystem::equivalent(archives, folder, error)) continue;
    if (Result<> restored = check_archives_restored(relays.layout, folder, ask, kShardThreads, days.left_out);
        !restored)
      return restored;
  }
  return judge({.stamps = relays.witnesses.stamps}, relays.layout, ask, days, Purpose::kRows)
      .and_then(&Verdict::vouched);
}

// The timer is the only command that runs unasked, so it reports a loss whether or not a day was due.
int report_losses(const Relays& relays, const Options& options) {
  Witnesses witnesses = relays.witnesses;
  std::error_code error;
  if (std::ranges::none_of(witnesses.archives,
                           [&](const auto& folder) { return equivalent(folder, options.archive, error); }))
    witnesses.archives.push_back(options.archive);
  const Result<Verdict> verdict = judge(witnesses, relays.layout, relays.connect(),
                                        {.left_out = relays.lacking.shards()}, Purpose::kRows);
  if (!verdict) return unsure(verdict.error());
  if (verdict->needs_the_operator()) return unsure({"the ledger cannot be sure: " + verdict->warning()});
  if (verdict->stamped) return kExitOk;
  return unsure(
      {"this machine can keep no stamp, so it would not notice a rollback. If its unit hides that folder, "
       "name it in ReadWritePaths"});
}

// Closes a period, and says where its details are.
Result<> close_period(Relays& relays, const Options& options, const std::string& name, const Period& period) {
  const std::filesystem::path archive = options.archive / (name + ".db");
  bool archived = false;
  const auto attempt = [&](const Filter& days) {
    const auto vouch = [&] {
      return judge({.stamps = relays.witnesses.stamps}, relays.layout, relays.connect(), days,
                   Purpose::kGlance)
          .and_then(&Verdict::vouched);
    };
    return check_before_close(relays, days, options.archive)
        .and_then([&] {
          return close_and_archive(relays.layout, period.first, period.last, archive, relays.connect,
                                   node::Clock().wall() - relays.clock_lead, days.left_out, relays.fleet,
                                   vouch);
        })
        .map([&](bool written) { archived = written; });
  };
  const Result<> closed =
      relays.lacking.go_on_without(relays.layout, relays.connect(), {period.first, period.last}, attempt);
  if (!closed)
    return fail("{}. Closing {} is not finished; run the command again", closed.error().message, name);
  if (relays.lacking.shards().any()) {
    fmt::print(stderr,
               "sidelink: {} is closed in the shards that answer. Closing is not finished, and there is no "
               "archive yet; run the command again when all answer\n",
               name);
  } else if (!archived) {
    fmt::print(stderr, "sidelink: {} was closed and archived already\n", name);
  } else {
    fmt::print(stderr, "sidelink: {} is closed, and its details are in {}\n", name, archive.string());
  }
  return {};
}

Result<> name_unreported_cars(BillSpool& by_car) {
  std::vector<uint32_t> cars;
  const auto note = [&](const BillLine& line) {
    if (line.unreported > 0) cars.push_back(raw(line.car));
    return Result<>();
  };
  return by_car.for_each(note).map([&] {
    const size_t count = cars.size();
    cars.resize(std::min(count, kCarsNamedMax));
    if (count == 0) return;
    fmt::print(stderr, "sidelink: cars that have not reported in full, and may bring adjustments: {}{}\n",
               fmt::join(cars, ", "),
               count > cars.size()
                   ? fmt::format(" and {} more; see the column 'unreported'", count - cars.size())
                   : "");
  });
}

// It prints the statement only if it is given a format.
Result<int> close_and_report(Relays& relays, const Options& options, const std::string& name,
                             const Period& period, const std::string& format = {}) {
  if (const Result<> closed = close_period(relays, options, name, period); !closed)
    return unsure(closed.error());
  const Grouping by{.stream = false, .site = false, .day = false};
  bool reported = false;
  const auto report = [&](WholeBill& bill) {
    reported = true;
    return name_unreported_cars(bill.lines)
        .and_then([&] { return format.empty() ? Result<>() : print(bill, {by}, format); })
        .map([] { return kExitOk; });
  };
  // Where no figures are printed, a warning is no reason to stop: the next day must be closed all the same.
  return with_bill(relays.layout, relays.connect(), relays.witnesses, relays.lacking,
                   {period.first, period.last}, by, report)
      .map([&](int code) { return reported && format.empty() ? kExitOk : code; });
}

// The city file may list many sites that have yet to start. It counts only if no shard answers.
std::set<SiteId> find_homes(const QueryClient& client, SilentSites& silent) {
  const Layout layout = client.layout();
  const AskSite ask = silent.asking_last(client.ask());
  std::set<SiteId> homes;
  const auto read = [&](Shard shard) -> Result<std::vector<SiteId>> {
    return read_closed_days(layout, shard, ask) ? layout.epoch(shard).homes : std::vector<SiteId>();
  };
  std::ignore = gather_shards({}, kShardThreads, read, [&](const std::vector<SiteId>& some) {
    homes.insert(some.begin(), some.end());
  });
  if (homes.empty()) homes.insert(layout.sites().begin(), layout.sites().end());
  return homes;
}

struct Times {
  // By this machine and a majority of the ledger's homes, each by its own clock. So no single clock closes a
  // day that is still running, even if a relay shares it with this machine.
  WallTime reached;
  // Of all those clocks, and the later of two. So no single one dates a statement before a loss.
  WallTime median;
};

Result<Times> time_by_all(const QueryClient& client, const wire::City& city, SilentSites& silent) {
  const std::set<SiteId> homes = find_homes(client, silent);
  const size_t majority = homes.size() / 2 + 1;
  std::vector<WallTime> times;
  for (int tries = 0; tries < kStatusTries && times.size() < majority; ++tries) {
    times.clear();
    for (const RelayReport& report : ask_all_relays(client, city)) {
      silent.note(report.site, report.status.has_value());
      if (report.status && homes.contains(report.site))
        times.emplace_back(std::chrono::seconds{report.status->time_s});
    }
  }
  if (times.size() < majority)
    return fail("the ledger cannot be sure of the date: that takes {} of the {} relays, and {} answered",
                majority, homes.size(), times.size());
  std::ranges::sort(times, std::greater{});
  const WallTime own = node::Clock().wall();
  const WallTime reached = std::min(own, times[majority - 1]);
  times.push_back(own);
  std::ranges::sort(times);
  return Times{reached, times[times.size() / 2]};
}

// Only wrong clocks give such dates, and nothing else would show that those bytes are in no bill yet.
void warn_of_future_days(const Relays& relays, Day today) {
  const auto lines = read_bill(relays.layout, {today + 2 * kOneDay, kLastPlausibleDay},
                               {false, false, false, true}, relays.connect(), kBulkThreads);
  if (!lines || lines->empty()) return;
  uint64_t bytes = 0;
  for (const BillLine& line : *lines) bytes += line.billed.total();
  fmt::print(stderr,
             "sidelink: {} bytes are dated ahead, and will be billed on their days; see `sidelink ledger "
             "--from {}`\n",
             bytes, to_string(lines->front().day));
}

Result<int> close(const LedgerOptions& shared, const Options& options) {
  if (options.period.empty() && !options.older_than)
    return fail("name a day like 2027-01-05 or a month like 2027-01, or give --older-than");
  const Result<Period> period = options.older_than ? Period{} : parse_period(options.period);
  if (!period) return fail(period.error());
  const Result<node::MemberFiles> member = load_writer(shared.city, shared.identity);
  if (!member) return fail(member.error());
  const QueryClient client(*member->city, member->identity);
  SilentSites silent;
  const Result<Times> agreed =
      time_by_all(QueryClient(*member->city, member->identity, kStatusTimeout), *member->city, silent);
  if (!agreed) return unsure(agreed.error());
  Relays relays{client.layout(),
                [&] { return silent.asking_last(client.ask()); },
                witnesses_of(shared.city, member->identity.credential),
                node::Clock().wall() - agreed->median,
                Lacking(shared.city),
                member->city->trust.root().key};
  const Day today = day_of(agreed->reached);
  const bool may_close = period->last < today || (options.early && period->first <= today);
  const Result<bool> allowed = may_close ? true : has_begun_to_close(relays, *period);
  if (!allowed) return unsure(allowed.error());
  if (!*allowed && period->first > today)
    return fail("{} has not begun; it is {} in UTC", options.period, to_string(today));
  if (!*allowed)
    return fail(
        "{} is not over in UTC. With --early it is closed now, and the rest of its bytes become adjustments",
        options.period);
  if (std::error_code error; !std::filesystem::create_directories(options.archive, error) && error)
    return fail("{}: {}", options.archive.string(), error.message());

  warn_of_future_days(relays, today);
  if (!options.older_than) return close_and_report(relays, options, options.period, *period, shared.format);
  std::vector<Period> periods;
  const auto note = [&](const DaysDue& due) {
    periods.clear();
    if (!due.unused.empty()) periods.push_back({due.unused.front(), due.unused.back()});
    for (const Day day : due.days) periods.push_back({day, day});
  };
  const Result<> listed =
      relays.lacking.go_on_without(relays.layout, relays.connect(), {}, [&](const Filter& rest) {
        return days_to_close(relays.layout, today - kOneDay * (*options.older_than + 1), relays.connect(),
                             rest.left_out)
            .map(note);
      });
  if (!listed) return unsure(listed.error());
  if (periods.empty()) fmt::print(stderr, "sidelink: no day is due to be closed\n");
  for (const auto& [first, last] : periods) {
    const std::string name = to_string(first) + (first == last ? "" : "-to-" + to_string(last));
    if (Result<int> code = close_and_report(relays, options, name, {first, last}); code != kExitOk)
      return code;
  }
  const int code = report_losses(relays, options);
  if (relays.lacking.shards().none()) return code;
  return periods.empty() ? unsure({relays.lacking.warning()}) : kExitFailed;
}

}  // namespace

LedgerAction add_close(CLI::App& parent, LedgerOptions& shared) {
  const auto options = std::make_shared<Options>();
  CLI::App* app =
      add_action(parent, "close", "Fix a day's or a month's statement for good, and archive its details",
                 "2027-01 --format csv");
  CLI::Option* period =
      app->add_option("period", options->period, "A UTC day (2027-01-05) or month (2027-01)");
  app->add_option("--older-than", options->older_than,
                  "Instead, close each open day that ended over this many days ago")
      ->check(between(0, 3650))
      ->excludes(period);
  app->add_flag("--early", options->early, "Close the period although it is not over")->needs(period);
  app->add_option("--archive", options->archive, "The folder for archives")->capture_default_str();
  add_operator(*app, shared);
  add_format(*app, shared);
  for (const char* other : {"--backup", "--period", "--from", "--to"})
    app->excludes(parent.get_option(other));
  return {app, [options, &shared] { return close(shared, *options); }};
}

}  // namespace sidelink::cli

#include "cli/witnesses.h"

#include <fmt/format.h>

#include "cli/folder_change.h"
#include "ledger/billing/statement.h"
#include "ledger/read.h"
#include "ledger/service/query_client.h"
#include "ledger/sqlite/folder.h"
#include "node/io/clock.h"

namespace sidelink::cli {

using namespace ledger;

namespace {

Result<std::set<Day>> unfinished_days(const Layout& layout, const AskSite& ask) {
  std::set<Day> unfinished;
  const auto read = [&](Shard shard) { return read_closed_days(layout, shard, ask); };
  const auto note = [&](const ClosedDays& days) {
    for (const auto& [day, state] : days.begun()) {
      if (state.stage != CloseStage::kArchived) unfinished.insert(day);
    }
  };
  return gather_shards({}, QueryClient::kThreads, read, note).map([&] { return std::move(unfinished); });
}

}  // namespace

Witnesses witnesses_of(const std::filesystem::path& city_file) {
  constexpr const char* kName = "bills-seen.txt";
  const std::filesystem::path folder = folder_of(city_file);
  if (std::error_code error; !std::filesystem::equivalent(folder, "/etc/sidelink", error))
    return {folder / "archive", folder / kName};
  const std::filesystem::path archives =
      "/var/lib/sidelink/archive";  // all that the package's timer can write
  return {archives, archives / kName};
}

Result<> EarlierBills::read(const Layout& layout, const AskSite& ask, size_t threads, bool added) {
  if (path_.empty()) return {};
  return (added ? Result<>() : seen_.read_totals(layout, filter_, ask, threads)).and_then([&] {
    return seen_.read_streams(earlier_, day_of(node::Clock().wall()), layout, filter_, ask, threads);
  });
}

std::string EarlierBills::shortfall(const Doubts& doubts) const {
  const auto lacking = seen_.shortfall(earlier_, filter_, doubts);
  if (!lacking) return {};
  return fmt::format(
      "the relays lack at least {} bytes that an earlier bill had, from {} on. Disks were lost or put back, "
      "so "
      "restore a later backup. If there is none, or {} is another city's, move that file away",
      lacking->bytes, to_string(lacking->first), path_.string());
}

// Several bills may be made at once. One that cannot be noted is right all the same.
void EarlierBills::note_as_sure(const Doubts& doubts) const {
  if (path_.empty()) return;
  const Result<> saved =
      lock_folder(path_.parent_path()).and_then([&](const Descriptor&) { return seen_.save(path_, doubts); });
  if (!saved)
    fmt::print(stderr, "sidelink: later bills cannot be checked against this one: {}\n",
               saved.error().message);
}

Result<std::string> find_shortfall(const Layout& layout, const AskSite& ask, const Witnesses& witnesses,
                                   const Filter& filter) {
  const std::vector<Day> noted = BillsSeen::load(witnesses.bills_seen).days_in(filter);
  if (noted.empty()) return {};
  const Result<std::set<Day>> unfinished = unfinished_days(layout, ask);
  if (!unfinished) return fail(unfinished.error());
  std::vector<Period> periods;
  for (const Day day : noted) {
    if (unfinished->contains(day)) continue;
    if (periods.empty() || unfinished->upper_bound(periods.back().last) != unfinished->upper_bound(day))
      periods.push_back({day, day});
    periods.back().last = day;
  }
  // The relays' own doubt about some days is no reason to pass over the others.
  while (!periods.empty()) {
    const auto [first, last] = periods.back();
    periods.pop_back();
    const Filter days{first, last};
    EarlierBills earlier(witnesses.bills_seen, days);
    const auto read = [&] { return earlier.read(layout, ask, QueryClient::kThreads, false); };
    const Result<Doubts> doubts = read_with_doubts(layout, days, ask, QueryClient::kThreads, read);
    if (!doubts) return fail(doubts.error());
    std::string lacking = earlier.shortfall(*doubts);
    if (lacking.empty()) continue;
    if (doubts->warning().empty() && !doubts->half_closed) return lacking;
    if (const Day middle = first + (last - first) / 2; first < last)
      periods.insert(periods.end(), {{first, middle}, {middle + kOneDay, last}});
  }
  return {};
}

}  // namespace sidelink::cli

#include "cli/witnesses.h"

#include <fmt/format.h>

#include "fleet/folder_change.h"
#include "ledger/billing/statement.h"
#include "ledger/service/query_client.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/folder.h"
#include "node/io/clock.h"

namespace sidelink::cli {

using namespace ledger;

namespace {

constexpr int kTriesMax = 4;

Day today() { return day_of(node::Clock().wall()); }

std::string describe(const std::map<Day, uint64_t>& lacking, const std::filesystem::path& bills_seen) {
  uint64_t total = 0;
  for (const auto& [day, bytes] : lacking) total += bytes;
  return fmt::format(
      "the relays lack at least {} bytes that an earlier bill had, from {} on. Disks were lost or put back, "
      "so restore a later backup. If there is none, or {} is another city's, move that file away",
      total, to_string(lacking.begin()->first), bills_seen.string());
}

std::string describe_unread(const Error& error) {
  return fmt::format("the earlier bills cannot be compared: {}. Mend that, or move the file away",
                     error.message);
}

Result<> check_with_earlier_bills(const Layout& layout, const AskSite& ask,
                                  const std::filesystem::path& bills_seen, const Filter& filter) {
  const Result<BillsSeen> earlier = BillsSeen::load(bills_seen);
  if (!earlier) return fail("the ledger cannot be sure: {}", describe_unread(earlier.error()));
  const auto find = [&](Shard shard) {
    Result<std::map<Day, uint64_t>> found;
    // Another run may close these days while they are read.
    for (int tries = 0; tries < kTriesMax && (tries == 0 || !found); ++tries)
      found = earlier->find_shortfall(today(), layout, filter, shard, ask);
    return found;
  };
  std::map<Day, uint64_t> lacking;
  const auto keep = [&](const std::map<Day, uint64_t>& found) {
    for (const auto& [day, bytes] : found) lacking[day] += bytes;
  };
  return gather_shards(filter, kShardThreads, find, keep).and_then([&] {
    return lacking.empty() ? Result<>()
                           : fail("the ledger cannot be sure: {}", describe(lacking, bills_seen));
  });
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
  if (path_.empty() || !earlier_) return {};
  return (added ? Result<>() : seen_.read_totals(layout, filter_, ask, threads)).and_then([&] {
    return seen_.read_details(*earlier_, today(), layout, filter_, ask, threads);
  });
}

std::string EarlierBills::warning() const {
  if (!earlier_) return describe_unread(earlier_.error());
  const std::map<Day, uint64_t> lacking = seen_.shortfall(*earlier_, filter_);
  return lacking.empty() ? "" : describe(lacking, path_);
}

// Several bills may be made at once. One that cannot be noted is right all the same.
void EarlierBills::note_as_sure() const {
  if (path_.empty()) return;
  const Result<> saved =
      fleet::lock_folder(path_.parent_path()).and_then([&](const Descriptor&) { return seen_.save(path_); });
  if (!saved)
    fmt::print(stderr, "sidelink: later bills cannot be checked against this one: {}\n",
               saved.error().message);
}

Result<> check_before_backup(const Layout& layout, const AskSite& ask, const Witnesses& witnesses,
                             const Filter& days) {
  return check_with_earlier_bills(layout, ask, witnesses.bills_seen, days).and_then([&] {
    return check_against_archives(layout, days, witnesses.archives, ask, kShardThreads);
  });
}

Result<> check_before_close(const Layout& layout, const AskSite& ask, const Witnesses& witnesses,
                            const Filter& days, const std::filesystem::path& archives) {
  std::error_code error;
  return (std::filesystem::equivalent(archives, witnesses.archives, error)
              ? Result<>()
              : check_archives_restored(layout, witnesses.archives, ask, kShardThreads))
      .and_then([&] { return check_with_earlier_bills(layout, ask, witnesses.bills_seen, days); });
}

}  // namespace sidelink::cli

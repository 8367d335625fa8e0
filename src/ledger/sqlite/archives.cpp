#include "ledger/sqlite/archives.h"

#include "ledger/query/read.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/backup_file.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

// Says whether it is harmless that the ledger lacks a statement which that file has.
using Excuse = std::function<Result<bool>(Shard, StreamId statement, const fs::path& file)>;

// The files are read first, so a close that runs meanwhile is in the ledger by the time that it is asked.
Result<> check(const Layout& layout, const Filter& filter, const fs::path& folder, const AskSite& ask,
               size_t threads, const Excuse& excuse) {
  const std::vector<fs::path> files = files_in(folder);
  std::vector<std::map<StreamId, const fs::path*>> archived(kShards);
  for (const fs::path& file : files) {
    if (file.extension() != ".db") continue;
    const Result<std::vector<ClosedDays>> days = closed_days_in(file, filter.car);
    for (size_t shard = 0; days && shard < kShards; ++shard) {
      for (const StreamId id : (*days)[shard].statements({}, filter.day_last))
        archived[shard].emplace(id, &file);
    }
  }
  return for_each_shard(filter, threads, [&](Shard shard) -> Result<> {
    auto& lacking = archived[shard];
    if (lacking.empty()) return {};
    const Result<ClosedDays> days = read_closed_days(layout, shard, ask);
    if (!days) return fail(days.error());
    for (const Proposal& each : days->decided()) lacking.erase(each.id());
    for (const auto& [id, file] : lacking) {
      const Result<bool> harmless = excuse(shard, id, *file);
      if (!harmless) return fail(harmless.error());
      if (*harmless) continue;
      return fail(
          "the ledger cannot be sure: {} has a statement of {} that the relays lack. Restore that file on "
          "each relay, "
          "or move it away if it is another city's",
          file->string(), to_string(day_of(id)));
    }
    return {};
  });
}

}  // namespace

Result<> check_archives_restored(const Layout& layout, const fs::path& folder, const AskSite& ask,
                                 size_t threads, const ShardSet& left_out) {
  return check(layout, {.left_out = left_out}, folder, ask, threads,
               [](Shard, StreamId, const fs::path&) { return false; });
}

Result<> check_against_archives(const Layout& layout, const Filter& filter, const fs::path& folder,
                                const AskSite& ask, size_t threads) {
  const auto has_the_same_bytes = [&](Shard shard, StreamId statement, const fs::path& file) -> Result<bool> {
    Question question{
        layout.fingerprint(), shard, {day_of(statement), day_of(statement), filter.car}, {.stream = false}};
    const Result<std::vector<BillLine>> billed = read_shard_bill(layout, question, ask);
    if (!billed) return fail(billed.error());
    question.filter.section = Section::kStatements;
    question.filter.closed = {statement};
    const auto stated =
        on_file(file, [&] { return read_shard(lone_layout(), question, ask_store(Backup(file))); });
    const auto bytes = [](const BillLine& line) { return std::tuple(line.car, line.site, line.billed); };
    return stated && std::ranges::equal(*stated, *billed, {}, bytes, bytes);
  };
  return check(layout, filter, folder, ask, threads, has_the_same_bytes);
}

}  // namespace sidelink::ledger

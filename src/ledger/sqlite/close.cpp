#include "ledger/sqlite/close.h"

#include <atomic>
#include <mutex>
#include <set>

#include "ledger/closing/closer.h"
#include "ledger/query/bill.h"
#include "ledger/query/fibers.h"
#include "ledger/query/read.h"
#include "ledger/query/sections.h"
#include "ledger/sqlite/archives.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr int kTriesMax = 8;
constexpr Duration kPatienceMin = 1s;
constexpr int kAttemptsOfPatience = 4;  // an attempt that is overtaken may have had only its first steps
constexpr Duration kPollGapMin = 50ms;
constexpr std::chrono::days kEmptyDaysMax{31};

// Returns once no ballot for the days is undecided, or the patience is spent.
Result<> await_rival(const Layout& layout, Shard shard, std::span<const Day> days, const AskSite& ask,
                     Duration patience) {
  const auto end = std::chrono::steady_clock::now() + patience;
  for (auto now = std::chrono::steady_clock::now(); now < end; now = std::chrono::steady_clock::now()) {
    const Result<ClosedDays> known = read_closed_days(layout, shard, ask);
    if (!known) return fail(known.error());
    if (!known->first_fenced(days.front(), days.back())) break;
    pause_for(kPollGapMin + std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - now));
  }
  return {};
}

// A closer would spoil a rival's attempt by making its own, or by trying again when it is overtaken. So it
// lets that one finish, and takes its own attempt as the measure of how long that may need.
Result<> close_shard(const Layout& layout, Shard shard, std::span<const Day> days, const AskSite& ask,
                     WallTime now) {
  SystemEntropy entropy;
  for (int tries = 0; tries < kTriesMax; ++tries) {
    const auto began = std::chrono::steady_clock::now();
    const auto patience = [&] {
      return kPatienceMin + kAttemptsOfPatience * std::chrono::duration_cast<Duration>(
                                                      std::chrono::steady_clock::now() - began);
    };
    const auto await_an_earlier_one = [&] {
      return tries > 0 ? Result<>()
                       : await_rival(layout, shard, days, ask, std::min(patience(), kFenceLasts));
    };
    const Result<bool> closed = close_days(layout, shard, days, entropy, ask, now, await_an_earlier_one);
    if (!closed) return fail(closed.error());
    if (*closed) return {};
    if (Result<> waited = await_rival(layout, shard, days, ask, patience() * (1 << tries)); !waited)
      return waited;
  }
  return fail("other runs keep closing the same days; let one of them finish");
}

// A file of that name may be there already, from this close or from something else.
Result<> check_archive(const fs::path& archive, std::span<const ClosedDays> known, Day first, Day last) {
  return open_backup(archive).and_then([&](const AskSite& ask) {
    return for_each_shard({}, 1, [&](Shard shard) {
      return read_closed_days(lone_layout(), shard, ask).and_then([&](const ClosedDays& held) -> Result<> {
        if (held.statements(first, last) == known[shard].statements(first, last)) return {};
        return fail("{}: it exists already, and is not the archive of these days; move it away",
                    archive.string());
      });
    });
  });
}

// A day that was closed twice may have the archive of its rival statement. That is kept, under a name that
// its statements give, so that of two runs only one moves it.
void set_rivals_archive_aside(const fs::path& archive, std::span<const ClosedDays> known, Day first,
                              Day last) {
  const Result<std::vector<ClosedDays>> held = closed_days_in(archive, {});
  uint64_t name = 0;
  for (size_t shard = 0; held && shard < kShards; ++shard) {
    const std::vector<Proposal> rivals = known[shard].rivals(first, last);
    for (const StreamId id : (*held)[shard].statements(first, last))
      name += std::ranges::count(rivals, id, &Proposal::id) > 0 ? mix(raw(id)) : 0;
  }
  if (name == 0 || check_archive(archive, known, first, last)) return;
  const fs::path aside = fs::path(archive).replace_extension(fmt::format(".earlier-{:08x}.db", name >> 32));
  rename_unless_taken(archive, aside);
}

}  // namespace

Result<bool> close_and_archive(const Layout& layout, Day first, Day last, const fs::path& archive,
                               const Connect& connect, WallTime now, const ShardSet& left_out,
                               const FleetMark& fleet, const std::function<Result<>()>& vouch) {
  const fs::path folder = folder_of(archive);
  if (const Result<> whole = check_archives_restored(layout, folder, connect(), kBulkThreads, left_out);
      !whole)
    return fail(whole.error());
  std::vector<Day> days;
  for (Day day = first; day <= last; day += kOneDay) days.push_back(day);
  const auto in_every_shard = [&](const std::function<Result<>(Shard, const AskSite&)>& work) {
    const AskSite ask = connect();
    return for_each_shard("closing", {.left_out = left_out}, kBulkThreads,
                          [&](Shard shard) { return work(shard, ask); });
  };
  std::vector<ClosedDays> known(kShards);
  std::atomic<bool> archived = true;
  const Result<> closed = in_every_shard([&](Shard shard, const AskSite& ask) {
    return close_shard(layout, shard, days, ask, now)
        .and_then([&] { return read_closed_days(layout, shard, ask); })
        .map([&](ClosedDays now_closed) {
          if (now_closed.next_short_of(CloseStage::kArchived, first) <= last) archived = false;
          known[shard] = std::move(now_closed);
        });
  });
  if (!closed) return fail(closed.error());
  if (archived || left_out.any()) return false;

  set_rivals_archive_aside(archive, known, first, last);
  const Filter period{.day_first = first, .day_last = last, .section = Section::kBallots};
  const auto read = [&](const RowSink& take) {
    const Result<> all = read_sections(layout, period, connect(), take, kBulkThreads);
    return all && vouch ? vouch() : all;
  };
  const Result<size_t> written = write_backup(archive, read, period, {fleet});
  if (std::error_code error; !written && !fs::exists(archive, error)) return fail(written.error());
  // An earlier run may have left the file without syncing its name, and its folder may be new.
  return check_archive(archive, known, first, last)
      .and_then([&] { return sync_folder(folder); })
      .and_then([&] { return sync_folder(folder / ".."); })
      .and_then([&] {
        return in_every_shard(
            [&](Shard shard, const AskSite& ask) { return mark_archived(layout, shard, days, ask); });
      })
      .map([] { return true; });
}

Result<DaysDue> days_to_close(const Layout& layout, Day last, const AskSite& ask, const ShardSet& left_out) {
  std::mutex mutex;
  std::set<Day> used;
  std::map<Day, size_t> shards_archived;
  const Result<> read = for_each_shard({.left_out = left_out}, kBulkThreads, [&](Shard shard) {
    return read_closed_days(layout, shard, ask).and_then([&](const ClosedDays& known) {
      const Filter period{kFirstPlausibleDay, last};
      return list_car_days(layout, {layout.fingerprint(), shard, period}, ask)
          .map([&](const std::vector<RowKey>& keys) {
            const std::scoped_lock lock(mutex);
            for (const RowKey& key : keys) used.insert(known.next_short_of(CloseStage::kDecided, key.day()));
            for (const auto& [day, state] : known.begun()) {
              used.insert(day);
              shards_archived[day] += state.stage == CloseStage::kArchived ? 1 : 0;
            }
          });
    });
  });
  if (!read) return fail(read.error());
  DaysDue due;
  if (used.empty()) return due;
  const Day first = std::max(*used.begin(), kFirstPlausibleDay);
  for (Day day = first_of_month(first); day < first && day <= last; day += kOneDay) due.unused.push_back(day);
  for (Day day = std::max(first, last - kEmptyDaysMax); day <= last; day += kOneDay) used.insert(day);
  std::ranges::copy_if(used, std::back_inserter(due.days), [&](Day day) {
    return day <= last && shards_archived[day] + left_out.count() < kShards;
  });
  return due;
}

}  // namespace sidelink::ledger

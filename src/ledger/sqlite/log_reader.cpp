#include "ledger/sqlite/log_reader.h"

#include "ledger/sqlite/schema.h"

namespace sidelink::ledger {
namespace {

template <typename Visit>
void each_day(const ShardsByDay& contents, const KeyRange& range, const Visit& visit) {
  for (const auto& [day, shards] : contents) {
    for (size_t shard = range.first.shard(); shard <= range.last.shard(); ++shard) {
      if (!shards[shard]) continue;
      const KeyRange keys = branch(car_day_key(shard, Section::kEntries, day), Level::kDay);
      if (!(keys.last < range.first) && !(range.last < keys.first)) visit(keys.first);
    }
  }
}

// Only entries are logged.
bool may_be_logged(const KeyRange& range) {
  return range.first.shard() != range.last.shard() || range.first.section() == Section::kEntries;
}

}  // namespace

void LogReader::read(const Statement& result) {
  Batch batch;
  ByteReader in = checked_blob(result);
  batch.rows = get_rows(in, wanted_, &batch.contents);
  batches_[result.number(0)] = std::move(batch);
  ++batches_read_;
}

void LogReader::catch_up(const KeyRange& range) {
  if (!wanted_.holds(range.first) || !wanted_.holds(range.last)) {
    wanted_ = {shard_range(range.first.shard()).first, shard_range(range.last.shard()).last};
    for (auto& [id, batch] : batches_) batch.rows.reset();
  }
  const int64_t oldest = database_.value_of("SELECT coalesce(min(id), -1) FROM log");
  batches_.erase(batches_.begin(), oldest < 0 ? batches_.end() : batches_.lower_bound(oldest));
  Statement(database_, "SELECT * FROM log WHERE id > ? ORDER BY id")
      .each(
          [&](const Statement& result) {
            read(result);
            return true;
          },
          batches_.empty() ? uint64_t{0} : batches_.rbegin()->first);
}

std::vector<Row> LogReader::rows(const KeyRange& range) {
  if (!may_be_logged(range)) return {};
  catch_up(range);
  Statement select(database_, "SELECT * FROM log WHERE id = ?");
  std::vector<Row> logged;
  for (auto& [id, batch] : batches_) {
    bool meets = false;
    each_day(batch.contents, range, [&](const RowKey&) { meets = true; });
    if (!meets) continue;
    if (!batch.rows) {
      select.each(
          [&](const Statement& result) {
            read(result);
            return false;
          },
          id);
    }
    if (!batch.rows) continue;  // the file has changed, which its count of commits shows
    std::ranges::copy_if(*batch.rows, std::back_inserter(logged),
                         [&](const Row& row) { return range.holds(row.key); });
  }
  normalize(logged);
  return logged;
}

std::set<RowKey> LogReader::days(const KeyRange& range) {
  if (!may_be_logged(range)) return {};
  catch_up(range);
  std::set<RowKey> keys;
  for (const auto& [id, batch] : batches_)
    each_day(batch.contents, range, [&](const RowKey& day) { keys.insert(day); });
  return keys;
}

}  // namespace sidelink::ledger

#include "ledger/memory/memory_store.h"

#include "ledger/query/day_lines.h"

namespace sidelink::ledger {
namespace {

template <typename Visitor>
void visit_range(const MemoryDisk& disk, const KeyRange& range, Visitor visit) {
  for (auto it = disk.totals.lower_bound(range.first); it != disk.totals.end() && !(range.last < it->first);
       ++it) {
    if (!visit(it->second)) return;
  }
}

std::vector<Row> recall(const MemoryDisk& disk, const KeyRange& range, size_t limit) {
  std::vector<Row> rows;
  for (auto it = disk.outbox.lower_bound(range.first);
       it != disk.outbox.end() && range.holds(it->first) && rows.size() < limit; ++it)
    rows.push_back(it->second);
  return rows;
}

}  // namespace

void MemoryStore::set_sync_extra(Duration extra, Instant now) {
  sync_extra_ = extra;
  if (sync_start_ <= now) return;
  sync_end_ = sync_start_ + sync_time_ + extra;
  for (Queued& queued : queue_) {
    if (queued.done > sync_start_) queued.done = sync_end_;
  }
}

void MemoryStore::submit(StoreJob job, Instant now) {
  if (job.kind != StoreJob::Kind::kList && job.kind != StoreJob::Kind::kRecall && now > sync_start_) {
    sync_start_ = std::max(now, sync_end_);
    sync_end_ = sync_start_ + sync_time_ + sync_extra_;
  }
  queue_.push_back({std::move(job), std::max(now, sync_end_)});
}

std::optional<StoreOutcome> MemoryStore::poll(Instant now) {
  if (next_wakeup() > now) return std::nullopt;
  live_->set_time(now);
  StoreOutcome outcome = perform(queue_.front().job);
  queue_.pop_front();
  return outcome;
}

Result<> MemoryStore::save(std::vector<Row> rows) {
  if (!perform({.rows = std::move(rows)}).ok) return fail("its disk is full");
  return {};
}

std::vector<Row> MemoryStore::take_outbox() {
  std::vector<Row> rows;
  for (size_t shard = 0; shard < kShards; ++shard)
    std::ranges::move(recall(disk_, shard_range(shard), kOutboxShardRows), std::back_inserter(rows));
  return rows;
}

void MemoryStore::flush() {
  for (const Queued& queued : queue_) perform(queued.job);
}

size_t MemoryStore::outbox_rows_unwritten() const {
  size_t rows = 0;
  for (const Queued& queued : queue_) rows += queued.job.outbox.size();
  return rows;
}

void MemoryStore::reopen() {
  ++generation_;
  live_ = std::make_unique<LiveRows>();
  sweeper_ = Sweeper([this](const Listing& listing) { return page_of(listing); });
}

Page MemoryStore::page_of(const Listing& listing) const {
  PageBuilder builder(listing);
  visit_range(disk_, listing.range, [&](const Row& row) { return builder.add(row); });
  return builder.take();
}

Page MemoryStore::list(const Listing& listing) const {
  Page page = page_of(listing);
  live_->add_to(page, listing, [&](std::span<const RowKey> keys) {
    std::vector<Row> rows;
    for (const RowKey& key : keys) {
      if (const auto found = disk_.totals.find(key); found != disk_.totals.end())
        rows.push_back(found->second);
    }
    return rows;
  });
  sweeper_.describe(listing.range.first.shard(), page);
  return page;
}

StoreOutcome MemoryStore::perform(const StoreJob& job) {
  if (!full_ && sweeper_.has_work()) {
    for (const Row& row : sweeper_.step()) disk_.totals.erase(row.key);
  }
  if (job.kind == StoreJob::Kind::kList) return {true, list(job.listing)};
  if (job.kind == StoreJob::Kind::kRecall)
    return {true, {.rows = recall(disk_, job.listing.range, job.listing.limit)}};
  if (full_) return {false};
  ++disk_.commits;
  if (job.kind == StoreJob::Kind::kRemember && job.generation.value_or(generation_) == generation_)
    disk_.membership = job.membership;
  if (job.kind == StoreJob::Kind::kSave) live_->add(job.rows, true);
  for (const Row& row : job.rows) {
    Row& stored = disk_.totals.try_emplace(row.key, Row{row.key}).first->second;
    merge(stored, row);
    if (stored != row || job.kind != StoreJob::Kind::kSave) live_->note_changed_in_tables({&stored, 1});
    sweeper_.note_written(row.key);
  }
  for (Row row : job.outbox) {
    const auto kept = disk_.outbox.find(row.key);
    const bool larger_there = kept != disk_.outbox.end() && merge(row, kept->second);
    if (job.kind == StoreJob::Kind::kKeep) disk_.outbox[row.key] = row;
    if (job.kind == StoreJob::Kind::kForget && !larger_there) disk_.outbox.erase(row.key);
  }
  return {true};
}

Result<> MemoryStore::scan(std::span<const KeyRange> ranges, const RowVisitor& visit) const {
  // The ranges ascend, so one that begins before the next row needs no search.
  auto it = ranges.empty() ? disk_.totals.end() : disk_.totals.lower_bound(ranges.front().first);
  for (const KeyRange& range : ranges) {
    if (it != disk_.totals.end() && it->first < range.first) it = disk_.totals.lower_bound(range.first);
    for (; it != disk_.totals.end() && !(range.last < it->first); ++it) visit(it->second);
  }
  return {};
}

Result<std::vector<RowKey>> MemoryStore::days(const KeyRange& range) const {
  std::vector<RowKey> keys;
  for (auto it = disk_.totals.lower_bound(range.first); it != disk_.totals.end() && !(range.last < it->first);
       it = disk_.totals.upper_bound(branch(it->first, Level::kDay).last)) {
    keys.push_back(it->first);
  }
  return keys;
}

ClosedDays MemoryStore::closed_days(Shard shard) const {
  return ClosedDays(page_of({ballots_of(shard), Level::kEntry, SIZE_MAX}).rows);
}

Result<DayFile> MemoryStore::pack(Shard shard, const Proposal& statement) const {
  std::vector<Row> rows;
  for (const KeyRange& range : packed_ranges(shard, statement.day)) {
    visit_range(disk_, range, [&](const Row& row) {
      if (to_entry_key(row.key).stream == statement.id()) rows.push_back(row);
      return true;
    });
  }
  if (rows.empty() || !is_whole(statement, rows)) return RowSource::day_file(shard, statement.id());
  return DayFile::of(pack_day(shard, statement.id(), rows));
}

Result<std::vector<DayLabel>> MemoryStore::day_files(Shard shard, Day first, Day last) const {
  std::vector<DayLabel> labels;
  for (const Proposal& each : closed_days(shard).decided(first, last)) {
    if (const Result<DayFile> file = pack(shard, each)) labels.push_back(file->label());
  }
  std::ranges::sort(labels, {}, &DayLabel::statement);
  return labels;
}

Result<DayFile> MemoryStore::day_file(Shard shard, StreamId statement) const {
  for (const Proposal& each : closed_days(shard).decided(day_of(statement), day_of(statement))) {
    if (each.id() == statement) return pack(shard, each);
  }
  return RowSource::day_file(shard, statement);
}

}  // namespace sidelink::ledger

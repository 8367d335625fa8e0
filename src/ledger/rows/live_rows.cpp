#include "ledger/rows/live_rows.h"

#include <algorithm>

namespace sidelink::ledger {

Row LiveRows::row_of(const RowKey& key, const Totals& totals) {
  if (!totals.extra) return {key, totals.up, totals.down};
  return {key, totals.up, totals.down, totals.extra->video, totals.extra->payload};
}

bool LiveRows::raise(Totals& totals, const Row& row) {
  Row merged = row_of(row.key, totals);
  if (!merge(merged, row)) return false;
  totals.up = merged.up;
  totals.down = merged.down;
  if (!totals.extra && has_extra(merged)) totals.extra = std::make_unique<Extra>();
  if (totals.extra) *totals.extra = {merged.video, std::move(merged.payload)};
  return true;
}

void LiveRows::set_time(Instant now) {
  constexpr Duration kTidyInterval = 20ms;
  now_ = now;
  if (now < tidied_at_ + kTidyInterval) return;
  tidied_at_ = now;
  OfShard& shard = shards_[tidy_next_++];
  const std::scoped_lock lock(shard.mutex);
  absl::erase_if(shard.rows,
                 [&](const auto& row) { return row.second.folded && row.second.changed + kLiveFor < now; });
  if (shard.rows.size() < shard.rows.capacity() / 8) shard.rows.rehash(0);
}

std::optional<Duration> LiveRows::age_of(Cut cut) const {
  const Duration age = now_.load() - cut_began_.load();
  return cut != Cut{} && cut == cut_ && age < kCutLife ? std::optional(age) : std::nullopt;
}

void LiveRows::keep_what_was_before(OfShard& shard, Totals& totals, const Row& row, Cut after) {
  if (after != Cut{} && after != shard.cut) {
    shard.before_cut.clear();
    shard.cut = shard.cut_serial < UINT16_MAX ? after : Cut{};
    if (shard.cut != Cut{}) ++shard.cut_serial;
  }
  if (shard.cut == Cut{}) return;
  if (totals.cut == shard.cut_serial) {
    if (after != shard.cut) merge(shard.before_cut.try_emplace(row.key, row).first->second, row);
  } else if (after == shard.cut) {
    totals.cut = shard.cut_serial;
    if (!totals.folded) shard.before_cut.emplace(row.key, row_of(row.key, totals));
  }
}

// A row that adds nothing is folded again all the same, since the tables may have dropped it.
void LiveRows::add(std::span<const Row> rows, bool folded, Cut after) {
  if (after != Cut{} && after != cut_) {
    cut_began_ = now_.load();
    cut_ = after;
  }
  for (const Row& row : rows) {
    if (row.key.section() != Section::kEntries) continue;
    OfShard& shard = shards_[row.key.shard()];
    const std::scoped_lock lock(shard.mutex);
    Totals& totals = shard.rows[row.key];
    keep_what_was_before(shard, totals, row, after);
    if (raise(totals, row) || totals.changed == kLongAgo) totals.changed = now_;
    if (!folded && std::exchange(totals.folded, false)) ++shard.unfolded;
  }
}

// This thread alone changes the rows, so it reads them without the lock.
LiveRows::Growth LiveRows::growth(const KeyRange& range, const Find& find, bool with_rows) {
  OfShard& shard = shards_[range.first.shard()];
  if (shard.unfolded == 0) return {};
  std::vector<RowKey> unknown;
  for (const auto& [key, totals] : shard.rows) {
    if (!totals.folded && !totals.is_known && range.holds(key)) unknown.push_back(key);
  }
  std::ranges::sort(unknown, std::less{});
  const std::vector<Row> found = find(unknown);
  auto stored = found.begin();
  for (const std::scoped_lock lock(shard.mutex); const RowKey& key : unknown) {
    while (stored != found.end() && stored->key < key) ++stored;
    const bool is_there = stored != found.end() && stored->key == key;
    Totals& totals = shard.rows.at(key);
    if (is_there) raise(totals, *stored);
    totals.stored = is_there ? digest(*stored) : 0;
    totals.is_known = true;
  }

  Growth growth;
  absl::flat_hash_map<RowKey, uint64_t, RowKeyHash> cars;
  for (const auto& [key, totals] : shard.rows) {
    if (totals.folded || !range.holds(key)) continue;
    Row row = row_of(key, totals);
    const uint64_t change = totals.stored ^ digest(row);
    if (change == 0) continue;
    cars[branch(key, Level::kCar).first] ^= change;
    if (with_rows) growth.rows.push_back(std::move(row));
  }
  for (const auto& [car, change] : cars) growth.cars.push_back({car, change});
  std::ranges::sort(growth.cars, std::less{}, &Summary::key);
  normalize(growth.rows);
  return growth;
}

void LiveRows::note_folded(Shard shard) {
  const std::scoped_lock lock(shards_[shard].mutex);
  for (auto& [key, totals] : shards_[shard].rows) {
    if (!std::exchange(totals.folded, true)) totals.stored = digest(row_of(key, totals));
    totals.cut = 0;
  }
  shards_[shard].unfolded = 0;
  shards_[shard].cut = {};
  shards_[shard].cut_serial = 0;
  shards_[shard].before_cut = {};
}

void LiveRows::note_changed_in_tables(std::span<const Row> rows) {
  for (const Row& row : rows) {
    OfShard& shard = shards_[row.key.shard()];
    const auto found = shard.rows.find(row.key);
    if (found == shard.rows.end()) continue;
    const std::scoped_lock lock(shard.mutex);
    raise(found->second, row);
    found->second.is_known = false;
  }
}

void LiveRows::doubt_tables() {
  for (OfShard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    for (auto& [key, totals] : shard.rows) totals.is_known = false;
  }
}

std::pair<uint32_t, bool> LiveRows::name(const RowKey& key) {
  OfShard& shard = shards_[key.shard()];
  const std::scoped_lock lock(shard.mutex);
  uint32_t& name = shard.rows[key].name;
  if (name != 0) return {name, false};
  return {name = ++shard.names, true};
}

void LiveRows::forget_names(Shard shard) {
  const std::scoped_lock lock(shards_[shard].mutex);
  for (auto& [key, totals] : shards_[shard].rows) totals.name = 0;
  shards_[shard].names = 0;
}

size_t LiveRows::count_unfolded(Shard shard) const {
  const std::scoped_lock lock(shards_[shard].mutex);
  return shards_[shard].unfolded;
}

void LiveRows::each(const KeyRange& range, const auto& visit) const {
  for (size_t number = range.first.shard(); number <= range.last.shard(); ++number) {
    if (branch(shard_range(number).first, Level::kSection).last < range.first) continue;
    const OfShard& shard = shards_[number];
    const std::scoped_lock lock(shard.mutex);
    for (const auto& [key, totals] : shard.rows) {
      if (range.holds(key)) visit(key, totals);
    }
  }
}

std::set<RowKey> LiveRows::unfolded_days(const KeyRange& range) const {
  std::set<RowKey> days;
  each({branch(range.first, Level::kDay).first, branch(range.last, Level::kDay).last},
       [&](const RowKey& key, const Totals& totals) {
         if (!totals.folded) days.insert(branch(key, Level::kDay).first);
       });
  return days;
}

std::vector<Row> LiveRows::unfolded(const KeyRange& range, Cut before) const {
  std::vector<Row> rows;
  each(range, [&](const RowKey& key, const Totals& totals) {
    if (totals.folded) return;
    const OfShard& shard = shards_[key.shard()];
    if (before == Cut{} || before != shard.cut || totals.cut != shard.cut_serial) {
      rows.push_back(row_of(key, totals));
    } else if (const auto earlier = shard.before_cut.find(key); earlier != shard.before_cut.end()) {
      rows.push_back(earlier->second);
    }
  });
  normalize(rows);
  return rows;
}

std::vector<Row> LiveRows::changed_within(Duration span, const KeyRange& range) const {
  std::vector<Row> rows;
  each(range, [&rows, since = now_.load() - span](const RowKey& key, const Totals& totals) {
    if (totals.changed >= since) rows.push_back(row_of(key, totals));
  });
  normalize(rows);
  return rows;
}

void LiveRows::add_to(Page& page, const Listing& listing, const Find& find) const {
  if (listing.level != Level::kCar || page.summaries.empty()) return;
  const KeyRange cars{page.summaries.front().key, branch(page.summaries.back().key, Level::kCar).last};
  page.rows = changed_within(listing.live_for, cars);
  std::vector<RowKey> others;
  std::ranges::copy_if(listing.also, std::back_inserter(others), [&](const RowKey& key) {
    return cars.holds(key) && !std::ranges::binary_search(page.rows, key, std::less{}, &Row::key);
  });
  for (Row& row : find(others)) {
    if (std::ranges::binary_search(others, row.key, std::less{})) page.rows.push_back(std::move(row));
  }
  normalize(page.rows);
}

}  // namespace sidelink::ledger

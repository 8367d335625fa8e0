#include "ledger/rows/live_rows.h"

#include <algorithm>

#include "base/prefetch.h"

namespace sidelink::ledger {
namespace {

uint64_t car_day_of(const RowKey& key) { return key.word_at(0); }

auto place_of(auto& entries, const RowKey& key) {
  return std::ranges::partition_point(entries, [&](const auto& entry) { return entry.key < key; });
}

// Those that may have a key of the range, ascending.
auto cars_in(auto& cars, const KeyRange& range) {
  const uint64_t first = car_day_of(range.first);
  const uint64_t last = car_day_of(range.last);
  std::vector<std::pair<uint64_t, decltype(&cars.begin()->second)>> found;
  if (first == last) {
    if (const auto car = cars.find(first); car != cars.end()) found.emplace_back(first, &car->second);
    return found;
  }
  for (auto& [car_day, car] : cars) {
    if (first <= car_day && car_day <= last) found.emplace_back(car_day, &car);
  }
  std::ranges::sort(found);
  return found;
}

}  // namespace

Row LiveRows::Entry::row() const {
  if (!extra) return {key, up, down};
  return {key, up, down, extra->video, extra->payload};
}

bool LiveRows::Entry::raise(const Row& copy) {
  if (!extra && !has_extra(copy)) {
    const bool grows = copy.up > up || copy.down > down;
    up = std::max(up, copy.up);
    down = std::max(down, copy.down);
    return grows;
  }
  Row merged = row();
  if (!merge(merged, copy)) return false;
  up = merged.up;
  down = merged.down;
  if (!extra) extra = std::make_unique<Extra>();
  *extra = {merged.video, std::move(merged.payload)};
  return true;
}

LiveRows::Entry& LiveRows::Car::at(const RowKey& key) {
  const auto place = place_of(entries, key);
  if (place != entries.end() && place->key == key) return *place;
  const auto index = place - entries.begin();
  if (entries.size() == entries.capacity()) entries.reserve(entries.size() * 5 / 4 + 2);
  return *entries.insert(entries.begin() + index, Entry{key});
}

const LiveRows::Entry* LiveRows::OfShard::find(const RowKey& key) const {
  const auto car = cars.find(car_day_of(key));
  if (car == cars.end()) return nullptr;
  const auto place = place_of(car->second.entries, key);
  return place != car->second.entries.end() && place->key == key ? &*place : nullptr;
}

void LiveRows::each_entry(OfShard& shard, const auto& change) {
  const std::scoped_lock lock(shard.mutex);
  for (auto& [car_day, car] : shard.cars) {
    for (Entry& entry : car.entries) change(entry);
  }
}

void LiveRows::prefetch(const RowKey& key) const {
  constexpr size_t kEntriesMax = 16;
  const auto& cars = shards_[key.shard()].cars;
  const auto car = cars.find(car_day_of(key));
  if (car == cars.end()) return;
  const std::vector<Entry>& entries = car->second.entries;
  sidelink::prefetch(entries.data(), std::min(entries.size(), kEntriesMax) * sizeof(Entry));
}

void LiveRows::set_time(Instant now) {
  constexpr Duration kTidyInterval = 20ms;
  now_ = now;
  if (now < tidied_at_ + kTidyInterval) return;
  tidied_at_ = now;
  OfShard& shard = shards_[tidy_next_++];
  const std::scoped_lock lock(shard.mutex);
  absl::erase_if(shard.cars, [&](auto& car) {
    std::erase_if(car.second.entries,
                  [&](const Entry& entry) { return entry.folded && entry.changed + kLiveFor < now; });
    return car.second.entries.empty();
  });
  if (shard.cars.size() < shard.cars.capacity() / 8) shard.cars.rehash(0);
}

std::optional<Duration> LiveRows::age_of(Cut cut) const {
  const Duration age = now_.load() - cut_began_.load();
  return cut != Cut{} && cut == cut_ && age < kCutLife ? std::optional(age) : std::nullopt;
}

void LiveRows::OfShard::keep_what_was_before(Entry& entry, const Row& row, Cut after) {
  if (after != Cut{} && after != cut) {
    before_cut.clear();
    cut = cut_serial < UINT8_MAX ? after : Cut{};
    if (cut != Cut{}) ++cut_serial;
  }
  if (cut == Cut{}) return;
  if (entry.cut == cut_serial) {
    if (after != cut) merge(before_cut.try_emplace(row.key, row).first->second, row);
  } else if (after == cut) {
    entry.cut = cut_serial;
    if (!entry.folded) before_cut.emplace(row.key, entry.row());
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
    Car& car = shard.cars[car_day_of(row.key)];
    Entry& entry = car.at(row.key);
    shard.keep_what_was_before(entry, row, after);
    if (entry.raise(row) || entry.changed == kLongAgo) entry.changed = now_;
    if (!folded && std::exchange(entry.folded, false)) ++shard.unfolded;
    car.growth.reset();
  }
}

// This thread alone changes the rows, so it reads them without the lock.
LiveRows::Growth LiveRows::growth(const KeyRange& range, const Find& find, bool with_rows) {
  OfShard& shard = shards_[range.first.shard()];
  if (shard.unfolded == 0) return {};
  const auto cars = cars_in(shard.cars, range);
  std::vector<Entry*> unknown;
  std::vector<RowKey> keys;
  for (const auto& [car_day, car] : cars) {
    if (car->growth) continue;
    for (Entry& entry : car->entries) {
      if (!entry.folded && !entry.is_known) keys.push_back(unknown.emplace_back(&entry)->key);
    }
  }
  const std::vector<Row> found = find(keys);
  auto stored = found.begin();
  for (const std::scoped_lock lock(shard.mutex); Entry * entry : unknown) {
    while (stored != found.end() && stored->key < entry->key) ++stored;
    const bool is_there = stored != found.end() && stored->key == entry->key;
    if (is_there) entry->raise(*stored);
    entry->stored = is_there ? digest(*stored) : 0;
    entry->is_known = true;
  }

  Growth growth;
  for (const auto& [car_day, car] : cars) {
    if (with_rows || !car->growth) {
      car->growth = 0;
      for (const Entry& entry : car->entries) {
        if (entry.folded) continue;
        Row row = entry.row();
        const uint64_t change = entry.stored ^ digest(row);
        *car->growth ^= change;
        if (with_rows && change != 0) growth.rows.push_back(std::move(row));
      }
    }
    if (car->growth != 0)
      growth.cars.push_back({branch(car->entries.front().key, Level::kCar).first, *car->growth});
  }
  return growth;
}

void LiveRows::end_cut(Shard shard) {
  const std::scoped_lock lock(shards_[shard].mutex);
  shards_[shard].cut = {};
}

void LiveRows::note_folded(Shard number) {
  OfShard& shard = shards_[number];
  const std::scoped_lock lock(shard.mutex);
  for (auto& [car_day, car] : shard.cars) {
    car.growth.reset();
    for (Entry& entry : car.entries) {
      if (!std::exchange(entry.folded, true)) entry.stored = digest(entry.row());
      entry.cut = 0;
    }
  }
  shard.unfolded = 0;
  shard.cut = {};
  shard.cut_serial = 0;
  shard.before_cut = {};
}

void LiveRows::note_changed_in_tables(std::span<const Row> rows) {
  for (const Row& row : rows) {
    OfShard& shard = shards_[row.key.shard()];
    if (shard.find(row.key) == nullptr) continue;
    const std::scoped_lock lock(shard.mutex);
    Car& car = shard.cars.at(car_day_of(row.key));
    Entry& entry = car.at(row.key);
    entry.raise(row);
    entry.is_known = false;
    car.growth.reset();
  }
}

void LiveRows::doubt_tables() {
  for (OfShard& shard : shards_) {
    each_entry(shard, [](Entry& entry) { entry.is_known = false; });
    for (auto& [car_day, car] : shard.cars) car.growth.reset();
  }
}

std::pair<uint32_t, bool> LiveRows::name(const RowKey& key) {
  OfShard& shard = shards_[key.shard()];
  const std::scoped_lock lock(shard.mutex);
  uint32_t& name = shard.cars[car_day_of(key)].at(key).name;
  if (name != 0) return {name, false};
  return {name = ++shard.names, true};
}

void LiveRows::forget_names(Shard shard) {
  each_entry(shards_[shard], [](Entry& entry) { entry.name = 0; });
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
    for (const auto& [car_day, car] : cars_in(shard.cars, range)) {
      const bool is_inside = car_day_of(range.first) < car_day && car_day < car_day_of(range.last);
      for (const Entry& entry : car->entries) {
        if (is_inside || range.holds(entry.key)) visit(entry);
      }
    }
  }
}

std::set<RowKey> LiveRows::unfolded_days(const KeyRange& range) const {
  std::set<RowKey> days;
  each({branch(range.first, Level::kDay).first, branch(range.last, Level::kDay).last},
       [&](const Entry& entry) {
         if (!entry.folded && (days.empty() || !in_one_branch(*days.rbegin(), entry.key, Level::kDay)))
           days.insert(branch(entry.key, Level::kDay).first);
       });
  return days;
}

std::vector<Row> LiveRows::unfolded(const KeyRange& range, Cut before) const {
  std::vector<Row> rows;
  each(range, [&](const Entry& entry) {
    if (entry.folded) return;
    const OfShard& shard = shards_[entry.key.shard()];
    if (before == Cut{} || before != shard.cut || entry.cut != shard.cut_serial) {
      rows.push_back(entry.row());
    } else if (const auto earlier = shard.before_cut.find(entry.key); earlier != shard.before_cut.end()) {
      rows.push_back(earlier->second);
    }
  });
  return rows;
}

std::vector<Row> LiveRows::changed_within(Duration span, const KeyRange& range) const {
  std::vector<Row> rows;
  each(range, [&rows, since = now_.load() - span](const Entry& entry) {
    if (entry.changed >= since) rows.push_back(entry.row());
  });
  return rows;
}

void LiveRows::add_to(Page& page, const Listing& listing, const Find& find) const {
  if (listing.level != Level::kCar || page.summaries.empty()) return;
  const Instant since = now_.load() - listing.live_for;
  auto also = std::ranges::lower_bound(listing.also, page.summaries.front().key, std::less{});
  std::vector<RowKey> others;
  size_t cars = 0;
  for (; cars < page.summaries.size() && page.rows.size() < listing.rows_enough; ++cars) {
    const OfShard& shard = shards_[page.summaries[cars].key.shard()];
    const auto car = shard.cars.find(car_day_of(page.summaries[cars].key));
    for (const Entry& entry : car == shard.cars.end() ? std::span<const Entry>() : car->second.entries) {
      if (entry.changed == kLongAgo) continue;  // it has only been named
      for (; also != listing.also.end() && *also < entry.key; ++also) others.push_back(*also);
      const bool is_asked = also != listing.also.end() && *also == entry.key;
      also += is_asked ? 1 : 0;
      if (is_asked || entry.changed >= since) page.rows.push_back(entry.row());
    }
  }
  page.more |= cars < page.summaries.size();
  page.summaries.resize(cars);
  const RowKey last = branch(page.summaries.back().key, Level::kCar).last;
  for (; also != listing.also.end() && !(last < *also); ++also) others.push_back(*also);
  const auto live = std::ssize(page.rows);
  for (Row& row : find(others)) {
    if (std::ranges::binary_search(others, row.key, std::less{})) page.rows.push_back(std::move(row));
  }
  std::ranges::inplace_merge(page.rows, page.rows.begin() + live, std::less{}, &Row::key);
}

}  // namespace sidelink::ledger

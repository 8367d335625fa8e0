#include "ledger/rows/live_rows.h"

#include <algorithm>

#include "base/prefetch.h"

namespace sidelink::ledger {
namespace {

uint64_t car_day_of(const RowKey& key) { return key.word_at(0); }

uint8_t tag_of(const RowKey& key) {
  return static_cast<uint8_t>(mix(key.word_at(9) ^ key.word_at(17)) + key.bytes[8]);
}

// Those that are wanted, in key order.
auto in_order(auto& entries, const auto& is_wanted) {
  absl::InlinedVector<decltype(entries.data()), 32> found;
  for (auto& entry : entries) {
    if (is_wanted(entry)) found.push_back(&entry);
  }
  std::ranges::sort(found, [](const auto* a, const auto* b) { return a->key < b->key; });
  return found;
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

size_t LiveRows::Car::place_of(const RowKey& key) const {
  const uint8_t tag = tag_of(key);
  size_t place = tags.size();
  while (place > 0 && (tags[place - 1] != tag || entries[place - 1].key != key)) --place;
  return place > 0 ? place - 1 : tags.size();
}

LiveRows::Entry& LiveRows::Car::at(const RowKey& key) {
  if (const size_t place = place_of(key); place < entries.size()) return entries[place];
  if (entries.size() == entries.capacity()) entries.reserve(entries.size() * 3 / 2 + 4);
  tags.push_back(tag_of(key));
  return entries.emplace_back(Entry{key});
}

void LiveRows::each_entry(OfShard& shard, const auto& change) {
  const std::scoped_lock lock(shard.mutex);
  for (auto& [car_day, car] : shard.cars) {
    for (Entry& entry : car.entries) change(entry);
  }
}

void LiveRows::prefetch(std::span<const Row> rows) const {
  for (const Row& row : rows) shards_[row.key.shard()].cars.prefetch(car_day_of(row.key));
  for (const Row& row : rows) {
    const auto& cars = shards_[row.key.shard()].cars;
    const auto car = cars.find(car_day_of(row.key));
    if (car == cars.end()) continue;
    const auto& tags = car->second.tags;
    const Entry* likely =
        car->second.entries.data() + (std::ranges::find(tags, tag_of(row.key)) - tags.begin());
    sidelink::prefetch(likely, sizeof(Entry));
  }
}

void LiveRows::set_time(Instant now) {
  constexpr Duration kTidyInterval = 20ms;
  now_ = now;
  if (now < tidied_at_ + kTidyInterval) return;
  tidied_at_ = now;
  OfShard& shard = shards_[tidy_next_++];
  const std::scoped_lock lock(shard.mutex);
  absl::erase_if(shard.cars, [&](auto& car) {
    auto& [tags, entries, growth] = car.second;
    const auto is_old = [&](const Entry& entry) { return entry.folded && entry.changed + kLiveFor < now; };
    if (std::erase_if(entries, is_old) == 0) return false;
    tags.clear();
    for (const Entry& entry : entries) tags.push_back(tag_of(entry.key));
    return entries.empty();
  });
  if (shard.cars.size() < shard.cars.capacity() / 8) shard.cars.rehash(0);
}

std::optional<Duration> LiveRows::age_of(Cut cut) const {
  const Duration age = now_.load() - cut_began_.load();
  return cut != Cut{} && cut == cut_ && age < kCutLife ? std::optional(age) : std::nullopt;
}

bool LiveRows::is_being_read(Shard shard) const {
  return age_of(shards_[shard].cut) && now_.load() < cut_used_.load() + kCutIdleMax;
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
    cut_used_ = cut_began_ = now_.load();
    cut_ = after;
  }
  prefetch(rows);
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
    const auto is_unknown = [](const Entry& entry) { return !entry.folded && !entry.is_known; };
    for (Entry* entry : in_order(car->entries, is_unknown)) keys.push_back(unknown.emplace_back(entry)->key);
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
      uint64_t sum = 0;
      const auto note_change = [&](const Entry& entry) {
        const uint64_t change = entry.folded ? 0 : entry.stored ^ digest(entry.row());
        sum ^= change;
        return with_rows && change != 0;
      };
      for (const Entry* entry : in_order(car->entries, note_change)) growth.rows.push_back(entry->row());
      car->growth = sum;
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
    const auto found = shard.cars.find(car_day_of(row.key));
    if (found == shard.cars.end() || found->second.place_of(row.key) == found->second.entries.size())
      continue;
    const std::scoped_lock lock(shard.mutex);
    Car& car = found->second;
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

void LiveRows::each(const KeyRange& range, const auto& is_wanted, const auto& visit) const {
  for (size_t number = range.first.shard(); number <= range.last.shard(); ++number) {
    if (branch(shard_range(number).first, Level::kSection).last < range.first) continue;
    const OfShard& shard = shards_[number];
    const std::scoped_lock lock(shard.mutex);
    for (const auto& [car_day, car] : cars_in(shard.cars, range)) {
      for (const Entry* entry : in_order(car->entries, is_wanted)) {
        if (range.holds(entry->key)) visit(*entry);
      }
    }
  }
}

std::set<RowKey> LiveRows::unfolded_days(const KeyRange& range) const {
  std::set<RowKey> days;
  const auto is_in_a_new_day = [&](const Entry& entry) {
    return !entry.folded && (days.empty() || !in_one_branch(*days.rbegin(), entry.key, Level::kDay));
  };
  each({branch(range.first, Level::kDay).first, branch(range.last, Level::kDay).last}, is_in_a_new_day,
       [&](const Entry& entry) { days.insert(branch(entry.key, Level::kDay).first); });
  return days;
}

std::vector<Row> LiveRows::unfolded(const KeyRange& range, Cut before) const {
  if (before != Cut{}) cut_used_ = now_.load();
  std::vector<Row> rows;
  each(range, std::not_fn(&Entry::folded), [&](const Entry& entry) {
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
  const auto has_changed = [since = now_.load() - span](const Entry& entry) {
    return entry.changed >= since;
  };
  each(range, has_changed, [&](const Entry& entry) { rows.push_back(entry.row()); });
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
    if (car == shard.cars.end()) continue;
    const auto may_be_given = [&](const Entry& entry) {
      return listing.also.empty() ? entry.changed >= since : entry.changed != kLongAgo;  // or only named
    };
    for (const Entry* each : in_order(car->second.entries, may_be_given)) {
      const Entry& entry = *each;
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

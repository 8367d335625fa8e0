#include "ledger/sweeper.h"

#include "ledger/closed_entries.h"
#include "ledger/packing.h"
#include "ledger/tallies.h"

namespace sidelink::ledger {
namespace {

bool is_late(const RowKey& entry, const ClosedDays& days) {
  return is_plausible(entry.day()) ? days.closed(entry.day()) : days.closed_count() > 0;
}

}  // namespace

void Sweeper::note_written(const RowKey& key) {
  const Shard shard = key.shard();
  if (key.section() == Section::kBallots) ballots_changed_.set(shard);
  if (key.section() == Section::kBallots || std::ranges::count(kPackedSections, key.section()) > 0) {
    details_due_.set(shard);
    entries_due_.set(shard);
  } else if (key.section() == Section::kEntries && closed_[shard] && is_late(key, *closed_[shard])) {
    entries_due_.set(shard);
  }
}

const ClosedDays& Sweeper::closed_days(Shard shard) {
  if (!closed_[shard] || ballots_changed_[shard])
    closed_[shard] = std::make_shared<const ClosedDays>(rows_in(ballots_of(shard)));
  ballots_changed_.reset(shard);
  return *closed_[shard];
}

void Sweeper::describe(Shard shard, Page& page) const {
  page.closed = closed_[shard];
  const bool busy = entries_due_[shard] || (shard == shard_ && !car_days_.empty());
  page.days_swept = closed_[shard] && !busy ? closed_[shard]->closed_count() : 0;
}

std::vector<size_t> Sweeper::refused(std::span<const Row> rows) {
  std::vector<size_t> places;
  for (size_t i = 0; i < rows.size(); ++i) {
    const RowKey& key = rows[i].key;
    if (has_tally(rows[i]) || key.section() != Section::kEntries) continue;
    const ClosedDays& days = closed_days(key.shard());
    if (days.closed(key.day()) && !days.keeps_tallies(key.day()) &&
        ClosedEntries(days, packed_rows_for(key)).details_lost(key.day()))
      places.push_back(i);
  }
  return places;
}

std::vector<Row> Sweeper::step() {
  if (car_days_.empty()) {
    for (size_t i = 0; i < kShards && car_days_.empty(); ++i) {
      if (++shard_; entries_due_[shard_] || details_due_[shard_]) begin(shard_);
    }
    return {};
  }
  const RowKey car_day = car_days_.back();
  car_days_.pop_back();
  if (car_day.section() != Section::kEntries) return needless_packed_rows(car_day);
  const std::vector<Row> entries = rows_in(branch(car_day, Level::kCar));
  if (entries.empty()) return {};
  return ClosedEntries(closed_days(shard_), packed_rows_for(car_day)).needless(entries);
}

void Sweeper::begin(Shard shard) {
  const ClosedDays& days = closed_days(shard);
  for (const Section section : {Section::kDetails, Section::kEntries}) {
    ShardSet& due = section == Section::kEntries ? entries_due_ : details_due_;
    if (!due[shard]) continue;
    due.reset(shard);
    if (days.closed_count() == 0) continue;
    const KeyRange range = branch(car_day_key(shard, section, {}), Level::kSection);
    for (const Summary& day : list_({range, Level::kDay, SIZE_MAX}).summaries) {
      if (section == Section::kEntries ? !is_late(day.key, days) : !days.closed(day.key.day())) continue;
      for (const Summary& car : list_({branch(day.key, Level::kDay), Level::kCar, SIZE_MAX}).summaries)
        car_days_.push_back(car.key);
    }
  }
}

std::vector<Row> Sweeper::rows_in(const KeyRange& range) const {
  return list_({range, Level::kEntry, SIZE_MAX}).rows;
}

// The car's decided rows of every day that may have taken in its entries of that one.
std::vector<Row> Sweeper::packed_rows_for(const RowKey& car_day) {
  const ClosedDays& days = closed_days(car_day.shard());
  const Day day = car_day.day();
  const std::vector<StreamId> statements =
      is_plausible(day) ? days.statements(day, days.next_short_of(CloseStage::kDecided, day))
                        : days.statements({}, kNoDay);
  std::vector<Row> rows;
  for (const StreamId statement : statements) {
    for (const Section section : kPackedSections) {
      const RowKey key = to_key({.car = to_entry_key(car_day).car, .stream = statement}, section);
      std::ranges::move(rows_in(branch(key, Level::kStream)), std::back_inserter(rows));
    }
  }
  return rows;
}

std::vector<Row> Sweeper::needless_packed_rows(const RowKey& car_day) {
  const ClosedDays& days = closed_days(shard_);
  const CarId car = to_entry_key(car_day).car;
  const StreamId statement = days.statement(car_day.day());
  std::vector<Row> rows;
  for (const Section section : kPackedSections) {
    const KeyRange decided = branch(to_key({.car = car, .stream = statement}, section), Level::kStream);
    const KeyRange all = branch(decided.first, Level::kCar);
    // No row has the last key of a branch.
    const RowKey lower = to_key({.car = car, .stream = StreamId{raw(statement) - 1}}, section);
    std::vector<KeyRange> needless{{all.first, branch(lower, Level::kStream).last}};
    if (section == Section::kDetails && days.state(car_day.day()).details_dropped)
      needless.push_back(decided);
    needless.push_back({decided.last, all.last});
    for (const KeyRange& range : needless) std::ranges::move(rows_in(range), std::back_inserter(rows));
  }
  return rows;
}

}  // namespace sidelink::ledger

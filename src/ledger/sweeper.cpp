#include "ledger/sweeper.h"

#include "ledger/late_entries.h"

namespace sidelink::ledger {

void Sweeper::note_written(const RowKey& key) {
  const Shard shard = key.shard();
  if (key.section() == Section::kStandings) return;
  if (key.section() != Section::kEntries) {
    details_due_.set(shard);
    entries_due_.set(shard);
  } else if (closed_[shard] && closed_[shard]->closed(key.day())) {
    entries_due_.set(shard);
  }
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
  return car_day.section() == Section::kEntries ? needless_entries(car_day) : needless_packed_rows(car_day);
}

void Sweeper::begin(Shard shard) {
  if (const std::vector<Row> ballots = rows_in(ballots_of(shard)); !ballots.empty())
    closed_[shard] = std::make_shared<const ClosedDays>(ballots);
  for (const Section section : {Section::kDetails, Section::kEntries}) {
    ShardSet& due = section == Section::kEntries ? entries_due_ : details_due_;
    if (!due[shard]) continue;
    due.reset(shard);
    if (!closed_[shard]) continue;
    const KeyRange range = branch(car_day_key(shard, section, {}), Level::kSection);
    for (const Summary& day : list_({range, Level::kDay, SIZE_MAX}).summaries) {
      if (!closed_[shard]->closed(day.key.day())) continue;
      for (const Summary& car : list_({branch(day.key, Level::kDay), Level::kCar, SIZE_MAX}).summaries)
        car_days_.push_back(car.key);
    }
  }
}

std::vector<Row> Sweeper::rows_in(const KeyRange& range) const {
  return list_({range, Level::kEntry, SIZE_MAX}).rows;
}

KeyRange Sweeper::decided_rows(Section section, Day day, CarId car) const {
  return branch(to_key({.car = car, .stream = closed_[shard_]->statement(day)}, section), Level::kStream);
}

// It counts only archived days. Their decisions are on a majority, so every query finds the day settled too.
bool Sweeper::settled(const RowKey& car_day) const {
  const CarId car = to_entry_key(car_day).car;
  const auto reported = [&](Day later) {
    return std::ranges::any_of(rows_in(decided_rows(Section::kStatements, later, car)), car_reported_in);
  };
  return is_settled(car_day.day(), *closed_[shard_], CloseStage::kArchived, reported);
}

std::vector<Row> Sweeper::needless_entries(const RowKey& car_day) {
  std::vector<Row> entries = rows_in(branch(car_day, Level::kCar));
  std::vector<Row> details;
  for (Day day = car_day.day(); closed_[shard_]->closed(day); day += kOneDay) {
    std::ranges::move(rows_in(decided_rows(Section::kDetails, day, to_entry_key(car_day).car)),
                      std::back_inserter(details));
  }
  const std::vector<Row> closed = closed_entries(details);
  const auto uncovered = [&](Row entry) { return exceeds(closed, entry); };
  if (settled(car_day)) {
    std::ranges::copy_if(entries, std::back_inserter(too_late_), uncovered);
  } else {
    std::erase_if(entries, uncovered);
  }
  return entries;
}

std::vector<Row> Sweeper::needless_packed_rows(const RowKey& car_day) const {
  const CarId car = to_entry_key(car_day).car;
  std::vector<Row> rows;
  for (const Section section : {Section::kStatements, Section::kDetails}) {
    const KeyRange decided = decided_rows(section, car_day.day(), car);
    const KeyRange all = branch(decided.first, Level::kCar);
    std::vector<KeyRange> needless{all};
    if (section == Section::kStatements || !settled(car_day)) {
      // No row has the last key of a branch.
      const StreamId lower{raw(closed_[shard_]->statement(car_day.day())) - 1};
      needless = {{all.first, branch(to_key({.car = car, .stream = lower}, section), Level::kStream).last},
                  {decided.last, all.last}};
    }
    for (const KeyRange& range : needless) std::ranges::move(rows_in(range), std::back_inserter(rows));
  }
  return rows;
}

}  // namespace sidelink::ledger

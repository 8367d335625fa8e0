#include "ledger/closing/sweeper.h"

#include "ledger/query/closed_entries.h"

namespace sidelink::ledger {
namespace {

bool is_late(const RowKey& entry, const ClosedDays& days) {
  return is_plausible(entry.day()) ? days.closed(entry.day()) : days.closed_count() > 0;
}

}  // namespace

void Sweeper::note_written(const RowKey& key) {
  const Shard shard = key.shard();
  if (key.section() == Section::kBallots) ballots_changed_.set(shard);
  if (key.section() == Section::kEntries
          ? closed_[shard] && is_late(key, *closed_[shard])
          : key.section() != Section::kStandings && key.section() != Section::kLosses)
    due_.set(shard);
}

const ClosedDays& Sweeper::closed_days(Shard shard) {
  if (!closed_[shard] || ballots_changed_[shard])
    closed_[shard] = std::make_shared<const ClosedDays>(rows_in(ballots_of(shard)));
  ballots_changed_.reset(shard);
  return *closed_[shard];
}

void Sweeper::describe(Shard shard, Page& page) const {
  page.closed = closed_[shard];
  const bool busy = due_[shard] || (shard == shard_ && !car_days_.empty());
  page.days_swept = closed_[shard] && !busy ? closed_[shard]->closed_count() : 0;
}

std::vector<Row> Sweeper::step() {
  if (car_days_.empty()) {
    for (size_t i = 0; i < kShards && car_days_.empty(); ++i) {
      if (++shard_; due_[shard_]) begin(shard_);
    }
    return {};
  }
  const RowKey car_day = car_days_.back();
  car_days_.pop_back();
  const ClosedDays& days = closed_days(shard_);
  std::vector<Row> rows = rows_in(branch(car_day, Level::kCar));
  if (car_day.section() != Section::kEntries) {
    const Day day = car_day.day();
    std::erase_if(rows, [&](const Row& row) {
      return std::ranges::none_of(days.state(day).abandoned, [&](Ballot ballot) {
        return to_entry_key(row.key).stream == statement_id(day, ballot);
      });
    });
    return rows;
  }
  std::vector<Row> packed;
  for (const RowKey& key : packed_keys_for(car_day, days))
    std::ranges::move(rows_in(branch(key, Level::kStream)), std::back_inserter(packed));
  const std::vector<Row> closed = unpack_entries(packed);
  std::erase_if(rows, [&](const Row& entry) { return beyond(closed, entry).has_value(); });
  return rows;
}

void Sweeper::begin(Shard shard) {
  due_.reset(shard);
  const ClosedDays& days = closed_days(shard);
  if (days.closed_count() == 0) return;
  const auto add_cars = [&](const RowKey& day) {
    for (const Summary& car : list_({branch(day, Level::kDay), Level::kCar, SIZE_MAX}).summaries)
      car_days_.push_back(car.key);
  };
  for (const Summary& day :
       list_({branch(shard_range(shard).first, Level::kSection), Level::kDay, SIZE_MAX}).summaries) {
    if (is_late(day.key, days)) add_cars(day.key);
  }
  for (const auto& [day, state] : days.begun()) {
    if (!days.closed(day) || state.abandoned.empty()) continue;
    for (const Section section : kPackedSections) add_cars(car_day_key(shard, section, day));
  }
}

std::vector<Row> Sweeper::rows_in(const KeyRange& range) const {
  return list_({range, Level::kEntry, SIZE_MAX}).rows;
}

}  // namespace sidelink::ledger

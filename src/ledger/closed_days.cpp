#include "ledger/closed_days.h"

namespace sidelink::ledger {

std::string to_string(Day day) {
  const std::chrono::year_month_day date(day);
  return fmt::format("{}-{:02}-{:02}", int{date.year()}, unsigned{date.month()}, unsigned{date.day()});
}

KeyRange ballots_of(Shard shard) { return branch(car_day_key(shard, Section::kBallots, {}), Level::kCar); }

// The stage only rises and the proposal is set once, so the row merges as an entry does.
Row ballot_row(Shard shard, Day day, Ballot ballot, CloseStage stage, const Proposal& proposal) {
  const auto number = static_cast<SiteId>(day.time_since_epoch().count());
  RowKey key = to_key({.site = number, .writer = WriterId{ballot}}, Section::kBallots);
  key.bytes[0] = shard;
  return {key, uint64_t{raw(stage)} << 16 | proposal.complete_from.time_since_epoch().count(),
          proposal.statement};
}

Day day_of_ballot(const Row& row) { return Day{std::chrono::days{raw(to_entry_key(row.key).site)}}; }

ClosedDays::ClosedDays(std::span<const Row> ballots) {
  for (const Row& row : ballots) {
    State& day = days_[day_of_ballot(row)];
    const auto stage = static_cast<CloseStage>(row.up >> 16);
    day.highest = raw(to_entry_key(row.key).writer);
    if (stage >= CloseStage::kAccepted && day.stage < CloseStage::kDecided)
      day.proposal = {row.down, Day{std::chrono::days{row.up & 0xffff}}};
    day.stage = std::max(day.stage, stage);
  }
}

ClosedDays::State ClosedDays::state(Day day) const {
  const auto found = days_.find(day);
  return found == days_.end() ? State{} : found->second;
}

std::vector<StreamId> ClosedDays::statements(Day first, Day last) const {
  std::vector<StreamId> ids;
  for (auto it = days_.lower_bound(first); it != days_.end() && it->first <= last; ++it) {
    if (it->second.stage >= CloseStage::kDecided)
      ids.push_back(statement_id(it->first, it->second.proposal.statement));
  }
  return ids;
}

Day ClosedDays::next_short_of(CloseStage stage, Day day) const {
  for (auto it = days_.find(day); it != days_.end() && it->first == day && it->second.stage >= stage; ++it)
    day += kOneDay;
  return day;
}

Day ClosedDays::previous_open(Day day) const {
  while (closed(day)) day -= kOneDay;
  return day;
}

bool ClosedDays::being_dropped(const RowKey& key) const {
  if (key.section() == Section::kEntries) return closed(key.day());
  return key.section() == Section::kDetails && state(key.day()).stage == CloseStage::kArchived;
}

}  // namespace sidelink::ledger

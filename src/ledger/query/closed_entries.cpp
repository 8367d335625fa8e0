#include "ledger/query/closed_entries.h"

#include "ledger/query/bill.h"

namespace sidelink::ledger {
namespace {

constexpr Grouping kByLeg{.day = false};

std::pair<StreamId, SiteId> stream_and_site(const BillLine& line) { return {line.stream, line.site}; }

bool has_leg(std::span<const BillLine> legs, const std::pair<StreamId, SiteId>& leg) {
  return std::ranges::binary_search(legs, leg, {}, stream_and_site);
}

// What the statements have of one car's day.
struct Stated {
  Stated(Day day, std::span<const Row> packed) {
    std::map<Day, std::vector<Row>> statements;
    for (const Row& row : packed) statements[row.key.day()].push_back(row);
    for (const auto& [closed, rows] : statements) add(day, closed, rows);
    normalize(entries);
  }

  void add(Day day, Day closed, std::span<const Row> rows) {
    std::vector<Row> kept = unpack_entries(rows);
    std::erase_if(kept, [&](const Row& entry) { return entry.key.day() != day; });
    const std::vector<BillLine> legs = lines_of(kept, kByLeg);
    BillLine lacking;
    for (const Row& row : rows) {
      if (row.key.section() != Section::kStatements) break;
      for (const BillLine& line : unpack_statement(row)) {
        if ((is_adjustment(line) ? day_of(line.stream) : closed) != day) continue;
        add_figures(total, line);
        if (is_adjustment(line)) {
          billed.push_back(line);
          adjusted_in.insert(closed);
        }
        if (!is_adjustment(line)) {
          add_figures(lacking, line);
        } else if (same_stream(line.stream, {})) {
          by_tally = true;
        } else if (!has_leg(legs, stream_and_site(line))) {
          archives.insert(closed);
          adjusted_without_entries.insert(stream_and_site(line));
        }
      }
    }
    for (const BillLine& leg : legs) lacking = growth(leg, lacking);
    if (lacking != BillLine{}) archives.insert(closed);
    if (closed == day) own_legs = legs;
    if (closed == day && is_plausible(day)) billed.insert(billed.end(), legs.begin(), legs.end());
    std::ranges::move(kept, std::back_inserter(entries));
  }

  // Release 0.3.0 kept or dropped each of a day's own legs whole.
  bool has_all_of(const Row& entry) const {
    const EntryKey key = to_entry_key(entry.key);
    const std::pair leg{key.stream, key.site};
    return archives.empty() ||
           (!by_tally && has_leg(own_legs, leg) && !adjusted_without_entries.contains(leg));
  }

  BillLine total;
  std::vector<BillLine> billed;  // legs, and adjustments to them
  std::set<Day> adjusted_in;
  std::set<std::pair<StreamId, SiteId>> adjusted_without_entries;
  std::vector<Row> entries;
  std::vector<BillLine> own_legs;  // those kept in the day's own statement
  std::set<Day> archives;          // the statements whose entries were dropped
  bool by_tally = false;           // release 0.3.0 billed late bytes in a sum, and may have kept no entries
};

Judgement judge_against_lines(std::span<const Row> entries, const Stated& stated) {
  if (!stated.archives.empty()) return {.archives = stated.archives};
  std::vector<Row> merged = stated.entries;
  for (const Row& entry : entries) merged.push_back({entry.key, entry.up, entry.down, entry.video});
  normalize(merged);
  const std::vector<BillLine> billed = lines_of(stated.billed, kByLeg);
  Judgement judged;
  for (const BillLine& leg : lines_of(merged, kByLeg)) {
    const auto old = std::ranges::equal_range(billed, stream_and_site(leg), {}, stream_and_site);
    const BillLine before = old.empty() ? BillLine{} : old.front();
    if (growth(leg, before).billed.total() > 0) judged.overbilled = stated.adjusted_in;
    BillLine due = growth(before, leg);
    due.open = due.billed.total();
    if (due != growth(leg, leg)) judged.due.lines.push_back(due);
  }
  std::ranges::copy_if(merged, std::back_inserter(judged.due.entries), [&](const Row& entry) {
    const EntryKey key = to_entry_key(entry.key);
    return beyond(stated.entries, entry) || has_leg(judged.due.lines, {key.stream, key.site});
  });
  return judged;
}

}  // namespace

// Any closed day may have taken in undated entries, and the closed days that follow it a dated one's.
std::vector<RowKey> packed_keys_for(const RowKey& car_day, const ClosedDays& days, bool rivalled) {
  const Day day = car_day.day();
  const std::vector<StreamId> statements =
      is_plausible(day) ? days.statements(day, days.next_short_of(CloseStage::kDecided, day))
                        : days.statements({}, kNoDay);
  std::vector<RowKey> keys;
  for (const Section section : kPackedSections) {
    for (const StreamId statement : statements) {
      const Day closed = day_of(statement);
      if (section == Section::kDetails || closed == day ||
          (section != Section::kLegs && (rivalled || is_plausible(closed) == is_plausible(day))))
        keys.push_back(to_key({.car = to_entry_key(car_day).car, .stream = statement}, section));
    }
  }
  return keys;
}

std::optional<Row> beyond(std::span<const Row> closed, const Row& entry) {
  const auto found = std::ranges::lower_bound(closed, entry.key, std::less{}, &Row::key);
  Row kept = found != closed.end() && found->key == entry.key ? *found : Row{entry.key};
  return merge(kept, {entry.key, entry.up, entry.down, entry.video}) ? std::optional(kept) : std::nullopt;
}

Judgement judge_late_entries(std::span<const Row> entries, std::span<const Row> packed, bool rivalled) {
  const Stated stated(entries.front().key.day(), packed);
  if (rivalled && !stated.by_tally) return judge_against_lines(entries, stated);
  Judgement judged;
  for (const Row& entry : entries) {
    const std::optional<Row> grown = beyond(stated.entries, entry);
    if (grown && stated.has_all_of(entry)) {
      judged.due.entries.push_back(*grown);
    } else if (grown) {
      judged.archives = stated.archives;
    }
  }
  if (judged.due.entries.empty()) return judged;

  std::vector<Row> merged = stated.entries;
  std::ranges::copy(judged.due.entries, std::back_inserter(merged));
  normalize(merged);
  const std::vector<BillLine> before = lines_of(stated.entries, kByLeg);
  BillLine ahead = stated.by_tally ? stated.total : BillLine{};  // stated, and in no entry that was kept
  for (const BillLine& leg : before) ahead = growth(leg, ahead);
  for (const BillLine& leg : lines_of(merged, kByLeg)) {
    const auto old = std::ranges::equal_range(before, stream_and_site(leg), {}, stream_and_site);
    const BillLine gain = growth(old.empty() ? BillLine{} : old.front(), leg);
    BillLine due = growth(std::exchange(ahead, growth(gain, ahead)), gain);
    due.open = due.billed.total();
    judged.credited |= due.billed != gain.billed;
    if (due != growth(leg, leg)) judged.due.lines.push_back(due);
  }
  return judged;
}

}  // namespace sidelink::ledger

#include "ledger/closed_entries.h"

#include "base/seal.h"
#include "ledger/bill.h"
#include "ledger/tallies.h"

namespace sidelink::ledger {
namespace {

std::vector<BillLine> lines_of(const auto& entries_or_lines, const Grouping& grouping = {.day = false}) {
  Bill bill(grouping);
  for (const auto& each : entries_or_lines) bill.add(each);
  return bill.take();
}

BillLine sum_of(std::span<const BillLine> lines) {
  BillLine sum;
  for (const BillLine& line : lines) add_figures(sum, line);
  return sum;
}

// The lines that have grown, each by as much as it has. Both lists are in the order of a Bill.
std::vector<BillLine> growth_by_leg(std::span<const BillLine> before, std::span<const BillLine> after) {
  const auto leg_of = [](const BillLine& line) { return std::pair(line.stream, line.site); };
  std::vector<BillLine> grown;
  for (const BillLine& line : after) {
    const auto old = std::ranges::equal_range(before, leg_of(line), {}, leg_of);
    BillLine more = growth(old.empty() ? BillLine{} : old.front(), line);
    more.open = more.billed.total();
    if (more != growth(line, line)) grown.push_back(more);
  }
  return grown;
}

std::span<const Row> rows_of(Day day, std::span<const Row> rows) {
  return std::ranges::equal_range(rows, day, {}, [](const Row& row) { return row.key.day(); });
}

// The row merged with the one that has its key, unless that has all of it already.
std::optional<Row> beyond(std::span<const Row> rows, const Row& row) {
  const auto found = std::ranges::lower_bound(rows, row.key, std::less{}, &Row::key);
  Row kept = found != rows.end() && found->key == row.key ? *found : Row{row.key};
  return merge(kept, row) ? std::optional(kept) : std::nullopt;
}

std::vector<Row> merged(std::span<const Row> some, std::span<const Row> more) {
  std::vector<Row> rows(some.begin(), some.end());
  rows.insert(rows.end(), more.begin(), more.end());
  normalize(rows);
  return rows;
}

Day origin_of(const BillLine& line) { return is_adjustment(line) ? day_of(line.stream) : line.day; }

}  // namespace

ClosedEntries::ClosedEntries(const ClosedDays& days, std::span<const Row> packed)
    : days_(days), packed_(packed) {
  std::map<Day, uint64_t> details_rows;
  for (const Row& row : packed) {
    const Section section = row.key.section();
    if (section == Section::kStatements) continue;
    std::ranges::move(unpack_entries(row),
                      std::back_inserter(section == Section::kTallies ? tallies_ : details_));
    if (section == Section::kDetails && ++details_rows[row.key.day()] == row.up)
      details_whole_.push_back(row.key.day());
  }
  normalize(details_);
  normalize(tallies_);
}

bool ClosedEntries::details_lost(Day day) const {
  return std::ranges::any_of(packed_, [&](const Row& row) {
    return row.key.section() == Section::kStatements && !days_.keeps_tallies(row.key.day()) &&
           std::ranges::count(details_whole_, row.key.day()) == 0 &&
           std::ranges::count(unpack_statement(row), day, origin_of) > 0;
  });
}

std::optional<Row> ClosedEntries::unbilled_tally(const Row& entry) const {
  const std::span<const Row> tallies = rows_of(entry.key.day(), tallies_);
  const std::optional<Row> tally = tallies.empty() ? std::nullopt : tally_of(entry);
  return tally ? beyond(tallies, *tally) : std::nullopt;
}

LateEntries ClosedEntries::judge(std::span<const Row> entries) const {
  const Day day = entries.front().key.day();
  const std::span<const Row> details = rows_of(day, details_);
  const std::span<const Row> tallies = rows_of(day, tallies_);
  const auto passing = [&](const Row& entry) { return stands_for(tallies, entry); };
  // A backup of one period lacks the later days that would show why the details are gone.
  const bool rolled_up =
      !tallies.empty() && (days_.state(day).rolled_up || std::ranges::none_of(details, passing));
  const bool lost = details_lost(day);

  LateEntries late;
  Unpacked& due = late.due;
  for (const Row& entry : entries) {
    if (is_seal(to_entry_key(entry.key)) || (lost && !has_tally(entry))) continue;
    const std::optional<Row> grown = rolled_up && passing(entry) ? std::nullopt : beyond(details, entry);
    // The entries that a tally stands for could no longer be told from repeats, so their bytes are billed
    // now.
    const std::optional<Row> tally = rolled_up ? unbilled_tally(entry) : std::nullopt;
    if (grown) (passing(entry) ? due.passing : due.lasting).push_back(*grown);
    if (tally) due.tallies.push_back(*tally);
    if (grown || tally) late.entries.push_back(entry);
  }
  if (late.entries.empty()) return late;

  const std::vector<Row> all = merged(details, merged(due.passing, due.lasting));
  if (rolled_up) {
    normalize(due.tallies);
    const BillLine line = top_up(day, all, merged(tallies, due.tallies));
    if (line != growth(line, line)) due.lines.push_back(line);
    return late;
  }
  due.lines = growth_by_leg(lines_of(details), lines_of(all));
  if (!tallies.empty()) {
    std::ranges::copy_if(sums_by_writer(all), std::back_inserter(due.tallies),
                         [&](const Row& sums) { return beyond(tallies, sums).has_value(); });
  }
  return late;
}

// The day's own lines, and its adjustments in later days.
std::vector<BillLine> ClosedEntries::lines_stated(Day day) const {
  std::vector<BillLine> lines;
  for (const Row& row : packed_) {
    if (row.key.section() != Section::kStatements) continue;
    std::ranges::copy_if(unpack_statement(row), std::back_inserter(lines),
                         [&](const BillLine& line) { return origin_of(line) == day; });
  }
  return lines;
}

// What the details that last have gained since the day was closed.
std::vector<BillLine> ClosedEntries::growth_of_lasting(Day day, std::span<const Row> details) const {
  const std::span<const Row> tallies = rows_of(day, tallies_);
  std::vector<Row> closed;
  for (const Row& row : packed_) {
    if (row.key.section() == Section::kLastingDetails && row.key.day() == day)
      std::ranges::move(unpack_entries(row), std::back_inserter(closed));
  }
  normalize(closed);
  std::vector<Row> lasting;
  std::ranges::copy_if(details, std::back_inserter(lasting),
                       [&](const Row& entry) { return !stands_for(tallies, entry); });
  std::vector<BillLine> lines = growth_by_leg(lines_of(rows_of(day, closed)), lines_of(lasting));
  // A new run's uplinks add to a finished leg, but its relay may have counted the downlinks already.
  for (BillLine& line : lines) {
    if (is_finished(tallies, line.car, line.stream, line.site)) line.billed.down = 0;
  }
  return lines;
}

// Each step raises the figures to a bound that is safe by itself: leg by leg to the lasting details, site by
// site to the relays' tallies, and in all to the car's.
BillLine ClosedEntries::top_up(Day day, std::span<const Row> details, std::span<const Row> tallies) const {
  const std::vector<BillLine> stated = lines_stated(day);
  std::vector<BillLine> proved;
  std::ranges::copy_if(stated, std::back_inserter(proved), [](const BillLine& line) {
    return !is_adjustment(line) || !same_stream(line.stream, {});
  });
  const auto raise = [&](const Grouping& by, std::span<const BillLine> bounds) {
    std::ranges::move(growth_by_leg(lines_of(proved, by), bounds), std::back_inserter(proved));
  };
  raise({.day = false}, growth_of_lasting(day, details));
  std::vector<BillLine> relays = counts_in(tallies);
  const auto cars = std::ranges::find(relays, kNoSite, &BillLine::site);
  const BillLine car = sum_of({cars, relays.end()});
  relays.erase(cars, relays.end());
  raise({.car = false, .stream = false, .day = false}, relays);
  proved.push_back(growth(sum_of(proved), car));

  BillLine due = growth(sum_of(stated), sum_of(proved));
  due.car = to_entry_key(tallies.front().key).car;
  due.stream = make_stream_id(day, 0);
  due.site = kNoSite;
  due.open = due.billed.total();
  due.adjustment = 0;
  return due;
}

std::vector<Row> ClosedEntries::needless(std::span<const Row> entries) const {
  const LateEntries late = judge(entries);
  std::vector<Row> rows;
  std::ranges::copy_if(entries, std::back_inserter(rows), [&](const Row& entry) {
    return !std::ranges::binary_search(late.entries, entry.key, std::less{}, &Row::key) &&
           !unbilled_tally(entry);
  });
  return rows;
}

}  // namespace sidelink::ledger

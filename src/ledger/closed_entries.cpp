#include "ledger/closed_entries.h"

#include "ledger/bill.h"
#include "ledger/packing.h"
#include "ledger/tallies.h"

namespace sidelink::ledger {
namespace {

constexpr Grouping kAllInOne{false, false, false, false};

std::vector<BillLine> lines_of(std::span<const Row> entries, const Grouping& grouping = {}) {
  Bill bill(grouping);
  for (const Row& row : entries) bill.add(row);
  return bill.take();
}

std::span<const Row> rows_of(Day day, std::span<const Row> rows) {
  return std::ranges::equal_range(rows, day, {}, [](const Row& row) { return row.key.day(); });
}

// An empty row if there is none with that key.
Row find_row(std::span<const Row> rows, const RowKey& key) {
  const auto found = std::ranges::lower_bound(rows, key, std::less{}, &Row::key);
  return found != rows.end() && found->key == key ? *found : Row{key};
}

std::vector<Row> merged(std::span<const Row> some, std::span<const Row> more) {
  std::vector<Row> rows(some.begin(), some.end());
  rows.insert(rows.end(), more.begin(), more.end());
  normalize(rows);
  return rows;
}

void add_adjustment(const BillLine& before, const BillLine& after, LateEntries& late) {
  BillLine line = growth(before, after);
  line.open = line.billed.total();
  if (line != growth(after, after)) late.adjustments.push_back(line);
}

Day origin_of(const BillLine& line) { return is_adjustment(line) ? day_of(line.stream) : line.day; }

}  // namespace

ClosedEntries::ClosedEntries(const ClosedDays& days, std::span<const Row> packed) : days_(days) {
  std::map<Day, uint64_t> details_rows;
  for (const Row& row : packed) {
    const Section section = row.key.section();
    if (section == Section::kStatements) {
      statements_.push_back(row);
      continue;
    }
    std::ranges::move(unpack_entries(row),
                      std::back_inserter(section == Section::kDetails ? details_ : tallies_));
    if (section == Section::kDetails && ++details_rows[row.key.day()] == row.up)
      details_whole_.push_back(row.key.day());
  }
  normalize(details_);
  normalize(tallies_);
}

bool ClosedEntries::details_lost(Day day) const {
  return std::ranges::any_of(statements_, [&](const Row& row) {
    return !days_.keeps_tallies(row.key.day()) && std::ranges::count(details_whole_, row.key.day()) == 0 &&
           std::ranges::count(unpack_statement(row), day, origin_of) > 0;
  });
}

LateEntries ClosedEntries::judge(std::span<const Row> entries) const {
  const Day day = entries.front().key.day();
  // A backup of one period lacks the later days that would show why the details are gone.
  const bool rolled_up =
      days_.state(day).rolled_up ||
      (!rows_of(day, tallies_).empty() && std::ranges::none_of(rows_of(day, details_), has_tally));
  const bool lost = details_lost(day);
  std::vector<Row> detailed;
  std::vector<Row> tallied;
  for (const Row& entry : entries) {
    if (has_tally(entry) || !lost) (has_tally(entry) && rolled_up ? tallied : detailed).push_back(entry);
  }
  LateEntries late;
  judge_by_details(detailed, late);
  judge_by_tallies(tallied, late);
  normalize(late.entries);
  return late;
}

void ClosedEntries::judge_by_details(std::span<const Row> entries, LateEntries& late) const {
  std::vector<Row> grown;
  for (const Row& entry : entries) {
    Row row = find_row(details_, entry.key);
    if (!merge(row, entry)) continue;
    late.entries.push_back(entry);
    grown.push_back(std::move(row));
  }
  if (grown.empty()) return;
  const Day day = grown.front().key.day();
  const std::vector<Row> all = merged(rows_of(day, details_), grown);
  const std::vector<BillLine> before = lines_of(rows_of(day, details_));
  auto old = before.begin();
  for (const BillLine& line : lines_of(all)) {
    const bool known = old != before.end() && old->stream == line.stream && old->site == line.site;
    add_adjustment(known ? *old++ : BillLine{}, line, late);
  }
  std::ranges::move(grown, std::back_inserter(late.details));
  if (!days_.keeps_tallies(day)) return;
  std::ranges::copy_if(tally_up_with_floors(all), std::back_inserter(late.tallies), [&](const Row& sums) {
    Row kept = find_row(tallies_, sums.key);
    return merge(kept, sums);
  });
}

void ClosedEntries::judge_by_tallies(std::span<const Row> entries, LateEntries& late) const {
  std::vector<Row> grown;
  for (const Row& sums : tally_up(entries)) {
    const Row kept = find_row(tallies_, sums.key);
    Row row = kept;
    merge(row, sums);
    // The entries that are missing could no longer be told from repeats, so their bytes are billed now.
    merge(row, {row.key, row.tally.up, row.tally.down});
    if (row != kept) grown.push_back(std::move(row));
  }
  if (grown.empty()) return;
  std::ranges::copy_if(entries, std::back_inserter(late.entries), [&](const Row& entry) {
    const std::optional<RowKey> key = tally_key(entry);
    return key && std::ranges::binary_search(grown, *key, std::less{}, &Row::key);
  });
  const Day day = grown.front().key.day();
  add_adjustment({}, due_by_tallies(day, merged(rows_of(day, tallies_), grown)), late);
  std::ranges::move(grown, std::back_inserter(late.tallies));
}

// The tallies prove two lower bounds: one over the whole day, and one site by site from the relays' alone.
BillLine ClosedEntries::due_by_tallies(Day day, std::span<const Row> tallies) const {
  Bill stated(kAllInOne);
  stated.add(BillLine{});
  std::map<SiteId, Traffic> by_site;
  for (const Row& row : statements_) {
    for (const BillLine& line : unpack_statement(row)) {
      if (origin_of(line) != day) continue;
      stated.add(line);
      by_site[line.site].up += line.billed.up;
      by_site[line.site].down += line.billed.down;
    }
  }
  std::vector<Row> untallied;
  std::ranges::remove_copy_if(rows_of(day, details_), std::back_inserter(untallied), has_tally);
  const BillLine of_untallied = untallied.empty() ? BillLine{} : lines_of(untallied, kAllInOne).front();
  BillLine due = growth(growth(of_untallied, stated.take().front()), line_of_tallies(tallies));

  const std::map<SiteId, Traffic> counts = relays_counts(tallies);
  for (const auto way : {&Traffic::up, &Traffic::down}) {
    uint64_t beyond = 0;
    for (const auto& [site, count] : counts) beyond += count.*way - std::min(count.*way, by_site[site].*way);
    due.billed.*way = std::max(due.billed.*way, beyond - std::min(beyond, by_site[kNoSite].*way));
  }
  return due;
}

std::vector<Row> ClosedEntries::needless(std::span<const Row> entries) const {
  const LateEntries late = judge(entries);
  const bool keeps_tallies = days_.keeps_tallies(entries.front().key.day());
  std::vector<Row> rows;
  std::ranges::copy_if(entries, std::back_inserter(rows), [&](const Row& entry) {
    if (std::ranges::binary_search(late.entries, entry.key, std::less{}, &Row::key)) return false;
    const std::optional<RowKey> key = keeps_tallies ? tally_key(entry) : std::nullopt;
    if (!key) return true;
    const Row kept = find_row(tallies_, *key);
    return reaches(kept, kept.tally) && reaches(kept, entry.tally);
  });
  return rows;
}

}  // namespace sidelink::ledger

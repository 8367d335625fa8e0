#include "ledger/late_entries.h"

#include <set>

#include "ledger/bill.h"
#include "ledger/packing.h"

namespace sidelink::ledger {
namespace {

using RowsByCar = std::map<CarId, std::vector<Row>>;

RowSink sort_into(RowsByCar& cars) {
  return [&cars](const std::vector<Row>& rows) {
    for (const Row& row : rows) cars[to_entry_key(row.key).car].push_back(row);
    return Result<>{};
  };
}

std::vector<BillLine> lines_of(std::span<const Row> entries) {
  Bill bill({});
  for (const Row& row : entries) bill.add(row);
  return bill.take();
}

// `history` is one car's statements and then its details, from the day of its first entry on.
LateEntries judge(std::vector<Row> entries, std::span<const Row> history, const ClosedDays& days, Day open) {
  const std::span<const Row> details(
      std::ranges::find(history, Section::kDetails, [](const Row& row) { return row.key.section(); }),
      history.end());
  std::map<Day, uint64_t> details_held;
  std::set<Day> details_whole;
  for (const Row& row : details) {
    if (++details_held[row.key.day()] == row.up) details_whole.insert(row.key.day());
  }
  std::set<Day> reported;
  std::set<Day> details_gone;
  for (const Row& row : history.first(history.size() - details.size())) {
    if (car_reported_in(row)) reported.insert(row.key.day());
    if (!details_whole.contains(row.key.day())) details_gone.insert(row.key.day());
  }
  // Details go only once they are settled. A backup of one period lacks the later days that would show it.
  const auto settled = [&](Day day) {
    const auto held_it = [&](Day gone) {
      return days.state(gone).proposal.complete_from <= day && day <= gone;
    };
    return std::ranges::any_of(details_gone, held_it) ||
           is_settled(day, days, CloseStage::kDecided, [&](Day later) { return reported.contains(later); });
  };

  LateEntries late;
  std::vector<Row> closed = closed_entries(details);
  for (Row& entry : entries) {
    if (exceeds(closed, entry) && !settled(entry.key.day())) late.entries.push_back(entry);
  }
  if (late.entries.empty()) return late;
  const std::vector<BillLine> before = lines_of(closed);
  closed.insert(closed.end(), late.entries.begin(), late.entries.end());
  normalize(closed);
  auto old = before.begin();
  for (const BillLine& line : lines_of(closed)) {
    const bool known = old != before.end() && old->stream == line.stream && old->site == line.site;
    const BillLine was = known ? *old++ : BillLine{};
    if (line == was) continue;
    BillLine& adjustment = late.adjustments.emplace_back(growth(was, line));
    adjustment.day = open;
    adjustment.adjustment = adjustment.billed.total();
  }
  return late;
}

}  // namespace

bool is_settled(Day day, const ClosedDays& days, CloseStage stage,
                const std::function<bool(Day)>& car_reported_on) {
  Day last = days.next_short_of(stage, day) - kOneDay;
  while (last > day && days.state(last).proposal.complete_from > day) last -= kOneDay;
  int reports = 0;
  for (Day later = last - kSettlingTime; later > day; later -= kOneDay) {
    if (car_reported_on(later) && ++reports == kLaterReports) return true;
  }
  return false;
}

bool car_reported_in(const Row& statement) {
  return std::ranges::any_of(unpack_statement(statement), [](const BillLine& line) {
    return !is_adjustment(line) && line.by_cars.total() > 0;
  });
}

std::vector<Row> closed_entries(std::span<const Row> details) {
  std::vector<Row> entries;
  for (const Row& row : details) std::ranges::move(unpack_details(row), std::back_inserter(entries));
  normalize(entries);
  return entries;
}

bool exceeds(std::span<const Row> closed, Row& entry) {
  const auto found = std::ranges::lower_bound(closed, entry.key, std::less{}, &Row::key);
  Row merged = found != closed.end() && found->key == entry.key ? *found : Row{entry.key};
  if (!merge(merged, entry)) return false;
  entry = std::move(merged);
  return true;
}

Result<std::map<CarId, LateEntries>> read_late_entries(const Layout& layout, Shard shard,
                                                       const ClosedDays& days, Day open,
                                                       std::optional<CarId> car, const AskSite& ask,
                                                       std::launch launch) {
  const Day last = open - kOneDay;
  const Day first = days.previous_open(last) + kOneDay;
  Question question{layout.fingerprint(), shard, {first, last, car}};
  question.launch = launch;
  RowsByCar found;
  // Most are repeats, or about to be dropped. Only those that count are written back.
  std::vector<Row> unheld;
  if (const Result<> read = read_rows(layout, question, ask, sort_into(found), &unheld); !read)
    return fail(read.error());

  question.filter = {.closed = days.statements(first, last)};
  std::map<CarId, LateEntries> late;
  for (auto next = found.begin(); next != found.end();) {
    const auto batch = next;
    std::vector<RowKey> car_days;
    for (; next != found.end() && car_days.size() < kCarDaysAtOnce; ++next) {
      for (Day day = next->second.front().key.day(); day <= last; day += kOneDay) {
        for (const Section section : {Section::kStatements, Section::kDetails})
          car_days.push_back(car_day_key(shard, section, day, next->first));
      }
    }
    std::ranges::sort(car_days, std::less{});
    RowsByCar histories;
    std::vector<Row> on_a_majority_already;
    if (const Result<> read =
            merge_rows(layout, question, car_days, ask, sort_into(histories), &on_a_majority_already);
        !read)
      return fail(read.error());
    for (auto it = batch; it != next; ++it) {
      LateEntries judged = judge(std::move(it->second), histories[it->first], days, open);
      if (!judged.entries.empty()) late[it->first] = std::move(judged);
    }
  }
  std::erase_if(unheld, [&](const Row& row) {
    const auto judged = late.find(to_entry_key(row.key).car);
    return judged == late.end() ||
           !std::ranges::binary_search(judged->second.entries, row.key, std::less{}, &Row::key);
  });
  return write_rows(layout, shard, unheld, ask).map([&] { return std::move(late); });
}

}  // namespace sidelink::ledger

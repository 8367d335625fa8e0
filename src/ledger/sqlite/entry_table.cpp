#include "ledger/sqlite/entry_table.h"

namespace sidelink::ledger {
namespace {

// Gives the row of that key, if any, and drops all before it.
Row* seek(std::span<Row>& rows, const RowKey& key) {
  while (!rows.empty() && rows.front().key < key) rows = rows.subspan(1);
  return !rows.empty() && rows.front().key == key ? rows.data() : nullptr;
}

}  // namespace

std::vector<Row> EntryTable::of_streams(std::span<const RowKey> keys) {
  std::vector<Row> rows;
  const Visitor keep = [&](Row& row) {
    rows.push_back(std::move(row));
    return true;
  };
  while (!keys.empty()) {
    const KeyRange day = branch(keys.front(), Level::kDay);
    std::vector<RowKey> streams;
    for (; !keys.empty() && day.holds(keys.front()); keys = keys.subspan(1)) {
      if (streams.empty() || !in_one_branch(streams.back(), keys.front(), Level::kStream))
        streams.push_back(branch(keys.front(), Level::kStream).first);
    }
    runs_.read_streams(streams, rows);
    const bool has_no_old_rows = RowTable::each_row(day, [](Row&) { return false; });
    if (has_no_old_rows) continue;
    for (const RowKey& stream : streams) RowTable::each_row(branch(stream, Level::kStream), keep);
  }
  normalize(rows);
  return rows;
}

std::vector<Row> EntryTable::of_streams(std::span<const Row> rows) {
  std::vector<RowKey> keys(rows.size());
  std::ranges::transform(rows, keys.begin(), &Row::key);
  return of_streams(keys);
}

void EntryTable::merge(std::span<const Row> rows) {
  std::vector<Row> found = of_streams(rows);
  std::span<Row> stored = found;
  std::vector<Row> grown;
  grown.reserve(rows.size());
  change_each(rows, false, [&](const Row& row) -> uint64_t {
    Row* const old = seek(stored, row.key);
    if (old == nullptr) return digest(grown.emplace_back(row));
    const uint64_t before = digest(*old);
    return ledger::merge(*old, row) ? before ^ digest(grown.emplace_back(*old)) : 0;
  });
  for_each_branch(grown, Level::kDay, [&](std::span<const Row> day) { runs_.add(day); });
}

void EntryTable::fold(const LiveRows::Growth& growth) {
  std::vector<Row> cars;
  cars.reserve(growth.cars.size());
  for (const Summary& car : growth.cars) cars.push_back({car.key, car.digest});
  change_each(cars, false, &Row::up);
  for_each_branch(growth.rows, Level::kDay, [&](std::span<const Row> day) { runs_.add(day); });
}

void EntryTable::erase(std::span<const Row> rows) {
  std::vector<Row> found = of_streams(rows);
  std::span<Row> stored = found;
  std::vector<Row> gone;
  change_each(rows, true, [&](const Row& row) -> uint64_t {
    const Row* const old = seek(stored, row.key);
    if (old == nullptr || *old != row) return 0;
    drop(row.key);
    return digest(gone.emplace_back(row));
  });
  for_each_branch(gone, Level::kDay, [&](std::span<const Row> day) { runs_.erase(day); });
}

bool EntryTable::each_row(const KeyRange& range, const Visitor& visit) {
  Runs::Reader runs(runs_, range);
  const auto visit_runs_before = [&](const RowKey* end) {
    for (; runs.row() != nullptr && (end == nullptr || runs.row()->key < *end); runs.advance()) {
      if (!visit(*runs.row())) return false;
    }
    return true;
  };
  const auto visit_old = [&](Row& old) {
    if (!visit_runs_before(&old.key)) return false;
    if (runs.row() != nullptr && runs.row()->key == old.key) {
      ledger::merge(old, *runs.row());
      runs.advance();
    }
    return visit(old);
  };
  return RowTable::each_row(range, visit_old) && visit_runs_before(nullptr);
}

}  // namespace sidelink::ledger

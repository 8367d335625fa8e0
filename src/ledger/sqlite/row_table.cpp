#include "ledger/sqlite/row_table.h"

namespace sidelink::ledger {
namespace {

uint64_t checksum(uint64_t row_digest) { return row_digest >> 33; }  // four bytes in the file

Bytes extra_of(const Row& row) {
  Bytes extra;
  ByteWriter out(extra);
  put_extra(out, row);
  return extra;
}

std::string rows_of(const std::string& table) {
  return "SELECT key, up, down, checksum, extra FROM " + table + " WHERE key BETWEEN ?1 AND ?2";
}

}  // namespace

// SQLite has no operator for exclusive-or.
RowTable::Digests::Digests(const Database& database, const std::string& table)
    : add(database, "INSERT INTO " + table +
                        " VALUES (?1, ?2) ON CONFLICT DO UPDATE SET digest = (digest | ?2) & ~(digest & ?2)"),
      drop_empty(database, "DELETE FROM " + table + " WHERE key = ? AND digest = 0"),
      select(database, "SELECT * FROM " + table + " WHERE key BETWEEN ? AND ? ORDER BY key") {}

RowTable::RowTable(const Database& database, Holds holds)
    : skipped_(holds == Holds::kEntries ? 1 : 0),
      name_(holds == Holds::kEntries ? "entries" : "closed"),
      insert_(database, "INSERT OR IGNORE INTO " + name_ + " VALUES (?, ?, ?, ?, ?)"),
      update_(database, "REPLACE INTO " + name_ + " VALUES (?, ?, ?, ?, ?)"),
      delete_(database, "DELETE FROM " + name_ + " WHERE key = ? AND up = ? AND down = ? AND checksum = ?"),
      drop_(database, "DELETE FROM " + name_ + " WHERE key = ?"),
      select_(database, rows_of(name_) + (holds == Holds::kEntries ? " UNION ALL " + rows_of("recent") : "") +
                            " ORDER BY key"),
      cars_(database, holds == Holds::kEntries ? "car_digests" : "closed_car_digests"),
      days_(database, holds == Holds::kEntries ? "day_digests" : "closed_day_digests") {}

ByteView RowTable::stored_key(const RowKey& key, Level level, RowKey& buffer) const {
  buffer = key;
  buffer.bytes[skipped_] = key.shard();
  return ByteView(buffer.bytes).first(raw(level)).subspan(skipped_);
}

RowKey RowTable::key_in(const Statement& result, Level level) const {
  const ByteView bytes = result.blob(0);
  if (bytes.size() + skipped_ != raw(level)) throw_damaged("a key has the wrong length");
  RowKey key{{bytes[0]}};
  std::ranges::copy(bytes.subspan(1), key.bytes.begin() + 1 + skipped_);
  return key;
}

Row RowTable::row_in(const Statement& result) const {
  Row row{key_in(result, Level::kEntry), result.number(1), result.number(2)};
  if (ByteReader in(result.blob(4)); in.remaining() > 0) get_extra(in, row);
  if (checksum(digest(row)) != result.number(3)) throw_damaged("an entry fails its checksum");
  return row;
}

bool RowTable::each_row(const KeyRange& range, const Visitor& visit) {
  std::optional<Row> held;  // until the other table's copy has come, if it has one
  bool going = true;
  RowKey first;
  RowKey last;
  select_.each(
      [&](const Statement& result) {
        Row row = row_in(result);
        if (held && row.key < held->key) throw_damaged("entries are out of order");
        if (held && row.key == held->key) {
          ledger::merge(row, *held);
        } else if (held) {
          going = visit(*held);
        }
        held = std::move(row);
        return going;
      },
      stored_key(range.first, Level::kEntry, first), stored_key(range.last, Level::kEntry, last));
  return going && (!held || visit(*held));
}

bool RowTable::each_digest(const KeyRange& range, Level level,
                           const std::function<bool(const Summary&)>& visit) {
  bool going = true;
  RowKey first;
  RowKey last;
  (level == Level::kDay ? days_ : cars_)
      .select.each(
          [&](const Statement& result) {
            return going = visit({key_in(result, level), result.number(1)});
          },
          stored_key(range.first, level, first), stored_key(range.last, level, last));
  return going;
}

bool RowTable::write(Statement& statement, const Row& row) {
  RowKey key;
  return statement.run(stored_key(row.key, Level::kEntry, key), row.up, row.down, checksum(digest(row)),
                       extra_of(row));
}

// Merges the first row. Catch-up brings long runs that are here already, so it counts in `held` those that
// follow.
uint64_t RowTable::merge_first(std::span<const Row> rows, size_t& held) {
  const Row& row = rows.front();
  if (write(insert_, row)) return digest(row);
  std::optional<Row> stored;
  each_row({row.key, branch(row.key, Level::kCar).last}, [&](Row& found) {
    if (!stored) {
      stored = std::move(found);
      return *stored == row;
    }
    if (held + 1 == rows.size() || found != rows[held + 1]) return false;
    ++held;
    return true;
  });
  if (!stored || stored->key != row.key) throw_damaged("an entry is both there and missing");
  const uint64_t before = digest(*stored);
  if (!ledger::merge(*stored, row)) return 0;
  write(update_, *stored);
  return before ^ digest(*stored);
}

void RowTable::change_each(std::span<const Row> rows, bool may_empty,
                           const std::function<uint64_t(const Row&)>& change) {
  uint64_t car_change = 0;
  uint64_t day_change = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    const RowKey& key = rows[i].key;
    const auto close = [&](Level level, Digests& digests, uint64_t& sum) {
      const bool goes_on = i + 1 < rows.size() && in_one_branch(key, rows[i + 1].key, level);
      if (goes_on || sum == 0) return;
      RowKey buffer;
      const ByteView name = stored_key(key, level, buffer);
      digests.add.run(name, std::exchange(sum, 0));
      if (may_empty) digests.drop_empty.run(name);
    };
    const uint64_t difference = change(rows[i]);
    car_change ^= difference;
    day_change ^= difference;
    close(Level::kCar, cars_, car_change);
    close(Level::kDay, days_, day_change);
  }
}

void RowTable::drop(const RowKey& key) {
  RowKey buffer;
  drop_.run(stored_key(key, Level::kEntry, buffer));
}

void RowTable::merge(std::span<const Row> rows) {
  size_t held = 0;
  change_each(rows, false, [&](const Row& row) -> uint64_t {
    if (held == 0) return merge_first(rows.subspan(&row - rows.data()), held);
    --held;
    return 0;
  });
}

void RowTable::erase(std::span<const Row> rows) {
  change_each(rows, true, [&](const Row& row) {
    RowKey key;
    const uint64_t sum = digest(row);
    return delete_.run(stored_key(row.key, Level::kEntry, key), row.up, row.down, checksum(sum)) ? sum : 0;
  });
}

}  // namespace sidelink::ledger

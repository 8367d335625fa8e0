#include "ledger/sqlite/ledger_file.h"

#include <algorithm>
#include <set>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace sidelink::ledger {
namespace {

constexpr int kApplicationId = 0x534c4c47;  // "SLLG"

constexpr const char* kSchema = R"(
  CREATE TABLE entries (key BLOB PRIMARY KEY, up INTEGER, down INTEGER, checksum INTEGER) WITHOUT ROWID;
  CREATE TABLE car_digests (key BLOB PRIMARY KEY, digest INTEGER) WITHOUT ROWID;
  CREATE TABLE day_digests (key BLOB PRIMARY KEY, digest INTEGER) WITHOUT ROWID;
  CREATE TABLE log (id INTEGER PRIMARY KEY, batch BLOB, checksum INTEGER);
  CREATE TABLE membership (id INTEGER PRIMARY KEY, sites BLOB, checksum INTEGER);
)";

// SQLite has no operator for exclusive-or.
std::string add_digest(const char* table) {
  return fmt::format(
      "INSERT INTO {} VALUES (?1, ?2) ON CONFLICT DO UPDATE SET digest = (digest | ?2) & ~(digest & ?2)",
      table);
}

Database open(const std::filesystem::path& path, Database::Access access, const std::string& vfs) {
  Database database(path, access, vfs);
  if (access == Database::Access::kWrite) {
    database.execute("PRAGMA synchronous = FULL; PRAGMA cache_size = -32768; PRAGMA cell_size_check = ON");
    if (database.value_of("SELECT count(*) FROM sqlite_schema") == 0) {
      database.execute("PRAGMA journal_mode = WAL");
      Transaction transaction(database);
      database.execute(kSchema);
      database.execute(
          fmt::format("PRAGMA application_id = {}; PRAGMA user_version = {}", kApplicationId, kFileVersion)
              .c_str());
      transaction.commit();
    }
  }
  if (database.value_of("PRAGMA application_id") != kApplicationId) throw_damaged("it is not a ledger file");
  if (const int64_t version = database.value_of("PRAGMA user_version"); version != kFileVersion) {
    throw DatabaseError(
        SQLITE_MISMATCH,
        fmt::format("its format is version {}, and this release reads version {}", version, kFileVersion));
  }
  return database;
}

uint64_t checksum(uint64_t row_digest) { return row_digest >> 33; }  // four bytes in the file
uint64_t checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

ByteView prefix(const Key& key, Level level) { return ByteView(key.bytes).first(raw(level)); }

Key key_in(const Statement& result, Level level) {
  const ByteView bytes = result.blob(0);
  if (bytes.size() != raw(level)) throw_damaged("a key has the wrong length");
  Key key;
  std::ranges::copy(bytes, key.bytes.begin());
  return key;
}

ByteReader checked_blob(const Statement& result) {
  const ByteView bytes = result.blob(1);
  if (checksum(bytes) != result.number(2)) throw_damaged("a record fails its checksum");
  return ByteReader(bytes);
}

}  // namespace

LedgerFile::LedgerFile(const std::filesystem::path& path, Database::Access access, const std::string& vfs)
    : database_(open(path, access, vfs)),
      insert_(database_, "INSERT OR IGNORE INTO entries VALUES (?, ?, ?, ?)"),
      update_(database_, "REPLACE INTO entries VALUES (?, ?, ?, ?)"),
      select_(database_, "SELECT * FROM entries WHERE key BETWEEN ? AND ? ORDER BY key"),
      add_car_(database_, add_digest("car_digests").c_str()),
      add_day_(database_, add_digest("day_digests").c_str()),
      select_cars_(database_, "SELECT * FROM car_digests WHERE key BETWEEN ? AND ? ORDER BY key"),
      select_days_(database_, "SELECT * FROM day_digests WHERE key BETWEEN ? AND ? ORDER BY key"),
      append_log_(database_, "INSERT INTO log VALUES (?, ?, ?)"),
      drop_log_(database_, "DELETE FROM log WHERE id < ?") {}

template <typename Visitor>
void LedgerFile::each_row(const Range& range, Visitor visit) {
  std::optional<Key> before;
  select_.each(
      [&](const Statement& result) {
        const Row row{key_in(result, Level::kEntry), result.number(1), result.number(2)};
        if (checksum(digest(row)) != result.number(3)) throw_damaged("an entry fails its checksum");
        if (before && !(*before < row.key)) throw_damaged("entries are out of order");
        before = row.key;
        return visit(row);
      },
      range.first.bytes, range.last.bytes);
}

// Gives the change to the digests above it.
uint64_t LedgerFile::merge_row(const Row& row) {
  if (insert_.run(row.key.bytes, row.up, row.down, checksum(digest(row)))) return digest(row);
  std::optional<Row> stored;
  each_row({row.key, row.key}, [&](const Row& found) {
    stored = found;
    return false;
  });
  if (!stored) throw_damaged("an entry is both there and missing");
  const uint64_t before = digest(*stored);
  if (!ledger::merge(*stored, row)) return 0;
  update_.run(row.key.bytes, stored->up, stored->down, checksum(digest(*stored)));
  return before ^ digest(*stored);
}

void LedgerFile::merge(std::span<const Row> rows) {
  uint64_t car_change = 0;
  uint64_t day_change = 0;
  for (size_t i = 0; i < rows.size(); ++i) {
    const Key& key = rows[i].key;
    const auto close = [&](Level level, Statement& add, uint64_t& change) {
      if (i + 1 < rows.size() && std::ranges::equal(prefix(key, level), prefix(rows[i + 1].key, level)))
        return;
      if (change != 0) add.run(prefix(key, level), std::exchange(change, 0));
    };
    const uint64_t change = merge_row(rows[i]);
    car_change ^= change;
    day_change ^= change;
    close(Level::kCar, add_car_, car_change);
    close(Level::kDay, add_day_, day_change);
  }
}

Page LedgerFile::list(const Listing& listing) {
  PageBuilder page(listing);
  const Level level = listing.level;
  if (level == Level::kDay || level == Level::kCar) {
    (level == Level::kDay ? select_days_ : select_cars_)
        .each(
            [&](const Statement& result) {
              return page.add(Summary{key_in(result, level), result.number(1)});
            },
            prefix(listing.range.first, level), prefix(listing.range.last, level));
  } else {
    each_row(listing.range, [&](const Row& row) { return page.add(row); });
  }
  return page.take();
}

std::vector<Row> LedgerFile::logged_rows(const Range& range) {
  std::vector<Row> logged;
  read_log([&](uint64_t, std::span<const Row> rows) {
    std::ranges::copy_if(rows, std::back_inserter(logged),
                         [&](const Row& row) { return !(row.key < range.first) && !(range.last < row.key); });
  });
  normalize(logged);
  return logged;
}

std::vector<Key> LedgerFile::days(const Range& range) {
  const Transaction snapshot(database_);
  std::set<Key> keys;
  for (const Summary& day : list({range, Level::kDay, SIZE_MAX}).summaries) keys.insert(day.key);
  for (const Row& row : logged_rows(range)) keys.insert(branch(row.key, Level::kDay).first);
  return {keys.begin(), keys.end()};
}

void LedgerFile::scan(std::span<const Range> ranges, const RowVisitor& visit) {
  if (ranges.empty()) return;
  const Transaction snapshot(database_);
  const std::vector<Row> logged = logged_rows({ranges.front().first, ranges.back().last});

  auto next = logged.begin();
  for (const Range& range : ranges) {
    while (next != logged.end() && next->key < range.first) ++next;
    each_row(range, [&](Row row) {
      while (next != logged.end() && next->key < row.key) visit(*next++);
      if (next != logged.end() && next->key == row.key) ledger::merge(row, *next++);
      visit(row);
      return true;
    });
    while (next != logged.end() && !(range.last < next->key)) visit(*next++);
  }
}

std::optional<Key> LedgerFile::scrub(const Key& first, size_t rows) {
  constexpr size_t kCarDaysAtOnce = 256;
  const Page cars = list({{first, shard_range(kShards - 1).last}, Level::kCar, kCarDaysAtOnce});
  size_t read = 0;
  for (const Summary& car : cars.summaries) {
    if (read >= rows) return car.key;
    uint64_t found = 0;
    each_row(branch(car.key, Level::kCar), [&](const Row& row) {
      found ^= digest(row);
      ++read;
      return true;
    });
    if (found != car.digest) throw_damaged("a car's entries do not match their digest");
  }
  return cars.more ? key_after(cars.summaries.back().key, Level::kCar) : std::nullopt;
}

void LedgerFile::append_log(uint64_t id, std::span<const Row> rows) {
  Bytes bytes;
  ByteWriter out(bytes);
  put_rows(out, rows);
  append_log_.run(id, bytes, checksum(bytes));
}

void LedgerFile::read_log(const std::function<void(uint64_t, std::span<const Row>)>& visit) {
  Statement(database_, "SELECT * FROM log ORDER BY id").each([&](const Statement& result) {
    ByteReader in = checked_blob(result);
    visit(result.number(0), get_rows(in));
    return true;
  });
}

Membership LedgerFile::membership() {
  Membership membership;
  Statement(database_, "SELECT * FROM membership WHERE id = 0").each([&](const Statement& result) {
    ByteReader in = checked_blob(result);
    for (auto count = in.get<uint16_t>(); count > 0; --count) membership.current.push_back(in.get<SiteId>());
    while (in.remaining() > 0) membership.previous.push_back(in.get<SiteId>());
    return false;
  });
  Statement(database_, "SELECT * FROM membership WHERE id = 1").each([&](const Statement& result) {
    ByteReader in = checked_blob(result);
    decode_details(in, membership);
    return false;
  });
  return membership;
}

void LedgerFile::set_membership(const Membership& membership) {
  Bytes bytes;
  ByteWriter out(bytes);
  out.put(static_cast<uint16_t>(membership.current.size()));
  for (const SiteId site : membership.current) out.put(site);
  for (const SiteId site : membership.previous) out.put(site);
  Statement(database_, "REPLACE INTO membership VALUES (0, ?, ?)").run(bytes, checksum(bytes));
  bytes = encode_details(membership);
  Statement(database_, "REPLACE INTO membership VALUES (1, ?, ?)").run(bytes, checksum(bytes));
}

}  // namespace sidelink::ledger

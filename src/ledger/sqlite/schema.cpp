#include "ledger/sqlite/schema.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>
#include <set>

namespace sidelink::ledger {
namespace {

constexpr int kFirstVersionAfterChanges = 8;  // none from it on can hold a change of sites that 0.5.0 began
constexpr int kApplicationId = 0x534c4c47;    // "SLLG"

constexpr const char* kVersion1 = R"(
  CREATE TABLE entries (key BLOB PRIMARY KEY, up INTEGER, down INTEGER, checksum INTEGER) WITHOUT ROWID;
  CREATE TABLE car_digests (key BLOB PRIMARY KEY, digest INTEGER) WITHOUT ROWID;
  CREATE TABLE day_digests (key BLOB PRIMARY KEY, digest INTEGER) WITHOUT ROWID;
  CREATE TABLE log (id INTEGER PRIMARY KEY, batch BLOB, checksum INTEGER);
  CREATE TABLE membership (id INTEGER PRIMARY KEY, sites BLOB, checksum INTEGER);
)";

constexpr const char* kAdditions = R"(
  ALTER TABLE entries ADD COLUMN extra BLOB;
  CREATE TABLE outbox (key BLOB PRIMARY KEY, entry BLOB, checksum INTEGER) WITHOUT ROWID;
  CREATE TABLE closed (key BLOB PRIMARY KEY, up INTEGER, down INTEGER, checksum INTEGER, extra BLOB) WITHOUT ROWID;
  CREATE TABLE closed_car_digests (key BLOB PRIMARY KEY, digest INTEGER) WITHOUT ROWID;
  CREATE TABLE closed_day_digests (key BLOB PRIMARY KEY, digest INTEGER) WITHOUT ROWID;
)";

constexpr int kFirstVersionWithRecent = 6;
constexpr const char* kRecent =
    "CREATE TABLE IF NOT EXISTS {}.recent (key BLOB PRIMARY KEY, up INTEGER, down INTEGER, checksum INTEGER, "
    "extra BLOB) WITHOUT ROWID";

constexpr int kFirstVersionWithRuns = 11;
constexpr const char* kRuns = R"(
  CREATE TABLE IF NOT EXISTS {0}.runs (key BLOB PRIMARY KEY, head BLOB, checksum INTEGER) WITHOUT ROWID;
  CREATE TABLE IF NOT EXISTS {0}.blocks (id INTEGER PRIMARY KEY, entries BLOB, checksum INTEGER);
  CREATE TABLE IF NOT EXISTS {0}.marks (id INTEGER PRIMARY KEY, marks BLOB, checksum INTEGER);
  CREATE TABLE IF NOT EXISTS {0}.files (key BLOB PRIMARY KEY, label BLOB, checksum INTEGER) WITHOUT ROWID;
)";

void add_tables(Database& database, const char* tables, const char* where = "main") {
  database.execute(fmt::format(fmt::runtime(tables), where).c_str());
}

// For a file that is only read.
void add_empty_tables(Database& database, const char* tables, const char* name) {
  if (database.value_of(fmt::format("SELECT count(*) FROM sqlite_schema WHERE name = '{}'", name).c_str()) >
      0)
    return;
  database.execute("PRAGMA temp_store = MEMORY");
  add_tables(database, tables, "temp");
}

// Its keys had no section, and its rows no video.
std::vector<Row> get_rows_of_version_1(ByteReader in) {
  std::vector<Row> rows;
  std::array<uint8_t, kKeyBytes - 1> key{};
  while (in.remaining() > 0) {
    const size_t shared = std::min<size_t>(in.get<uint8_t>(), key.size());
    std::ranges::copy(in.get_bytes(key.size() - shared), key.begin() + shared);
    Row& row = rows.emplace_back(Row{{{key[0]}}, in.get_varint(), in.get_varint()});
    std::copy(key.begin() + 1, key.end(), row.key.bytes.begin() + raw(Level::kSection));
  }
  return rows;
}

void migrate_from_version_1(Database& database) {
  std::vector<Row> logged;
  Statement(database, "SELECT * FROM log").each([&](const Statement& result) {
    std::ranges::move(get_rows_of_version_1(checked_blob(result)), std::back_inserter(logged));
    return true;
  });
  Bytes batch;
  ByteWriter out(batch);
  put_rows(out, logged);
  database.execute(kAdditions);
  database.execute("DELETE FROM log");
  if (!batch.empty()) Statement(database, "INSERT INTO log VALUES (1, ?, ?)").run(batch, checksum(batch));
}

void migrate(Database& database, int64_t version) {
  if (version == 1) migrate_from_version_1(database);
  add_tables(database, kRecent);
  add_tables(database, kRuns);
  database.execute("REPLACE INTO entries SELECT * FROM recent; DELETE FROM recent");
  database.execute(fmt::format("PRAGMA user_version = {}", kFileVersion).c_str());
}

// SQLite takes these for the marks of a later SQLite, and would refuse the file for good.
void check_header(const Database& database) {
  const Bytes header = database.header();
  if (header.empty()) return;
  const uint32_t schema_format = ByteReader(ByteView(header).subspan(44)).get<uint32_t>();
  if (header[18] > 2 || header[19] > 2 || schema_format > 4)
    throw_damaged("its header is not one that was written");
}

std::set<Bytes> columns_of(const Database& database) {
  std::set<Bytes> columns;
  Statement(
      database,
      "SELECT t.name || ' ' || c.cid || ' ' || c.name || ' ' || c.type || ' ' || c.pk FROM sqlite_schema t, "
      "pragma_table_info(t.name) c WHERE t.type = 'table' AND t.name NOT LIKE 'sqlite%'")
      .each([&](const Statement& result) {
        const ByteView column = result.blob(0);
        columns.emplace(column.begin(), column.end());
        return true;
      });
  return columns;
}

void check_tables(const Database& database, int64_t version) {
  Database expected;
  expected.execute(kVersion1);
  if (version > 1) expected.execute(kAdditions);
  if (version >= kFirstVersionWithRecent) add_tables(expected, kRecent);
  if (version >= kFirstVersionWithRuns) add_tables(expected, kRuns);
  if (!std::ranges::includes(columns_of(database), columns_of(expected)) ||
      (version == 1 && columns_of(database) != columns_of(expected)))
    throw_damaged("its tables are not those that were written");
}

// No later release will take a number that is far from this one's, or a single bit away.
void check_version(int64_t version) {
  constexpr int64_t kVersionMax = 63;
  constexpr std::array kSkipped{7, 9, 10};
  if (version >= 1 && version <= kFileVersion && std::ranges::count(kSkipped, version) == 0) return;
  if (version < kFileVersion || version > kVersionMax ||
      std::has_single_bit(static_cast<uint64_t>(version ^ kFileVersion)))
    throw_damaged(fmt::format("no release writes format {}", version));
  throw DatabaseError(SQLITE_MISMATCH,
                      fmt::format("its format is version {}, and this release reads versions 1 to {}",
                                  version, kFileVersion));
}

// The sites before such a change follow the present ones. Only the release that began it knows which entries
// have yet to move, so the file must stay one that it can open.
void refuse_unfinished_change(const Database& database) {
  Statement(database, "SELECT * FROM membership WHERE id = 0").each([](const Statement& result) {
    ByteReader in = checked_blob(result);
    in.get_bytes(in.get<uint16_t>() * sizeof(SiteId));
    if (in.remaining() == 0) return false;
    throw DatabaseError(SQLITE_MISMATCH,
                        "an earlier release left it in the middle of a change of sites, and it is unchanged; "
                        "finish that change with that release, and then upgrade");
  });
}

}  // namespace

int open_schema(Database& database, Database::Access access) {
  const bool writing = access == Database::Access::kWrite;
  check_header(database);
  if (writing) {
    database.execute("PRAGMA synchronous = FULL; PRAGMA cache_size = -32768; PRAGMA cell_size_check = ON");
    if (database.value_of("SELECT count(*) FROM sqlite_schema") == 0) {
      database.execute("PRAGMA journal_mode = WAL");
      Transaction transaction(database);
      database.execute(kVersion1);
      database.execute(fmt::format("PRAGMA application_id = {}", kApplicationId).c_str());
      migrate(database, 1);
      transaction.commit();
    }
  }
  if (database.value_of("PRAGMA application_id") != kApplicationId) throw_damaged("it is not a ledger file");
  const int64_t version = database.value_of("PRAGMA user_version");
  check_version(version);
  if (writing) check_tables(database, version);
  if (access != Database::Access::kRead && version < kFirstVersionAfterChanges)
    refuse_unfinished_change(database);
  if (!writing && version < kFirstVersionWithRecent) add_empty_tables(database, kRecent, "recent");
  if (!writing && version < kFirstVersionWithRuns) add_empty_tables(database, kRuns, "runs");
  if (version == kFileVersion || (!writing && version > 1)) return static_cast<int>(version);
  if (!writing) database = database.temporary_copy();
  Transaction transaction(database);
  migrate(database, version);
  transaction.commit();
  return static_cast<int>(version);
}

uint64_t checksum(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

ByteReader checked_blob(const Statement& result) {
  const ByteView bytes = result.blob(1);
  if (checksum(bytes) != result.number(2)) throw_damaged("a record fails its checksum");
  return ByteReader(bytes);
}

std::vector<Row> logged_batch(const Statement& result) {
  ByteReader in = checked_blob(result);
  return get_rows(in);
}

}  // namespace sidelink::ledger

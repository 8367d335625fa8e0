#include "ledger/sqlite/log.h"

#include "ledger/sqlite/schema.h"

namespace sidelink::ledger {
namespace {

// A batch of an earlier release has whole rows, and begins with a zero.
constexpr uint8_t kHasNames = 0xff;

using Keys = std::array<std::vector<std::optional<RowKey>>, kShards>;  // by name

std::vector<Row> get_named_rows(ByteReader& in, Keys& keys) {
  std::vector<Row> rows;
  for (RowKey named_last; in.remaining() > 0;) {
    const uint64_t name_and_new = in.get_varint();
    const uint64_t name = name_and_new / 2;
    if (name_and_new % 2 == 1) {
      named_last = rows.emplace_back(get_fresh_row(in, named_last)).key;
      auto& of_shard = keys[named_last.shard()];
      if (name >= of_shard.size()) of_shard.resize(name + 1);
      of_shard[name] = named_last;
      continue;
    }
    const auto& of_shard = keys[in.get<Shard>()];
    const std::optional<RowKey> key = name < of_shard.size() ? of_shard[name] : std::nullopt;
    Row row{key.value_or(RowKey{})};
    get_totals(in, row);
    if (key) rows.push_back(std::move(row));
  }
  return rows;
}

}  // namespace

Bytes batch_for_log(std::span<const StoreJob> jobs, LiveRows& live) {
  Bytes batch;
  ByteWriter out(batch);
  RowKey named_last;
  for (const StoreJob& job : jobs) {
    if (job.kind != StoreJob::Kind::kSave) continue;
    for (const Row& row : job.rows) live.prefetch(row.key);
    for (const Row& row : job.rows) {
      if (row.key.section() != Section::kEntries) continue;
      if (batch.empty()) out.put(kHasNames);
      const auto [name, is_new] = live.name(row.key);
      out.put_varint(2 * uint64_t{name} + (is_new ? 1 : 0));
      if (is_new) {
        put_fresh_row(out, row, std::exchange(named_last, row.key));
      } else {
        out.put(row.key.shard());
        put_totals(out, row);
      }
    }
  }
  return batch;
}

void read_log(Database& database, const std::function<void(uint64_t, std::span<const Row>)>& visit) {
  Keys keys;
  Statement(database, "SELECT * FROM log ORDER BY id").each([&](const Statement& result) {
    ByteReader in = checked_blob(result);
    const bool has_names = ByteReader(in).get<uint8_t>() == kHasNames;
    in.get_bytes(has_names ? 1 : 0);
    visit(result.number(0), has_names ? get_named_rows(in, keys) : get_rows(in));
    return true;
  });
}

const LiveRows& LogReader::entries() {
  const std::pair ends(database_.value_of("SELECT min(id) FROM log"),
                       database_.value_of("SELECT max(id) FROM log"));
  if (entries_ && ends == ends_) return *entries_;
  auto entries = std::make_unique<LiveRows>();
  read_log(database_, [&](uint64_t, std::span<const Row> rows) {
    entries->add(rows);
    ++batches_read_;
  });
  ends_ = ends;
  return *(entries_ = std::move(entries));
}

}  // namespace sidelink::ledger

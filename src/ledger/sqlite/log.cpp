#include "ledger/sqlite/log.h"

#include "base/parallel.h"
#include "ledger/sqlite/schema.h"

namespace sidelink::ledger {
namespace {

// A batch of an earlier release has whole rows, and begins with a zero.
constexpr uint8_t kHasNames = 0xff;

using Keys = std::array<std::vector<std::optional<RowKey>>, kShards>;  // by name

// It gives only the rows of those shards.
std::vector<Row> get_batch(ByteView batch, const ShardSet& shards, Keys& keys) {
  ByteReader in(batch);
  std::vector<Row> rows;
  if (ByteReader(in).get<uint8_t>() != kHasNames) {
    rows = get_rows(in);
    std::erase_if(rows, [&](const Row& row) { return !shards[row.key.shard()]; });
    return rows;
  }
  in.get<uint8_t>();
  for (RowKey named_last; in.remaining() > 0;) {
    const uint64_t name_and_new = in.get_varint();
    const uint64_t name = name_and_new / 2;
    if (name_and_new % 2 == 1) {
      Row row = get_fresh_row(in, named_last);
      named_last = row.key;
      if (!shards[row.key.shard()]) continue;
      auto& of_shard = keys[row.key.shard()];
      if (name >= of_shard.size()) of_shard.resize(name + 1);
      of_shard[name] = rows.emplace_back(std::move(row)).key;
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
    live.prefetch(job.rows);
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

void read_log(Database& database, const std::function<void(uint64_t, std::span<const Row>)>& visit,
              size_t threads) {
  std::vector<std::pair<uint64_t, Bytes>> batches;
  Keys keys;
  Statement(database, "SELECT * FROM log ORDER BY id").each([&](const Statement& result) {
    const ByteView batch = checked_blob(result).get_rest();
    if (threads > 1) {
      batches.emplace_back(result.number(0), Bytes(batch.begin(), batch.end()));
    } else {
      visit(result.number(0), get_batch(batch, ~ShardSet(), keys));
    }
    return true;
  });
  std::ignore = for_each_index(batches.empty() ? 0 : threads, threads, [&](size_t lane) {
    ShardSet shards;
    for (size_t shard = 0; shard < kShards; ++shard) shards[shard] = mix(shard) % threads == lane;
    Keys own;
    for (const auto& [id, batch] : batches) visit(id, get_batch(batch, shards, own));
    return Result<>();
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

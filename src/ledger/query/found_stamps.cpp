#include "ledger/query/found_stamps.h"

#include "ledger/rows/stamps.h"

namespace sidelink::ledger {
namespace {

// Nothing is written back, since a stamp must not reach a home ahead of what it stands for.
Result<std::vector<Row>> read_days(const Layout& layout, Shard shard, Day first, Day last,
                                   const AskSite& ask) {
  std::vector<Row> rows;
  std::vector<Row> not_written_back;
  const Question question{
      layout.fingerprint(), shard, {.day_first = first, .day_last = last, .section = Section::kLosses}};
  return read_rows(layout, question, ask, append_to(rows), &not_written_back).map([&] {
    return std::move(rows);
  });
}

}  // namespace

void FoundStamps::narrow_to(const FoundStamps& other) {
  std::erase_if(counts, [&](const auto& stamp) { return !other.counts.contains(stamp.first); });
  for (auto& [name, count] : counts) count = std::min(count, other.counts.at(name));
  starts.insert(other.starts.begin(), other.starts.end());
  start_count = starts.size();
}

Result<FoundStamps> read_every_stamp(const Layout& layout, Shard shard, const AskSite& ask) {
  const Day day = stamp_key(shard, 0).day();
  return read_days(layout, shard, day, day, ask).map([](const std::vector<Row>& rows) {
    FoundStamps found;
    for (const Row& row : rows) {
      if (is_beginning(row.key)) {
        found.starts.insert(static_cast<uint32_t>(mark_of(row.key).serial));
      } else {
        found.counts[stamp_name(row.key)] = row.up;
      }
    }
    found.start_count = found.starts.size();
    return found;
  });
}

// They are among the losses, under the statement's day. The mark has its ballot and the stamp's name.
std::vector<Row> rows_of_found(Shard shard, const Proposal& statement, const FoundStamps& found) {
  std::vector<Row> rows;
  if (!is_plausible(statement.day) || found.counts.empty()) return rows;
  const auto add = [&](uint32_t name, uint64_t count, size_t part = 0) {
    rows.push_back({with_mark(car_day_key(shard, Section::kLosses, statement.day),
                              {static_cast<uint16_t>(part), statement.statement, name}),
                    count});
  };
  for (const auto& [name, count] : found.counts) add(name, count);
  // Two backups that found different starts must not share a row, of which a merge would keep one payload.
  size_t part = 0;
  for (const uint32_t start : found.starts) part += mix(start);
  const auto add_part = [&] { add(kBeginnings, found.start_count + 1, part++); };
  add_part();
  for (const uint32_t start : found.starts) {
    if (rows.back().payload.size() + sizeof start > kRowPayloadBytesMax) add_part();
    ByteWriter(rows.back().payload).put(start);
  }
  return rows;
}

StreamId statement_of_found(const Row& row) { return statement_id(row.key.day(), mark_of(row.key).serial); }

Result<std::map<StreamId, FoundStamps>> read_found_stamps(const Layout& layout, Shard shard,
                                                          const AskSite& ask) {
  return read_days(layout, shard, kFirstPlausibleDay, kLastPlausibleDay, ask)
      .map([](const std::vector<Row>& rows) {
        std::map<StreamId, FoundStamps> all;
        for (const Row& row : rows) {
          const Mark mark = mark_of(row.key);
          FoundStamps& found = all[statement_of_found(row)];
          if (mark.tag != kBeginnings) {
            found.counts[mark.tag] = row.up;
            continue;
          }
          found.start_count =
              std::max(found.start_count == SIZE_MAX ? 0 : found.start_count, size_t{row.up - 1});
          for (ByteReader in(row.payload); in.ok() && in.remaining() > 0;)
            found.starts.insert(in.get<uint32_t>());
        }
        return all;
      });
}

}  // namespace sidelink::ledger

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

Result<StampCounts> read_every_stamp(const Layout& layout, Shard shard, const AskSite& ask) {
  const Day day = stamp_key(shard, 0).day();
  return read_days(layout, shard, day, day, ask).map([](const std::vector<Row>& rows) {
    StampCounts counts;
    for (const Row& row : rows) {
      if (!is_beginning(row.key)) counts[stamp_name(row.key)] = row.up;
    }
    return counts;
  });
}

// They are among the losses, under the statement's day. The mark has its ballot and the stamp's name.
std::vector<Row> rows_of_found(Shard shard, const Proposal& statement, const StampCounts& found) {
  std::vector<Row> rows;
  if (!is_plausible(statement.day)) return rows;
  for (const auto& [name, count] : found) {
    RowKey key = marked_key(shard, Section::kLosses, {.serial = statement.statement, .tag = name});
    std::copy_n(car_day_key(shard, Section::kLosses, statement.day).bytes.begin(), raw(Level::kDay),
                key.bytes.begin());
    rows.push_back({key, count});
  }
  return rows;
}

Result<std::map<StreamId, StampCounts>> read_found_stamps(const Layout& layout, Shard shard,
                                                          const AskSite& ask) {
  return read_days(layout, shard, kFirstPlausibleDay, kLastPlausibleDay, ask)
      .map([](const std::vector<Row>& rows) {
        std::map<StreamId, StampCounts> found;
        for (const Row& row : rows) {
          const Mark mark = mark_of(row.key);
          found[statement_id(row.key.day(), mark.serial)][mark.tag] = row.up;
        }
        return found;
      });
}

}  // namespace sidelink::ledger

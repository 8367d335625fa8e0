#include "ledger/rows/store.h"

namespace sidelink::ledger {

Result<std::vector<Summary>> RowSource::cars(std::span<const KeyRange> ranges) const {
  PageBuilder page({.level = Level::kCar, .limit = SIZE_MAX});
  return scan(ranges, [&](const Row& row) { page.add(row); }).map([&] { return page.take().summaries; });
}

Result<DayFile> RowSource::day_file(Shard /*shard*/, StreamId statement) const {
  return fail("it has no file of {}", to_string(day_of(statement)));
}

Result<> Store::save_day(Bytes file) {
  return DayFile::of(std::move(file)).and_then([&](const DayFile& opened) {
    return opened.check().and_then([&] { return opened.rows(); }).and_then([&](std::vector<Row> rows) {
      return save(std::move(rows));
    });
  });
}

bool PageBuilder::add(const Row& row) {
  if (listing_.level != Level::kEntry) return add(Summary{row.key, digest(row)});
  constexpr size_t kEntryBytesUsual = 14;
  page_.more = weight_ >= listing_.limit;
  if (page_.more) return false;
  page_.rows.push_back(row);
  weight_ += 1 + row.payload.size() / kEntryBytesUsual;
  return true;
}

bool PageBuilder::add(const Summary& part) {
  std::vector<Summary>& summaries = page_.summaries;
  if (summaries.empty() ||
      std::memcmp(summaries.back().key.bytes.data(), part.key.bytes.data(), raw(listing_.level)) != 0) {
    page_.more = summaries.size() == listing_.limit;
    if (page_.more) return false;
    summaries.push_back({branch(part.key, listing_.level).first, 0});
  }
  summaries.back().digest ^= part.digest;
  return true;
}

}  // namespace sidelink::ledger

// Writes a backup with one shard's January 2027, for tests that need a large ledger.
#include <fmt/core.h>

#include "ledger/sqlite/backup.h"

using namespace sidelink;
using namespace sidelink::ledger;

namespace {

constexpr size_t kCars = 156;  // a shard's part of 40,000
constexpr int kDays = 31;

Result<> write_month(uint64_t entries_per_car_day, const RowSink& take) {
  using namespace std::chrono;
  for (int day = 0; day < kDays; ++day) {
    std::vector<Row> rows;
    for (uint32_t car = 1; rows.size() < kCars * entries_per_car_day; ++car) {
      if (shard_of(CarId{car}) != 0) continue;
      for (uint64_t i = 0; i < entries_per_car_day; ++i) {
        const StreamId stream = make_stream_id(sys_days{2027y / January / 1} + days{day}, mix(i));
        rows.push_back(to_row({{CarId{car}, stream, SiteId{0}, Side::kCar, WriterId{mix(car)}}, 1000, 2000}));
      }
    }
    normalize(rows);
    if (Result<> taken = take(rows); !taken) return taken;
  }
  return {};
}

}  // namespace

int main(int count, char** words) {
  if (count != 3) {
    fmt::print(stderr, "usage: seed_backup FILE ENTRIES_PER_CAR_DAY\n");
    return 2;
  }
  const uint64_t entries = std::strtoull(words[2], nullptr, 10);
  const Result<size_t> written =
      write_backup(words[1], [&](const RowSink& take) { return write_month(entries, take); });
  if (!written) fmt::print(stderr, "{}\n", written.error().message);
  return written ? 0 : 1;
}

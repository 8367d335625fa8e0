// A city of five homes in which days are closed, and writers who keep running totals.
#pragma once

#include <gmock/gmock.h>

#include "ledger/closing/closer.h"
#include "ledger/model_city.h"
#include "ledger/query/bill.h"
#include "ledger/query/read.h"

namespace sidelink::ledger {

inline constexpr CarId kCar{7};
inline constexpr Shard kShard = shard_of(kCar);
inline constexpr Grouping kBySite{.stream = false};

inline Day day(int number) { return Day{std::chrono::days{21'000 + number}}; }

inline LedgerEntry count(int on, Side side, uint64_t up, uint64_t down, uint64_t stream = 1,
                         CarId car = kCar) {
  return {{car, make_stream_id(day(on), stream << 16), site(0), side, WriterId{stream}}, up, down};
}

// As cars of release 0.3.0 send it.
inline LedgerEntry seal(int on) {
  return {{kCar, make_stream_id(day(on), 0), kNoSite, Side::kCar, WriterId{1}}};
}

inline BillLine sum_of(const std::vector<BillLine>& lines) {
  Bill total({false, false, false, false});
  total.add(BillLine{});
  for (const BillLine& line : lines) total.add(line);
  return total.take().front();
}

class Writers {
 public:
  // Gives the entry as its writer would then submit it.
  LedgerEntry add(const EntryKey& key, uint64_t up, uint64_t down, uint64_t frames = 0) {
    LedgerEntry& entry = entries.try_emplace(key, LedgerEntry{key}).first->second;
    entry = {key, entry.up + up, entry.down + down, {.due = entry.video.due + frames}};
    return entry;
  }

  std::map<EntryKey, LedgerEntry> entries;
};

class Closing : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(city_.run_until([&] { return city_.all_ready(); }, 10s));
  }

  void save(std::vector<LedgerEntry> entries) {
    const Ticket ticket = city_.submit(site(0), std::move(entries));
    ASSERT_TRUE(city_.run_until([&] { return city_.saved(ticket); }, 5s));
  }
  void close(int first, int last, bool archived = true) {
    for (int number = first; number <= last; ++number) {
      ASSERT_TRUE(close_days(layout_, kShard, std::array{day(number)}, city_.entropy, city_.ask()).value());
      ASSERT_TRUE(!archived || mark_archived(layout_, kShard, std::array{day(number)}, city_.ask()));
    }
    city_.run_for(25s);  // for every home to copy the statement, and drop what it can
  }
  Result<std::vector<BillLine>> lines(int first, int last, const Grouping& by = kBySite) {
    return read_bill(layout_, {day(first), day(last), kCar}, by, city_.ask());
  }
  BillLine total(int first, int last) { return sum_of(lines(first, last).value()); }
  size_t rows_held(Section section, int on) const {
    size_t rows = 0;
    for (const auto& [id, node] : city_.nodes) {
      for (const auto& [key, row] : node.disk.totals)
        rows += key.section() == section && key.day() == day(on) ? 1 : 0;
    }
    return rows;
  }

  ModelCity city_{5, 1};
  const Layout layout_{first_sites(5)};
};

}  // namespace sidelink::ledger

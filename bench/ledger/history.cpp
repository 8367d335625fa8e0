#include "ledger/history.h"

#include "ledger/query/bill.h"
#include "ledger/query/packing.h"
#include "ledger/sqlite/ledger_file.h"

namespace sidelink::bench {
namespace {

using namespace ledger;

constexpr uint64_t kSites = 60;
// Older days all repeat the first, which is much quicker and takes the same room.
constexpr int kDaysRead = 31;
constexpr Ballot kBallot = kFirstKeepingBallot;

// Each stream is a drive of its own, and so has a new writer. Each car both sends and watches, with 6% of the
// stream's bytes on cellular, and the two ends 0.1% apart.
std::vector<Row> entries_of(CarId car, Day day, uint64_t streams, uint64_t power_cuts, Entropy& entropy) {
  std::vector<Row> rows;
  const auto add = [&](const LedgerEntry& entry) { rows.push_back(to_row(entry)); };
  for (uint64_t stream = 0; stream < streams; ++stream) {
    const WriterId drive{entropy.next()};
    for (uint64_t site = 0; site < kSites; ++site) {
      const auto about = [&](uint64_t mean) { return mean / 2 + entropy.next() % (mean + 1); };
      const uint64_t seconds = about(86'400 / kSites / streams);
      const uint64_t up = about(15'000 * seconds);
      const uint64_t down = about(15'000 * seconds);
      const StreamId id = make_stream_id(day, mix(uint64_t{raw(car)} << 32 | stream));
      const Video video{30 * seconds, 30 * seconds - about(seconds), about(2 * seconds),
                        about(500'000 * seconds)};
      const uint64_t forgotten = stream < power_cuts && site == stream % kSites ? up / 100 : 0;
      add({{car, id, SiteId(site), Side::kCar, drive}, up - forgotten, down - about(down / 1000), video});
      add({{car, id, SiteId(site), Side::kRelay, WriterId{entropy.next()}}, up - about(up / 1000), down});
      if (forgotten > 0) add({{car, id, SiteId(site), Side::kCarriedOn, drive}, up});
    }
  }
  normalize(rows);
  return rows;
}

RowKey moved_to(Day day, const RowKey& key) {
  EntryKey moved = to_entry_key(key);
  moved.stream = on_day(moved.stream, day);
  return to_key(moved, key.section());
}

}  // namespace

// Day after day, as a relay gets them, which decides how full SQLite's pages are.
std::map<Day, uint64_t> seed_history(const History& history, const std::filesystem::path& file) {
  LedgerFile ledger(file, Database::Access::kWrite);
  ledger.database().execute("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF");
  SeededEntropy entropy(1);
  std::map<Day, uint64_t> billed;
  std::map<CarId, std::vector<Row>> first_closed;
  for (int age = history.closed_days + kOpenDays; age >= 0; --age) {
    const Day day = history.today - age * kOneDay;
    Transaction transaction(ledger.database());
    for (const CarId car : history.cars) {
      const std::array ballot{ballot_row(shard_of(car), kBallot, CloseStage::kArchived, {day, kBallot})};
      if (age > kOpenDays) ledger.merge(ballot);
      std::vector<Row>& packed = first_closed[car];
      if (age > kDaysRead && !packed.empty()) {
        for (Row& row : packed) row.key = moved_to(day, row.key);
        ledger.merge(packed);
        continue;
      }
      const std::vector<Row> entries =
          entries_of(car, day, age > 0 ? history.streams : 1, history.power_cuts, entropy);
      billed[day] += lines_of(entries, {false, false, false, false}).at(0).billed.total();
      ledger.merge(age <= kOpenDays ? entries : packed = pack(car, statement_id(day, kBallot), entries));
    }
    transaction.commit();
  }
  return billed;
}

}  // namespace sidelink::bench

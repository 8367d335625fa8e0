#include "ledger/history.h"

#include "ledger/bill.h"
#include "ledger/late_entries.h"
#include "ledger/packing.h"
#include "ledger/sqlite/ledger_file.h"

namespace sidelink::bench {
namespace {

using namespace ledger;

constexpr uint64_t kSites = 60;
constexpr Ballot kBallot = uint64_t{1} << 32;
constexpr int kDetailDays = kSettlingTime.count() + kLaterReports;

// Each car both sends and watches, with 6% of the stream's bytes on cellular, and the two ends 0.1% apart.
std::vector<Row> entries_of(CarId car, Day day, uint64_t streams, Entropy& entropy) {
  std::vector<Row> rows;
  for (uint64_t stream = 0; stream < streams; ++stream) {
    for (uint64_t site = 0; site < kSites; ++site) {
      const auto about = [&](uint64_t mean) { return mean / 2 + entropy.next() % (mean + 1); };
      const uint64_t seconds = about(86'400 / kSites / streams);
      const uint64_t up = about(15'000 * seconds);
      const uint64_t down = about(15'000 * seconds);
      const StreamId id = make_stream_id(day, mix(uint64_t{raw(car)} << 32 | stream));
      const Video video{30 * seconds, 30 * seconds - about(seconds), about(2 * seconds),
                        about(500'000 * seconds)};
      rows.push_back(to_row({{car, id, SiteId(site), Side::kCar, WriterId{mix(raw(car))}},
                             up,
                             down - about(down / 1000),
                             video}));
      rows.push_back(
          to_row({{car, id, SiteId(site), Side::kRelay, WriterId{mix(site)}}, up - about(up / 1000), down}));
    }
  }
  normalize(rows);
  return rows;
}

}  // namespace

// Day after day, as a relay gets them, which decides how full SQLite's pages are.
std::map<Day, uint64_t> seed_history(const History& history, const std::filesystem::path& file) {
  LedgerFile ledger(file, Database::Access::kWrite);
  ledger.database().execute("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF");
  SeededEntropy entropy(1);
  std::map<Day, uint64_t> billed;
  for (int age = history.closed_days + kOpenDays; age >= 0; --age) {
    const Day day = history.today - age * kOneDay;
    const StreamId id = statement_id(day, kBallot);
    const bool detailed = age <= kOpenDays + kDetailDays;
    Transaction transaction(ledger.database());
    for (const CarId car : history.cars) {
      // A statement is the same for any number of streams.
      const std::vector<Row> entries =
          entries_of(car, day, detailed && age > 0 ? history.streams : 1, entropy);
      Bill bill({.stream = false});
      for (const Row& entry : entries) bill.add(entry);
      const std::vector<BillLine> lines = bill.take();
      for (const BillLine& line : lines) billed[day] += line.billed.total();
      if (age <= kOpenDays) {
        ledger.merge(entries);
        continue;
      }
      ledger.merge(std::array{ballot_row(shard_of(car), day, kBallot, CloseStage::kArchived, {kBallot, {}})});
      ledger.merge(pack_statement(car, id, lines));
      if (detailed) ledger.merge(pack_details(car, id, entries));
    }
    transaction.commit();
  }
  return billed;
}

}  // namespace sidelink::bench

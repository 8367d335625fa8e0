#include "ledger/history.h"

#include "ledger/bill.h"
#include "ledger/packing.h"
#include "ledger/sqlite/ledger_file.h"
#include "ledger/tallies.h"

namespace sidelink::bench {
namespace {

using namespace ledger;

constexpr uint64_t kSites = 60;
constexpr Ballot kBallot = kFirstTallyingBallot;

// Each stream is a drive of its own, and so has a new writer. Each car both sends and watches, with 6% of the
// stream's bytes on cellular, and the two ends 0.1% apart.
std::vector<Row> entries_of(CarId car, Day day, uint64_t streams, Entropy& entropy) {
  std::vector<Row> rows;
  std::array<Tally, kSites> of_relays;
  for (Tally& tally : of_relays) tally.name = static_cast<uint32_t>(entropy.next()) | 2;
  const auto add = [&](LedgerEntry entry, Tally& tally) {
    entry.tally = tally = {tally.name, tally.up + entry.up, tally.down + entry.down};
    rows.push_back(to_row(entry));
  };
  for (uint64_t stream = 0; stream < streams; ++stream) {
    const WriterId drive{entropy.next()};
    Tally of_drive{kOwnTally};
    for (uint64_t site = 0; site < kSites; ++site) {
      const auto about = [&](uint64_t mean) { return mean / 2 + entropy.next() % (mean + 1); };
      const uint64_t seconds = about(86'400 / kSites / streams);
      const uint64_t up = about(15'000 * seconds);
      const uint64_t down = about(15'000 * seconds);
      const StreamId id = make_stream_id(day, mix(uint64_t{raw(car)} << 32 | stream));
      const Video video{30 * seconds, 30 * seconds - about(seconds), about(2 * seconds),
                        about(500'000 * seconds)};
      add({{car, id, SiteId(site), Side::kCar, drive}, up, down - about(down / 1000), video}, of_drive);
      add({{car, id, SiteId(site), Side::kRelay, WriterId{entropy.next()}}, up - about(up / 1000), down},
          of_relays[site]);
    }
  }
  normalize(rows);
  return rows;
}

struct Sums {
  std::vector<BillLine> lines;
  std::vector<Row> tallies;
};

Sums sums_of(std::span<const Row> entries) {
  Bill bill({.stream = false});
  for (const Row& entry : entries) bill.add(entry);
  return {bill.take(), tally_up(entries)};
}

void move_to(Day day, std::vector<Row>& tallies) {
  for (Row& row : tallies) {
    EntryKey key = to_entry_key(row.key);
    key.stream = on_day(key.stream, day);
    row.key = to_key(key);
  }
}

}  // namespace

// Day after day, as a relay gets them, which decides how full SQLite's pages are.
std::map<Day, uint64_t> seed_history(const History& history, const std::filesystem::path& file) {
  LedgerFile ledger(file, Database::Access::kWrite);
  ledger.database().execute("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF");
  SeededEntropy entropy(1);
  std::map<Day, uint64_t> billed;
  std::map<CarId, Sums> last_sums;
  for (int age = history.closed_days + kOpenDays; age >= 0; --age) {
    const Day day = history.today - age * kOneDay;
    const StreamId id = statement_id(day, kBallot);
    const bool detailed = age <= kOpenDays + kDetailsLast.count();
    Transaction transaction(ledger.database());
    for (const CarId car : history.cars) {
      // The days without details all repeat the first, which is much quicker and takes the same room.
      Sums& sums = last_sums[car];
      std::vector<Row> entries;
      if (detailed || sums.lines.empty()) {
        entries = entries_of(car, day, age > 0 ? history.streams : 1, entropy);
        sums = sums_of(entries);
      }
      move_to(day, sums.tallies);
      for (const BillLine& line : sums.lines) billed[day] += line.billed.total();
      if (age <= kOpenDays) {
        ledger.merge(entries);
        continue;
      }
      ledger.merge(std::array{ballot_row(shard_of(car), day, kBallot, CloseStage::kArchived, {kBallot, {}})});
      ledger.merge(pack_statement(car, id, sums.lines));
      if (detailed) ledger.merge(pack_details(car, id, entries, ClosedDays()));
      ledger.merge(pack_tallies(car, id, sums.tallies));
    }
    transaction.commit();
  }
  return billed;
}

}  // namespace sidelink::bench

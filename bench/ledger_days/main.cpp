// Writes a backup with the days of an uneven fleet, and prints the bytes that it bills. Closed days have the
// manifests that `sidelink ledger close` writes, without which a bill would skip their check.
#include <CLI/CLI.hpp>
#include <cmath>
#include <random>

#include "ledger/query/bill.h"
#include "ledger/query/packing.h"
#include "ledger/sqlite/backup.h"
#include "wire/city_file.h"

namespace sidelink::bench {
namespace {

using namespace ledger;

struct Options {
  std::string file;
  uint32_t cars = 4000;
  size_t shards = kShards;
  ShardSet kept = ~ShardSet();
  int closed_days = 0;
  int open_days = 1;
  int days_ago = 0;
  double streams = 30;
};

// A stream lasts 20 s on average, uses two or three sites of a metro, and has a session at each for 25 s.
void add_stream(std::vector<Row>& rows, EntryKey key, uint64_t metro, std::mt19937_64& dice) {
  const double seconds = 2 + std::exponential_distribution(1 / 18.0)(dice);
  const bool sends = dice() % 4 == 0;
  const uint64_t sites = seconds > 8 ? 3 : 2;
  const uint64_t sessions = 1 + static_cast<uint64_t>(seconds / 25);
  const auto about = [&](double rate) {
    return static_cast<uint64_t>(rate * seconds / static_cast<double>(sites) *
                                 std::uniform_real_distribution(0.2, 1.8)(dice));
  };
  for (uint64_t i = 0, first = dice() % 3; i < sites; ++i) {
    key.site = static_cast<SiteId>(3 * metro + (first + i) % 3);
    const uint64_t up = 300 + about(sends ? 14'000 : 400);
    const uint64_t down = 200 + about(sends ? 900 : 5'000);
    const auto frames = static_cast<uint64_t>(30 * seconds);
    Video video;
    if (i == 0 && sends) video = {.stream_bytes = about(1.5e6), .stream_spend = about(90'000)};
    if (i == 0 && !sends) video = {.due = frames, .shown = frames - about(2), .rescued = about(6)};
    rows.push_back(to_row({key, up, down, video}));
    for (uint64_t each = 0; each < sessions; ++each)
      rows.push_back(to_row(
          {{key.car, key.stream, key.site, Side::kRelay, WriterId{dice()}}, up / sessions, down / sessions}));
  }
}

// A car's number of streams is log-normal, and one car in a hundred is a taxi with fifteen times as many. A
// car is parked on one day in five.
std::vector<Row> entries_of(CarId car, Day day, double streams_mean) {
  std::mt19937_64 own(mix(raw(car)));
  const double usual = streams_mean / (0.8 * 1.14) * std::lognormal_distribution(-0.32, 0.8)(own);
  const double mean = own() % 100 == 0 ? 15 * usual : usual;
  const uint64_t metro = own() % 10;
  std::mt19937_64 dice(mix(mix(raw(car)) + day.time_since_epoch().count()));
  std::vector<Row> rows;
  if (dice() % 5 == 0) return rows;
  WriterId drive{dice()};
  for (int left = std::poisson_distribution(mean)(dice); left > 0; --left) {
    if (dice() % 10 == 0) drive = WriterId{dice()};
    add_stream(rows, {car, make_stream_id(day, dice()), {}, Side::kCar, drive}, metro, dice);
  }
  normalize(rows);
  return rows;
}

Result<> write_shard(Shard shard, std::span<const CarId> cars, const Options& options, const RowSink& take,
                     uint64_t& billed) {
  const Day today = std::chrono::floor<std::chrono::days>(std::chrono::system_clock::now());
  uint64_t basis = 1;
  const int last_closed = options.days_ago + options.open_days;
  for (int age = last_closed + options.closed_days - 1; age >= options.days_ago; --age) {
    const Day day = today - age * kOneDay;
    const Ballot ballot = kFirstKeepingBallot + (Ballot{1} << 32) + mix(age) % 1'000'000'007;
    Manifest manifest{.made = WallTime{day + kOneDay}, .basis = basis};
    std::vector<Row> rows;
    for (const CarId car : cars) {
      std::vector<Row> own = entries_of(car, day, options.streams);
      if (own.empty()) continue;
      billed += lines_of(own, {false, false, false, false}).at(0).billed.total();
      if (age >= last_closed) own = pack(car, statement_id(day, ballot), own);
      for (const Row& row : own) manifest.weight += row.key.section() == Section::kLegs ? 0 : weight_of(row);
      std::ranges::move(own, std::back_inserter(rows));
    }
    if (age >= last_closed)
      rows.push_back(ballot_row(shard, ballot, CloseStage::kArchived, {day, ballot, manifest}));
    basis += mix(raw(statement_id(day, ballot)));
    normalize(rows);
    if (Result<> taken = take(rows); !taken) return taken;
  }
  return {};
}

Result<> write_all(const Options& options, const RowSink& take) {
  std::vector<std::vector<CarId>> cars(kShards);
  for (uint32_t car = 1; car <= options.cars; ++car) {
    if (const Shard shard = shard_of(CarId{car}); shard < options.shards && options.kept[shard])
      cars[shard].push_back(CarId{car});
  }
  uint64_t billed = 0;
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (Result<> written = write_shard(shard, cars[shard], options, take, billed); !written) return written;
  }
  fmt::print("{}\n", billed);
  return {};
}

}  // namespace
}  // namespace sidelink::bench

int main(int argc, char** argv) {
  sidelink::bench::Options options;
  CLI::App app("Writes a backup of an uneven fleet.");
  app.add_option("file", options.file)->required();
  app.add_option("--cars", options.cars, "In the fleet, numbered from 1");
  app.add_option("--shards", options.shards, "Only the cars of this many shards have bytes");
  app.add_option("--closed-days", options.closed_days, "Before the open ones");
  app.add_option("--open-days", options.open_days);
  app.add_option("--days-ago", options.days_ago, "Of the last day");
  app.add_option("--streams", options.streams, "Of a car in a day, on average. 30 make 200 entries");
  std::string city;
  uint16_t site = 0;
  app.add_option("--site", site, "Only the cars of its shards have bytes")
      ->needs(app.add_option("--city", city));
  CLI11_PARSE(app, argc, argv);
  if (!city.empty())
    options.kept = sidelink::ledger::layout_of(sidelink::wire::load_city(city).value())
                       .shards_of(sidelink::SiteId{site});
  const auto written = sidelink::ledger::write_backup(
      options.file, [&](const auto& take) { return sidelink::bench::write_all(options, take); });
  if (!written) fmt::print(stderr, "ledger_days: {}\n", written.error().message);
  return written ? 0 : 1;
}

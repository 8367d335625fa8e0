// One store that is a home of every shard, as in a metro of five sites or fewer, early or late in a day.
// Other homes compare each shard with it, as they do in a city. At the end every total is checked.
#include <absl/container/flat_hash_map.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <deque>
#include <thread>

#include "ledger/sqlite/sqlite_store.h"
#include "node/io/clock.h"
#include "quantile.h"
#include "usage.h"

namespace sidelink::bench {
namespace {

using namespace ledger;

constexpr Day kToday = std::chrono::year{2027} / 4 / 1;
constexpr size_t kRowsPerJob = 64;
constexpr double kComparisonsPerSecond = kShards / 5.0;  // each 10 s, a home asks once and is asked once

struct Options {
  std::string folder;
  uint32_t cars = 100'000;
  uint64_t earlier = 120;
  double rate = 130'000;
  double warm_seconds = 130;
  double seconds = 130;
};

class Load {
 public:
  explicit Load(const Options& options)
      : options_(options), store_(open_sqlite_store({options.folder}).value()) {
    for (size_t shard = 0; shard < kShards; ++shard) {
      std::vector<Row> rows;
      for (uint32_t car = 0; car < options.cars; ++car) {
        for (uint64_t i = 0; shard_of(CarId{car}) == shard && i < options.earlier; ++i)
          rows.push_back(row_of(car, ~(i / 2), static_cast<Side>(i % 2), 250'000));
      }
      earlier_bytes_ += 250'000 * rows.size();
      SIDELINK_ASSERT(store_->save(std::move(rows)).has_value());
    }
    sync();
    began_ = node::system_now();
  }

  // Gives each save's wait in milliseconds, from when it was due.
  std::vector<double> run_until(double end) {
    std::vector<double> waits;
    for (double now = 0; (now = elapsed()) < end || !due_.empty(); std::this_thread::sleep_for(1ms)) {
      while (next_due() < std::min(now, end) && due_.size() < 4096) save();
      for (; static_cast<double>(compared_) < std::min(now, end) * kComparisonsPerSecond; ++compared_) {
        store_->submit(
            {.kind = StoreJob::Kind::kList, .listing = {shard_range(compared_ % kShards), Level::kDay, 64}},
            {});
        due_.emplace_back();
      }
      for (; const std::optional<StoreOutcome> outcome = store_->poll({}); due_.pop_front()) {
        SIDELINK_ASSERT(outcome->ok);
        if (const std::optional<double> due = due_.front()) waits.push_back(1e3 * (now - *due));
      }
    }
    return waits;
  }

  bool totals_are_right() const {
    uint64_t left = earlier_bytes_;
    for (const auto& [key, bytes] : totals_) left += bytes;
    const KeyRange all = all_keys();
    return store_->scan({&all, 1}, [&](const Row& row) { left -= row.up; }) && left == 0;
  }

 private:
  static Row row_of(uint32_t car, uint64_t leg, Side side, uint64_t bytes) {
    const StreamId stream = make_stream_id(kToday, mix(mix(leg) + car / 4));
    return to_row({{CarId{car}, stream, SiteId{0}, side, WriterId{mix(car + raw(side))}}, bytes, bytes});
  }

  double elapsed() const { return to_seconds(node::system_now() - began_); }
  double next_due() const { return static_cast<double>(saved_) / options_.rate; }

  // A tenth of the rows are of one car in a hundred, and those begin a new leg every 5 s and not every 60.
  void save() {
    StoreJob job;
    due_.emplace_back(next_due());
    const auto second = static_cast<uint64_t>(next_due());
    while (job.rows.size() < kRowsPerJob) {
      const uint64_t draw = mix(++saved_);
      const uint32_t busy_cars = options_.cars / 100;
      const auto car = static_cast<uint32_t>((draw >> 32) % (draw % 10 == 0 ? busy_cars : options_.cars));
      const Row& row =
          job.rows.emplace_back(row_of(car, (second + car / 4) / (car < busy_cars ? 5 : 60),
                                       draw % 13 < 3 ? Side::kCar : Side::kRelay, saved_ / 32 + 1));
      totals_[row.key.bytes] = row.up;
    }
    store_->submit(std::move(job), {});
  }

  Options options_;
  std::unique_ptr<Store> store_;
  Instant began_;
  uint64_t saved_ = 0;
  uint64_t compared_ = 0;
  std::deque<std::optional<double>> due_;  // of each job under way that is a save
  uint64_t earlier_bytes_ = 0;
  absl::flat_hash_map<decltype(RowKey::bytes), uint64_t> totals_{size_t{16} * options_.cars};
};

bool run(const Options& options) {
  Load load(options);
  load.run_until(options.warm_seconds);
  const double cpu = cpu_seconds();
  const double written = megabytes_written();
  const std::vector<double> waits = load.run_until(options.warm_seconds + options.seconds);
  fmt::print(
      "{} earlier entries a car: {:.1f} MB/s written, {:.0f}% of a core, synced in {:.0f} ms at p50, {:.0f} "
      "at p99 and {:.0f} at worst\n",
      options.earlier, (megabytes_written() - written) / options.seconds,
      100 * (cpu_seconds() - cpu) / options.seconds, quantile(waits, 0.5), quantile(waits, 0.99),
      quantile(waits, 1));
  const bool right = load.totals_are_right();
  if (!right) fmt::print("The stored totals are WRONG.\n");
  return right;
}

}  // namespace
}  // namespace sidelink::bench

int main(int argc, char** argv) {
  sidelink::bench::Options options;
  CLI::App app("Measures what one ledger store writes under a metro's load. It needs about 1 GB of disk.");
  app.add_option("folder", options.folder, "A new folder, removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--cars", options.cars, "Cars in streams")->check(CLI::Range(100, 1'000'000));
  app.add_option("--earlier", options.earlier, "Entries that each car already has that day")
      ->check(CLI::Range(0, 10'000));
  app.add_option("--rate", options.rate, "Entries saved a second")->check(CLI::Range(1e3, 1e7));
  app.add_option("--warm-seconds", options.warm_seconds, "Of load before the measurement")
      ->check(CLI::Range(0.0, 3600.0));
  app.add_option("--seconds", options.seconds, "Of the measurement")->check(CLI::Range(1.0, 3600.0));
  CLI11_PARSE(app, argc, argv);
  const bool right = sidelink::bench::run(options);
  std::filesystem::remove_all(options.folder);
  return right ? 0 : 1;
}

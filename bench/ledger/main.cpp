// The ledger's targets, on five relays that each hold and are sent what one relay of the 60-site city is: a
// twelfth of the shards, their 3,333 cars, and two updates a second for each. Exits 1 if a target is missed.
#include <sched.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "ledger/history.h"
#include "ledger/home.h"
#include "ledger/service/query_client.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/close.h"
#include "node/io/clock.h"
#include "quantile.h"
#include "usage.h"
#include "wire/fleet.h"

namespace sidelink::bench {
namespace {

namespace fs = std::filesystem;
using namespace ledger;

constexpr int kDays = 30;
constexpr std::chrono::sys_days kFirstDay = std::chrono::year{2027} / 4 / 1;
constexpr std::chrono::sys_days kLastDay = kFirstDay + std::chrono::days{kDays - 1};
constexpr Day kToday = kLastDay + kOneDay;

struct Options {
  std::string folder;
  size_t entries = 10'000'000;
  int closed_days = 0;
  uint64_t streams = 12;
  uint64_t power_cuts = 1;
  size_t homes = 5;
  size_t cars = 3333;
  size_t shards = 21;
  double seconds = 30;
  double sync_extra_ms = 0;
  int first_core = -1;
  bool steady_only = false;
  bool queries_only = false;
  bool catch_up_only = false;
};

// A stream crosses five sites, and both ends count at each. Gives the month's billed bytes.
uint64_t fill(const Options& options, const std::vector<CarId>& cars, const fs::path& file) {
  uint64_t billed = 0;
  const size_t legs = (options.entries + 2 * kDays * cars.size() - 1) / (2 * kDays * cars.size());
  SeededEntropy entropy(1);
  const auto read = [&](const RowSink& take) {
    for (size_t shard = 0; shard < options.shards; ++shard) {
      std::vector<Row> rows;
      for (const CarId car : cars) {
        if (shard_of(car) != shard) continue;
        for (size_t leg = 0; leg < legs * kDays; ++leg) {
          const auto day = kFirstDay + std::chrono::days{leg / legs};
          const StreamId stream = make_stream_id(day, mix(uint64_t{raw(car)} << 32 | leg / 5));
          const LedgerEntry entry{
              {car, stream, static_cast<SiteId>(leg % 60), Side::kCar, WriterId{mix(raw(car))}},
              entropy.next() % 100'000,
              entropy.next() % 100'000};
          rows.push_back(to_row(entry));
          rows.push_back(to_row(
              {{car, stream, entry.key.site, Side::kRelay, WriterId{mix(leg % 60)}}, entry.up, entry.down}));
          billed += entry.up + entry.down;
        }
      }
      normalize(rows);
      SIDELINK_ASSERT(take(rows).has_value());
    }
    return Result<>{};
  };
  const size_t count = write_backup(file, read).value();
  fmt::print("{} entries, {:.1f} bytes each on disk\n", count,
             static_cast<double>(fs::file_size(file)) / static_cast<double>(count));
  return billed;
}

double seconds_for(const std::function<void()>& work) {
  const Instant began = node::system_now();
  work();
  return to_seconds(node::system_now() - began);
}

double gigabytes(const fs::path& file) { return static_cast<double>(fs::file_size(file)) / 1e9; }

class Bench {
 public:
  explicit Bench(Options options) : options_(std::move(options)) {
    for (uint32_t car = 0; cars_.size() < options_.cars; ++car) {
      if (shard_of(CarId{car}) < options_.shards) cars_.push_back(CarId{car});
    }
    fs::create_directory(folder_of(0));
    if (options_.closed_days == 0) {
      billed_ = fill(options_, cars_, file_of(0));
    } else {
      for (const auto& [day, bytes] : seed_history(
               {cars_, kToday, options_.closed_days, options_.streams, options_.power_cuts}, file_of(0)))
        billed_ += kFirstDay <= day && day <= kLastDay ? bytes : 0;
      report("a relay's file, GB", gigabytes(file_of(0)), 60);
    }
    city_.sites = wire::grid_sites(options_.homes);
    city_.trust = fleet_.trust();
    for (size_t i = 0; i < options_.homes; ++i) {
      fs::create_directory(folder_of(i));
      if (i > 0) fs::copy(file_of(0), file_of(i));
      sockets_[i] = node::UdpSocket::open({.bind = loopback_address(0)}).value();
      city_.sites[i].address = sockets_[i]->local_address();
    }
    sync();
    prober_ = std::jthread([this](const std::stop_token& stop) { probe(stop); });
    const double seconds = seconds_for([&] {
      for (size_t i = 0; i < options_.homes; ++i) start(i);
      wait_until_ready();
    });
    report("all started and caught up, s", seconds);
  }

  void steady() {
    std::this_thread::sleep_for(6s);  // until folding has begun
    take_samples();
    const double cpu = cpu_seconds();
    const double written = megabytes_written();
    std::this_thread::sleep_for(from_seconds(options_.seconds));
    report("CPU of one relay's ledger and probes, % of a core",
           100 * (cpu_seconds() - cpu) / options_.seconds / options_.homes);
    report("written by one relay, MB/s", (megabytes_written() - written) / options_.seconds / options_.homes);
    report_samples("steady", 50);
  }

  void query() {
    const QueryClient client = new_client();
    const Grouping by_car{.stream = false, .site = false, .day = false};
    std::vector<double> times_ms;
    for (size_t i = 0; i < 100; ++i) {
      const Filter filter{kFirstDay, kLastDay, cars_[mix(i) % cars_.size()]};
      times_ms.push_back(
          1e3 * seconds_for([&] { SIDELINK_ASSERT(client.bill(filter, by_car).value().size() == 1); }));
    }
    report("one car's month, median of 100, ms", quantile(times_ms, 0.5));
    report("one car's month, worst of 100, ms", quantile(times_ms, 1), 100);
    uint64_t billed = 0;
    const double seconds = seconds_for([&] {
      const auto lines = client.bill({kFirstDay, kLastDay}, by_car);
      for (const BillLine& line : lines.value()) billed += line.billed.total();
    });
    SIDELINK_ASSERT(billed == billed_);
    report("the fleet's month by car, s", seconds, 30);
    report_samples("during queries", std::nullopt);
  }

  // The relays do all that they would in the city. The operator's machine does a twelfth of its part.
  void close() {
    const QueryClient client = new_client();
    const Day day = kToday - kOpenDays * kOneDay;
    const fs::path archive = fs::path(options_.folder) / "archive.db";
    report("a day closed and archived, s", seconds_for([&] {
             SIDELINK_ASSERT(
                 close_and_archive(client.layout(), day, day, archive, [&] { return client.ask(); }).value());
           }),
           600);
    report("its archive, GB", gigabytes(archive));
    report("its entries dropped after, s", seconds_for([&] {
             const auto left = [&] {
               return list_car_days(client.layout(),
                                    {client.layout().fingerprint(), shard_of(cars_.back()), {day, day}},
                                    client.ask());
             };
             while (!left().value().empty()) std::this_thread::sleep_for(2s);
           }));
    report_samples("during the close", std::nullopt);
  }

  void restart() {
    double worst = 0;
    for (int i = 0; i < 3; ++i) {
      homes_[0].reset();
      std::this_thread::sleep_for(1s);
      worst = std::max(worst, seconds_for([&] {
                         start(0);
                         wait_until_ready();
                       }));
      std::this_thread::sleep_for(3s);
    }
    report("a restart with its disk after 1 s, worst of 3, s", worst, 2);
    report_samples("during restarts", std::nullopt);
  }

  void catch_up() {
    homes_[0].reset();
    fs::remove_all(folder_of(0));
    const double cpu = cpu_seconds();
    const double written = megabytes_written();
    const double seconds = seconds_for([&] {
      start(0);
      wait_until_ready();
    });
    report("an empty relay caught up, s", seconds, options_.closed_days == 0 ? 60 : 1800);
    report("CPU of all relays meanwhile, s", cpu_seconds() - cpu);
    report("written by all relays meanwhile, GB", (megabytes_written() - written) / 1e3);
    report_samples("during catch-up", std::nullopt);
    homes_[0].reset();
    report("its file, GB", gigabytes(file_of(0)));
    const auto lines = read_bill(lone_layout(), {kFirstDay, kLastDay}, {false, false, false, false},
                                 open_backup(file_of(0)).value());
    SIDELINK_ASSERT(lines->at(0).billed.total() == billed_);
  }

  bool missed() const { return missed_; }

 private:
  fs::path folder_of(size_t i) const { return fs::path(options_.folder) / std::to_string(i); }
  fs::path file_of(size_t i) const { return folder_of(i) / "ledger.db"; }
  QueryClient new_client() { return {city_, fleet_.issue(wire::Role::kOperator, 0, entropy_)}; }

  void start(size_t i) {
    std::vector<CarId> cars;
    for (size_t car = i; car < cars_.size(); car += options_.homes) cars.push_back(cars_[car]);
    const int core = options_.first_core < 0 ? -1 : options_.first_core + static_cast<int>(i);
    homes_[i] = std::make_unique<Home>(
        Home::Setup{static_cast<SiteId>(i), core, folder_of(i), from_ms(options_.sync_extra_ms), city_,
                    fleet_.issue(wire::Role::kRelay, i, entropy_), cars, kToday, options_.closed_days > 0},
        *sockets_[i]);
    city_.sites[i].query = loopback_address(homes_[i]->query_port());
  }

  void wait_until_ready() const {
    while (!std::ranges::all_of(homes_, &Home::ready)) std::this_thread::sleep_for(5ms);
  }

  void probe(const std::stop_token& stop) const {
    const auto socket = node::UdpSocket::open({.bind = loopback_address(0)}).value();
    for (; !stop.stop_requested(); std::this_thread::sleep_for(900us)) {
      for (const auto& target : sockets_) socket->send(target->local_address(), {&kProbe, 1});
      socket->flush();
    }
  }

  std::vector<Samples> take_samples() {
    std::vector<Samples> samples(options_.homes);
    std::ranges::transform(homes_, samples.begin(), &Home::take_samples);
    return samples;
  }

  void report_samples(const std::string& phase, std::optional<double> acknowledgement_target) {
    double acknowledgement = 0;
    double hold = 0;
    for (const Samples& samples : take_samples()) {
      acknowledgement = std::max(acknowledgement, quantile(samples.acknowledgement_ms, 0.99));
      hold = std::max(hold, quantile(samples.hold_ms, 0.99));
    }
    report(phase + ": acknowledgement p99, worst relay, ms", acknowledgement, acknowledgement_target);
    report(phase + ": hold p99, worst relay, ms", hold, 1);
  }

  void report(const std::string& what, double value, std::optional<double> target = {}) {
    missed_ |= target && value >= *target;
    fmt::print("{:<58}{:>9.2f}{}\n", what, value,
               target ? fmt::format("  {} (under {})", value < *target ? "ok" : "MISSED", *target) : "");
    std::fflush(stdout);
  }

  Options options_;
  SystemEntropy entropy_;
  wire::Fleet fleet_{entropy_};
  wire::City city_;
  std::vector<CarId> cars_;
  uint64_t billed_ = 0;
  bool missed_ = false;
  std::vector<std::unique_ptr<node::UdpSocket>> sockets_{options_.homes};
  std::vector<std::unique_ptr<Home>> homes_{options_.homes};
  std::jthread prober_;
};

// The operator's client and the prober stand for other machines.
void keep_off_the_relays_cores(int first_core, size_t homes) {
  cpu_set_t cores{};
  SIDELINK_ASSERT(sched_getaffinity(0, sizeof cores, &cores) == 0);
  for (size_t i = 0; i < homes; ++i) CPU_CLR(first_core + i, &cores);
  sched_setaffinity(0, sizeof cores, &cores);  // refused if no core is left
}

bool run(const Options& options) {
  if (options.first_core >= 0) keep_off_the_relays_cores(options.first_core, options.homes);
  Bench bench(options);
  options.catch_up_only ? bench.catch_up() : bench.steady();
  if (!options.steady_only && !options.catch_up_only) {
    bench.query();
    if (options.queries_only) return !bench.missed();
    bench.restart();
    if (options.closed_days > 0) bench.close();
    bench.catch_up();
  }
  return !bench.missed();
}

}  // namespace
}  // namespace sidelink::bench

int main(int argc, char** argv) {
  sidelink::bench::Options options;
  CLI::App app(
      "Measures the replicated ledger against its targets. It needs about 3 GB of disk, and 45 GB a relay "
      "with --closed-days 548.");
  app.add_option("folder", options.folder, "A new folder, removed afterwards")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--entries", options.entries, "On each relay")->check(CLI::Range(1, 1'000'000'000));
  app.add_option("--closed-days", options.closed_days,
                 "In place of those, this many days of cars that stream all day")
      ->check(CLI::Range(1, 4000));
  app.add_option("--streams", options.streams, "Of each car on each of those days")
      ->check(CLI::Range(1, 1000));
  app.add_option("--power-cuts", options.power_cuts, "How many of those streams end in one");
  app.add_option("--homes", options.homes, "Relays")->check(CLI::Range(3, 5));
  app.add_option("--cars", options.cars, "Whose entries each relay stores")->check(CLI::Range(5, 100'000));
  app.add_option("--shards", options.shards, "That those cars are in")->check(CLI::Range(1, 256));
  app.add_option("--seconds", options.seconds, "Of steady load")->check(CLI::Range(1.0, 3600.0));
  app.add_option("--sync-extra-ms", options.sync_extra_ms, "Added to every sync");
  app.add_option("--first-core", options.first_core, "Pin each relay to one core, from this one on");
  app.add_flag("--steady-only", options.steady_only, "Leave out all but the steady load");
  app.add_flag("--queries-only", options.queries_only, "Stop after the queries");
  app.add_flag("--catch-up-only", options.catch_up_only, "Leave out all but the empty relay");
  CLI11_PARSE(app, argc, argv);
  std::filesystem::create_directories(options.folder);
  const bool met = sidelink::bench::run(options);
  std::filesystem::remove_all(options.folder);
  return met ? 0 : 1;
}

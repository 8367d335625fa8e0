// Loads one relay on this machine for a fixed time, and prints what came back as JSON. capacity.py starts the
// relays and chooses the loads.
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <list>
#include <nlohmann/json.hpp>
#include <thread>

#include "node/io/clock.h"
#include "relay/generator.h"
#include "wire/city_file.h"
#include "wire/credential_list.h"

namespace sidelink::bench {
namespace {

constexpr double kHandshakesPerSecond = 800;
constexpr Duration kWarmUp = 3s;
constexpr Duration kTail = 1500ms;  // a report's acknowledgement rides on a later reply

struct Options {
  std::string relay;
  uint16_t port = 0;
  std::filesystem::path fleet;
  uint16_t site = 0;
  pid_t pid = 0;
  uint32_t cars = 400;
  uint32_t first_car = 1;
  bool at_once = false;
  uint32_t threads = 2;
  double seconds = 5;
  bool offload = true;
  Traffic traffic{.heartbeats_per_s = 1};

  uint32_t number_of(uint32_t car) const { return site << 16 | (car + first_car); }
};

using MakeConvoy = std::function<std::unique_ptr<Convoy>(const Convoy::Setup&)>;

Result<> print_credentials(const Options& options) {
  const auto fleet = wire::load_city(options.fleet / "city.toml").and_then([&](const wire::City& city) {
    return wire::load_fleet(options.fleet / "fleet.key", city.trust);
  });
  if (!fleet) return fail(fleet.error());
  wire::CredentialList list;
  for (uint32_t car = 0; car < options.cars; ++car)
    list.add(identity_of(options.number_of(car), *fleet).credential);
  fmt::print("{}", wire::to_csv(list));
  return {};
}

Result<MakeConvoy> convoy_maker(const Options& options) {
  if (options.relay != "sidelink") return options.relay == "coturn" ? turn_convoy : bare_convoy;
  const auto city = wire::load_city(options.fleet / "city.toml");
  if (!city) return fail(city.error());
  const auto fleet = wire::load_fleet(options.fleet / "fleet.key", city->trust);
  if (!fleet) return fail(fleet.error());
  const wire::Site* site = city->find(SiteId{options.site});
  if (site == nullptr) return fail("the city has no site {}", options.site);
  return [fleet = *fleet, site = *site](const Convoy::Setup& setup) {
    return sidelink_convoy(setup, fleet, site.id, site.key);
  };
}

// Of all the process's threads, in user and kernel mode.
double cpu_seconds_at(Instant instant, pid_t pid) {
  std::this_thread::sleep_for(instant - node::system_now());
  clockid_t clock{};
  timespec spent{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &spent) != 0) return NAN;
  return static_cast<double>(spent.tv_sec) + static_cast<double>(spent.tv_nsec) / 1e9;
}

nlohmann::json summarise(std::list<Generator>& generators) {
  std::map<std::string, uint64_t> counts;
  for (Generator& generator : generators) {
    counts["cars_connected"] += generator.connected_cars();
    counts["datagrams_up"] += generator.meter().datagrams_up;
    counts["datagrams_down"] += generator.meter().datagrams_down;
  }
  nlohmann::json summary = counts;
  for (size_t message = 0; message < kMessageNames.size(); ++message) {
    uint64_t sent = 0;
    std::vector<Duration> delays;
    for (Generator& generator : generators) {
      const Meter::Flow& flow = generator.meter().flows[message];
      sent += flow.sent;
      delays.insert(delays.end(), flow.delays.begin(), flow.delays.end());
    }
    std::ranges::sort(delays);
    const auto percentile_ms = [&](size_t percent) {
      return delays.empty() ? 0 : to_ms(delays[delays.size() * percent / 100]);
    };
    summary[kMessageNames[message]] = {{"sent", sent},
                                       {"arrived", delays.size()},
                                       {"p50_ms", percentile_ms(50)},
                                       {"p99_ms", percentile_ms(99)}};
  }
  return summary;
}

Result<> load(const Options& options) {
  const auto make_convoy = convoy_maker(options);
  if (!make_convoy) return fail(make_convoy.error());
  if (options.cars < options.threads * kConvoyCars) return fail("each thread needs a convoy");
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);

  std::list<Generator> generators;
  uint16_t car_port = 0;
  for (uint32_t thread = 0; thread < options.threads; ++thread) {
    Generator& generator = generators.emplace_back(options.traffic, thread);
    for (uint32_t car = thread * kConvoyCars; car < options.cars; car += options.threads * kConvoyCars) {
      const uint32_t number = options.number_of(car);
      auto convoy =
          (*make_convoy)({generator.expected(), generator.meter(), loopback_address(options.port), number});
      if (auto opened = convoy->open(car_port, options.offload); !opened) return opened;
      generator.add(std::move(convoy));
    }
  }

  const Instant start = node::system_now();
  const Instant ramp_end =
      options.at_once ? start : start + 1s + from_seconds(options.cars / kHandshakesPerSecond);
  const Instant from = ramp_end + kWarmUp;
  const Instant until = from + from_seconds(options.seconds);
  std::vector<std::jthread> threads;
  for (Generator& generator : generators) {
    generator.meter().from = from;
    generator.meter().until = until;
    threads.emplace_back([&, generator = &generator] { generator->run(start, ramp_end, until + kTail); });
  }
  const double cpu_before_s = cpu_seconds_at(from, options.pid);
  const double cpu_s = cpu_seconds_at(until, options.pid) - cpu_before_s;
  threads.clear();

  nlohmann::json summary = summarise(generators);
  summary["cpu_s"] = cpu_s;
  Instant connected = start;
  Duration lag{};
  for (const Generator& generator : generators) {
    connected = std::max(connected, generator.last_connected());
    lag = std::max(lag, generator.lag_max());
  }
  summary["lag_ms_max"] = to_ms(lag);
  summary["connected_s"] = to_seconds(connected - start);
  fmt::print("{}\n", summary.dump());
  return {};
}

}  // namespace
}  // namespace sidelink::bench

int main(int argc, char** argv) {
  using namespace sidelink;
  bench::Options options;
  bool forward = false;
  bool list = false;
  CLI::App app("Load for a relay that listens on 127.0.0.1.");
  app.add_flag("--forward", forward, "be the bare forwarder instead");
  app.add_flag("--list", list, "only print the cars' lines for credentials.csv");
  app.add_option("--port", options.port, "the relay's")->required();
  app.add_option("--relay", options.relay)->check(CLI::IsMember({"sidelink", "coturn", "bare"}));
  app.add_option("--fleet", options.fleet, "a folder that `sidelink init` made");
  app.add_option("--site", options.site)->check(CLI::Range(0, 99));
  app.add_option("--pid", options.pid, "the process whose CPU time to report");
  app.add_option("--cars", options.cars)->check(CLI::Range(4, 60'000));
  app.add_option("--first-car", options.first_car, "the number of the first")->check(CLI::Range(1, 5'000));
  app.add_flag("--at-once", options.at_once, "all cars connect in the first round of heartbeats");
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 64));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 600.0));
  app.add_option("--offload", options.offload, "whether the cars' sockets use GSO and GRO");
  app.add_option("--heartbeats-per-s", options.traffic.heartbeats_per_s)->check(CLI::Range(0.1, 100.0));
  app.add_option("--report-share", options.traffic.report_share);
  app.add_option("--feedback-per-s", options.traffic.feedback_per_s);
  app.add_option("--answered-share", options.traffic.answered_share);
  app.add_option("--repairs-per-s", options.traffic.repairs_per_s);
  app.add_option("--repair-packets", options.traffic.repair_packets)->check(CLI::Range(1.0, 100.0));
  app.add_option("--released-share", options.traffic.released_share);
  CLI11_PARSE(app, argc, argv);

  const Result<> done = forward ? bench::run_bare_forwarder(loopback_address(options.port))
                        : list  ? bench::print_credentials(options)
                                : bench::load(options);
  if (done) return 0;
  fmt::print(stderr, "relay_load: {}\n", done.error().message);
  return 2;
}

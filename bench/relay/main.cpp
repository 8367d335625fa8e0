// Loads one relay on this machine for a fixed time. It prints a line as the measured time begins and ends,
// and then what came back, as JSON. capacity.py starts the relays and chooses the loads.
#include <CLI/CLI.hpp>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "node/io/clock.h"
#include "quantile.h"
#include "relay/generator.h"
#include "wire/city_file.h"
#include "wire/credential_list.h"

namespace sidelink::bench {
namespace {

constexpr Duration kWarmUp = 1s;
constexpr Duration kNoticing = 800ms;  // in which the last stream finds that its relay has died
constexpr Duration kClosingMax = 15s;
constexpr uint32_t kStreamsPerCell = 25;

struct Options {
  std::string relay;
  uint16_t port = 0;
  std::filesystem::path fleet;
  uint32_t streams = 100;
  uint32_t newcomers = 0;
  bool warm = false;
  double cars_per_s = 2500;
  uint32_t threads = 2;
  double seconds = 5;
  bool offload = true;
  bool even = false;
  uint64_t seed = 1;
  Traffic traffic;

  uint32_t all_streams() const { return streams + newcomers; }
};

using MakeConvoy = std::function<std::unique_ptr<Convoy>(const Convoy::Setup&)>;

void in_parallel(size_t count, const std::function<void(size_t)>& work) {
  std::vector<std::jthread> threads(count);
  for (size_t index = 0; index < count; ++index) threads[index] = std::jthread(work, index);
}

Result<std::pair<wire::Site, wire::Fleet>> open_fleet(const std::filesystem::path& folder) {
  const auto city = wire::load_city(folder / "city.toml");
  if (!city) return fail(city.error());
  const auto fleet = wire::load_fleet(folder / "fleet.key", city->trust);
  if (!fleet) return fail(fleet.error());
  return std::pair(city->sites.front(), *fleet);
}

Result<> print_credentials(const Options& options) {
  const auto fleet = open_fleet(options.fleet);
  if (!fleet) return fail(fleet.error());
  std::vector<wire::Listed> lines(options.all_streams() * kConvoyCars);
  in_parallel(options.threads, [&](size_t thread) {
    for (size_t car = thread; car < lines.size(); car += options.threads) {
      const wire::Credential credential = identity_of(car + 1, fleet->second).credential;
      lines[car] = {credential, credential.expiry};
    }
  });
  std::cout << wire::to_csv(lines);
  return {};
}

Result<MakeConvoy> convoy_maker(const Options& options) {
  if (options.relay != "sidelink") return options.relay == "coturn" ? turn_convoy : bare_convoy;
  const auto fleet = open_fleet(options.fleet);
  if (!fleet) return fail(fleet.error());
  return [site = fleet->first, fleet = fleet->second](const Convoy::Setup& setup) {
    return sidelink_convoy(setup, fleet, site.id, site.key);
  };
}

// One stream in 1,000 needs a hundred times the repairs, and those of one cell in 50 five times. The mean
// is 1.
std::vector<double> draw_weights(const Options& options) {
  const lab::Dice dice(options.seed);
  std::vector<double> weights(options.all_streams(), 1);
  for (size_t stream = 0; stream < weights.size() && !options.even; ++stream) {
    if (dice.of("cell")[stream / kStreamsPerCell].chance(0.02)) weights[stream] = 5;
    if (dice.of("stream")[stream].chance(0.001)) weights[stream] = 100;
  }
  const double mean = std::reduce(weights.begin(), weights.end()) / options.all_streams();
  for (double& weight : weights) weight /= mean;
  return weights;
}

nlohmann::json summarise_flow(std::span<Generator> generators, size_t message) {
  uint64_t sent = 0;
  std::vector<double> delays;
  for (Generator& generator : generators) {
    const Meter::Flow& flow = generator.meter().flows[message];
    sent += flow.sent;
    for (const Duration delay : flow.delays) delays.push_back(to_ms(delay));
  }
  const auto at = [&](double share) { return delays.empty() ? 0 : quantile(delays, share); };
  return {{"sent", sent}, {"arrived", delays.size()}, {"p50_ms", at(0.5)}, {"p99_ms", at(0.99)}};
}

nlohmann::json summarise(std::span<Generator> generators, Instant began) {
  std::map<std::string, uint64_t> counts;
  std::vector<std::array<uint64_t, 4>> usage;
  Instant repaired = began;
  Duration lag{};
  for (Generator& generator : generators) {
    counts["datagrams_up"] += generator.meter().datagrams_up;
    counts["wrong"] += generator.meter().wrong;
    counts["unread"] += generator.socket().dropped();
    lag = std::max(lag, generator.lag_max());
    for (const auto& convoy : generator.convoys()) {
      const bool live = convoy->first_repaired() != kNever;
      counts["live_streams"] += live;
      if (live) repaired = std::max(repaired, convoy->first_repaired());
      for (size_t car = 0; car < kConvoyCars && convoy->connected(); ++car)
        usage.push_back({convoy->number_of(car), convoy->usage(car).up, convoy->usage(car).down,
                         convoy->holds_count(car)});
    }
  }
  nlohmann::json summary = counts;
  for (size_t message = 0; message < kMessageNames.size(); ++message)
    summary[kMessageNames[message]] = summarise_flow(generators, message);
  summary["usage"] = usage;
  summary["lag_ms_max"] = to_ms(lag);
  summary["last_first_repair_s"] = to_seconds(repaired - began);
  return summary;
}

// The first `usual` generators have the relay's own streams, and the rest the newcomers.
void run(std::span<Generator> generators, size_t usual, const Options& options) {
  const auto pace = [&](uint32_t streams) {
    return from_seconds(streams / options.cars_per_s * kConvoyCars);
  };
  Schedule own{.connecting = {node::system_now(), pace(options.all_streams())}};
  own.repairing = {own.connecting.end(), kWarmUp / 2};
  own.measured = {own.repairing.end() + kWarmUp, from_seconds(options.seconds)};
  own.closing = {own.measured.end(), own.connecting.length / 4};
  own.give_up = own.closing.end() + kClosingMax;
  Schedule theirs = own;
  theirs.repairing = {own.measured.from, kNoticing};
  if (!options.warm) theirs.connecting = theirs.repairing;

  in_parallel(generators.size() + 1, [&](size_t index) {
    if (index < generators.size()) return generators[index].run(index < usual ? own : theirs);
    for (const Instant edge : {own.measured.from, own.measured.end()}) {
      std::this_thread::sleep_for(edge - node::system_now());
      std::cout << '\n' << std::flush;
    }
  });
  nlohmann::json groups = nlohmann::json::array({summarise(generators.first(usual), own.measured.from)});
  if (options.newcomers > 0) groups.push_back(summarise(generators.subspan(usual), own.measured.from));
  std::cout << groups << '\n';
}

Result<> load(const Options& options) {
  const auto make_convoy = convoy_maker(options);
  if (!make_convoy) return fail(make_convoy.error());
  // Where each thread's streams begin and end.
  std::vector<uint32_t> edges{0};
  const auto share_out = [&](uint32_t streams) {
    const uint32_t first = edges.back();
    const uint32_t threads =
        std::min(streams, std::max(1U, options.threads * streams / options.all_streams()));
    for (uint32_t thread = 1; thread <= threads; ++thread)
      edges.push_back(first + streams * thread / threads);
    return threads;
  };
  const size_t usual = share_out(options.streams);
  share_out(options.newcomers);

  std::vector<Generator> generators;
  while (generators.size() + 1 < edges.size()) {
    Generator& generator = generators.emplace_back(options.traffic, mix(options.seed) + generators.size());
    if (auto opened = generator.socket().open(options.port, options.offload); !opened) return opened;
  }
  const std::vector<double> weights = draw_weights(options);
  in_parallel(generators.size(), [&](size_t index) {
    Generator& generator = generators[index];
    for (uint32_t stream = edges[index]; stream < edges[index + 1]; ++stream) {
      const auto car = static_cast<uint32_t>(1 + stream * kConvoyCars);
      generator.add(
          (*make_convoy)({generator.socket(), generator.meter(), car, 1 + stream / kStreamsPerCell}),
          weights[stream]);
    }
  });
  run(generators, usual, options);
  return {};
}

Result<> forward(const Options& options) {
  std::vector<Result<>> ends(options.threads);
  in_parallel(ends.size(),
              [&](size_t index) { ends[index] = run_bare_forwarder(loopback_address(options.port)); });
  return ends.front();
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
  app.add_option("--fleet", options.fleet, "a folder that `sidelink init` made. The relay is its first site");
  app.add_option("--streams", options.streams, "each has four cars")->check(CLI::Range(1, 250'000));
  app.add_option("--newcomers", options.newcomers, "more streams, which come as the measured time begins")
      ->check(CLI::Range(0, 250'000));
  app.add_option("--warm", options.warm, "whether those have sessions at this relay by then");
  app.add_option("--cars-per-s", options.cars_per_s, "how fast cars connect")->check(CLI::Range(100.0, 1e6));
  app.add_option("--threads", options.threads)->check(CLI::Range(1, 256));
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.1, 600.0));
  app.add_option("--seed", options.seed);
  app.add_option("--even", options.even, "whether all streams are equally busy");
  app.add_option("--offload", options.offload, "whether the cars' sockets use GSO and GRO");
  app.add_option("--heartbeats-per-s", options.traffic.heartbeats_per_s)->check(CLI::Range(0.1, 100.0));
  app.add_option("--report-share", options.traffic.report_share);
  app.add_option("--feedback-per-s", options.traffic.feedback_per_s);
  app.add_option("--repairs-per-s", options.traffic.repairs_per_s);
  app.add_option("--repair-packets", options.traffic.repair_packets)->check(CLI::Range(1.0, 100.0));
  app.add_option("--released-share", options.traffic.released_share);
  CLI11_PARSE(app, argc, argv);

  const Result<> done = (forward ? bench::forward : list ? bench::print_credentials : bench::load)(options);
  if (done) return 0;
  fmt::print(stderr, "relay_load: {}\n", done.error().message);
  return 2;
}

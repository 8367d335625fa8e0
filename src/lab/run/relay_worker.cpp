// A relay's process: the relay of `sidelink relay`, with a disk, a clock and a backhaul that can fail.
#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/spdlog.h>

#include "base/background.h"
#include "base/file.h"
#include "base/random.h"
#include "lab/disk/faulty_disk.h"
#include "lab/run/backhaul_port.h"
#include "lab/run/child.h"
#include "lab/run/flood_port.h"
#include "lab/run/trunk_port.h"
#include "lab/run/worker.h"
#include "lab/scenario/wall_clocks.h"
#include "node/io/usage.h"
#include "node/relay/relay_service.h"
#include "wire/city_file.h"

namespace sidelink::lab::run {
namespace {

namespace fs = std::filesystem;

class SteppedClock final : public node::Clock {
 public:
  SteppedClock(const Scenario& scenario, const BackhaulEnd& end) : scenario_(scenario), end_(end) {}

  WallTime wall() const override {
    const Instant zero = end_.zero;
    const RunTime time = zero == kNever ? RunTime{} : node::system_now() - zero;
    return Clock::wall() + relay_clock_error(scenario_, end_.site, time);
  }

 private:
  const Scenario& scenario_;
  const BackhaulEnd& end_;
};

// The files that an operator would put on the relay's machine.
Result<node::MemberConfig> install(const relay::Config& config, const fs::path& folder) {
  node::MemberConfig files{.city = folder / "city.toml", .identity = folder / "relay.key"};
  const fs::path list = folder / wire::kCredentialListName;
  std::error_code absent;
  fs::remove(files.identity, absent);
  fs::remove(list, absent);
  return wire::save_city(files.city, *config.city)
      .and_then([&] { return wire::save_identity(files.identity, config.identity); })
      .and_then([&] {
        return config.credentials ? write_file_atomically(list, to_csv(*config.credentials)) : Result<>();
      })
      .map([&] { return files; });
}

class RelayWorker final : public Worker {
 public:
  explicit RelayWorker(WorkerContext& context)
      : context_(context), end_{.site = context.orders.at("site")}, reporter_(context.loop, [this] {
          return report();
        }) {}

  ~RelayWorker() override {
    if (service_) service_->close([](const char*) {});
  }

  Result<> prepare() {
    const fs::path folder = context_.run_setup.folder / "relays" / fmt::format("site-{}", raw(end_.site));
    std::error_code error;
    fs::create_directories(folder, error);
    if (error) return fail("{}: {}", folder.string(), error.message());
    spdlog::set_default_logger(spdlog::basic_logger_mt("relay", folder / "relay.log"));
    spdlog::flush_on(spdlog::level::info);

    const Address address = context_.run_setup.relays.at(raw(end_.site));
    node::RelayConfig config{.listen = address,
                             .workers = context_.orders.at("workers"),
                             .core = context_.product.relay_config(end_.site)};
    if (!context_.orders.at("answers_queries")) config.query_listen = Address{.ip = address.ip};
    const Result<node::MemberConfig> files = install(config.core, folder);
    if (!files) return fail(files.error());
    config.member = *files;
    config.member.data = path_from_message(context_.orders.at("disk"));

    auto service = node::RelayService::open(context_.loop, std::move(config), machine());
    if (!service) return fail(service.error());
    service_ = std::move(*service);
    // Only now, so that what a power loss takes is entries and not the file itself.
    disk_.set_syncs_ignored(context_.orders.at("syncs_ignored"));
    run_promptly();
    context_.parent.send({{"is", "ready"}});
    return {};
  }

  void start(const RunClock& clock) override {
    end_.zero = clock.zero;
    floods_ = start_floods(context_.scenario, end_.site, context_.run_setup.relays.at(raw(end_.site)),
                           std::max<size_t>(context_.orders.at("workers").get<size_t>(), 1), clock);
  }

  void obey(const std::string& /*command*/, const ControlMessage& message) override {
    disk_.set_sync_extra(from_ms(message.at("slow_ms")));
    disk_.set_full(message.at("full"));
  }

  void finish() override {
    disk_.set_sync_extra({});
    report();
    context_.leave({});
  }

 private:
  node::RelayMachine machine() {
    return {.clock = std::make_shared<SteppedClock>(context_.scenario, end_),
            .socket = kChannelDescriptor + 1,
            .filters = filters(),
            .vfs = disk_.vfs(),
            .on_stall = [this](Instant from, Instant until) {
              context_.loop.post([this, from, until] { report_stall(from, until); });
            }};
  }

  node::PortFilters filters() {
    node::PortFilters all;
    if (std::ranges::count(context_.scenario.events, Fault::kFlood, &Event::fault) > 0)
      all.emplace_back(
          [](node::EventLoop&, node::Port& behind) { return std::make_unique<FloodPort>(behind); });
    if (context_.run_setup.apart) {
      all.emplace_back([this](node::EventLoop& loop, node::Port& behind) {
        auto port = std::make_unique<TrunkPort>(loop, behind, context_.run_setup, trunk_);
        if (&loop == &context_.loop) port->send_copies_too();
        return port;
      });
    }
    all.emplace_back([this](node::EventLoop& loop, node::Port& behind) {
      return std::make_unique<BackhaulPort>(loop, behind, context_.scenario, context_.run_setup, end_);
    });
    return all;
  }

  void report_stall(Instant from, Instant until) {
    const Instant zero = end_.zero;
    if (zero == kNever) return;
    context_.parent.send(
        {{"is", "stall"}, {"from", (from - zero).count()}, {"until", (until - zero).count()}});
  }

  // All the time, because the process may be killed without warning.
  Instant report() {
    const node::RelayProcess& process = service_->process();
    const relay::Load load = process.load();
    const node::Traffic traffic = process.traffic();
    const ledger::Counters ledger = process.core().ledger_status().counters;
    NamedCounts counts = counts_of(traffic.counters);
    add_to(counts, {{"backhaul_bytes", end_.bytes},
                    {"kernel_drops", traffic.port.kernel_drops},
                    {"ledger_entries_saved", ledger.entries_saved},
                    {"ledger_superseded", ledger.superseded},
                    {"ledger_rows_copied", ledger.rows_copied},
                    {"ledger_store_failures", ledger.store_failures}});
    for (size_t thread = 0; thread < traffic.work.size(); ++thread)
      counts[thread == 0 ? "ledger_thread_work_us" : "workers_work_us"] += traffic.work[thread].count();
    resident_bytes_max_ = std::max(resident_bytes_max_, node::resident_bytes());
    context_.parent.send({{"is", "figures"},
                          {"counts", counts},
                          {"cars", load.cars},
                          {"datagrams", traffic.port.datagrams_in + traffic.port.datagrams_out},
                          {"cpu", from_seconds(node::process_cpu_s()).count()},
                          {"hold_p99", traffic.hold.quantile(0.99).count()},
                          {"rss_bytes_max", resident_bytes_max_}});
    return node::system_now() + kReportEvery;
  }

  WorkerContext& context_;
  BackhaulEnd end_;
  SharedTrunk trunk_{TrunkRelayEnd(static_cast<uint32_t>(SystemEntropy().next()))};
  FaultyDisk disk_;
  std::unique_ptr<node::RelayService> service_;
  uint64_t resident_bytes_max_ = 0;
  node::Task reporter_;
  std::jthread floods_;
};

}  // namespace

Result<std::unique_ptr<Worker>> make_relay_worker(WorkerContext& context) {
  auto relay = std::make_unique<RelayWorker>(context);
  if (const Result<> prepared = relay->prepare(); !prepared) return fail(prepared.error());
  return relay;
}

}  // namespace sidelink::lab::run

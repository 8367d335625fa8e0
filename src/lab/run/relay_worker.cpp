// A relay's process: the product's relay, store and query server, on a disk and a backhaul that can fail.
#include "base/background.h"
#include "lab/disk/faulty_disk.h"
#include "lab/run/backhaul_port.h"
#include "lab/run/child.h"
#include "lab/run/trunk_port.h"
#include "lab/run/worker.h"
#include "lab/scenario/wall_clocks.h"
#include "ledger/service/query_server.h"
#include "ledger/sqlite/sqlite_store.h"
#include "node/io/usage.h"
#include "node/relay/relay_process.h"

namespace sidelink::lab::run {
namespace {

class RelayWorker final : public Worker {
 public:
  explicit RelayWorker(WorkerContext& context)
      : context_(context),
        site_(context.orders.at("site")),
        reporter_(context.loop, [this] { return report(); }) {}

  Result<> prepare() {
    auto socket = node::UdpSocket::adopt(Descriptor(kChannelDescriptor + 1),
                                         {.buffer_bytes = node::RelayProcess::kSocketBufferBytes,
                                          .on_stall = std::bind_front(&RelayWorker::report_stall, this)});
    if (!socket) return fail(socket.error());
    socket_ = std::move(*socket);
    if (context_.run_setup.apart) trunk_.emplace(context_.loop, *socket_, context_.run_setup);
    node::Port& wire = trunk_ ? static_cast<node::Port&>(*trunk_) : *socket_;
    port_.emplace(context_.loop, wire, context_.scenario, context_.run_setup, site_);

    auto store = ledger::open_sqlite_store(
        {.folder = path_from_message(context_.orders.at("disk")), .vfs = disk_.vfs(), .on_ready = [this] {
           context_.loop.post([this] { process_->wake(); });
         }});
    if (!store) return fail(store.error());
    store_ = std::move(*store);
    // Only now, so that what a power loss takes is entries and not the file itself.
    disk_.set_syncs_ignored(context_.orders.at("syncs_ignored"));

    const relay::Config config = context_.product.relay_config(site_);
    auto process = node::RelayProcess::start(context_.loop, machine_clock_, *port_, config, *store_);
    if (!process) return fail(process.error());
    process_ = std::move(*process);

    if (context_.orders.at("answers_queries")) {
      if (Result<> serving = serve_queries(config); !serving) return serving;
    }
    run_promptly();
    context_.parent.send({{"is", "ready"}});
    return {};
  }

  void start(const RunClock& clock) override {
    clock_ = clock;
    port_->start(clock);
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
  struct SteppedClock : node::Clock {
    explicit SteppedClock(const RelayWorker& owner) : worker(owner) {}
    WallTime wall() const override {
      const RunTime time = worker.clock_ ? worker.clock_->now() : RunTime{};
      return Clock::wall() + relay_clock_error(worker.context_.scenario, worker.site_, time);
    }
    const RelayWorker& worker;
  };

  Result<> serve_queries(const relay::Config& config) {
    const auto answer = [this](const ledger::Question& question) {
      return process_->core().answer(question);
    };
    return ledger::QueryServer::start(
               {config.city->find(site_)->query, config.identity, config.city->trust, answer})
        .map([&](std::unique_ptr<ledger::QueryServer> server) { queries_ = std::move(server); });
  }

  void report_stall(Instant from, Instant until) {
    if (!clock_) return;
    context_.parent.send({{"is", "stall"},
                          {"from", clock_->from_system(from).count()},
                          {"until", clock_->from_system(until).count()}});
  }

  // All the time, because the process may be killed without warning.
  Instant report() {
    const relay::Relay& relay = process_->core().relay();
    const ledger::Counters ledger = process_->core().ledger_status().counters;
    const node::PortCounters port = socket_->counters();
    NamedCounts counts = counts_of(relay.counters());
    add_to(counts, {{"backhaul_bytes", port_->bytes()},
                    {"kernel_drops", port.kernel_drops},
                    {"ledger_entries_saved", ledger.entries_saved},
                    {"ledger_superseded", ledger.superseded},
                    {"ledger_rows_copied", ledger.rows_copied},
                    {"ledger_store_failures", ledger.store_failures}});
    resident_bytes_max_ = std::max(resident_bytes_max_, node::resident_bytes());
    context_.parent.send({{"is", "figures"},
                          {"counts", counts},
                          {"cars", relay.load(machine_clock_.now()).cars},
                          {"datagrams", port.datagrams_in + port.datagrams_out},
                          {"cpu", from_seconds(node::process_cpu_s()).count()},
                          {"hold_p99", process_->traffic().hold.quantile(0.99).count()},
                          {"rss_bytes_max", resident_bytes_max_}});
    return node::system_now() + kReportEvery;
  }

  WorkerContext& context_;
  SiteId site_;
  SteppedClock machine_clock_{*this};
  std::optional<RunClock> clock_;
  FaultyDisk disk_;
  std::unique_ptr<node::UdpSocket> socket_;
  std::optional<TrunkPort> trunk_;
  std::optional<BackhaulPort> port_;
  std::unique_ptr<ledger::Store> store_;
  std::unique_ptr<node::RelayProcess> process_;
  std::unique_ptr<ledger::QueryServer> queries_;
  uint64_t resident_bytes_max_ = 0;
  node::Task reporter_;
};

}  // namespace

Result<std::unique_ptr<Worker>> make_relay_worker(WorkerContext& context) {
  auto relay = std::make_unique<RelayWorker>(context);
  if (const Result<> prepared = relay->prepare(); !prepared) return fail(prepared.error());
  return relay;
}

}  // namespace sidelink::lab::run

// `sidelink relay`: one site's relay, until it is told to hand its cars over.
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/background.h"
#include "cli/command.h"
#include "cli/relay_options.h"
#include "node/io/clock.h"
#include "node/io/signals.h"
#include "node/relay/relay_service.h"
#include "node/service/log.h"
#include "node/service/watchdog.h"

namespace sidelink::cli {
namespace {

using Counts = node::RelayProcess::Counts;

constexpr Duration kStopWithin = 4900ms;
constexpr Duration kCloseTakes = 150ms;
constexpr Duration kIdleThreadsTake = 30ms;

// Ends the process if the work is not done by then.
void do_or_exit(const auto& work, Instant until, int exit_code, const auto& if_late) {
  std::promise<void> finished;
  const std::jthread timer([&, done = finished.get_future()] {
    if (done.wait_for(until - node::system_now()) == std::future_status::ready) return;
    if_late();
    node::exit_past_hung_threads(exit_code);
  });
  work();
  finished.set_value();
}

int exit_code_for(Counts counts) {
  if (counts == Counts::kKept)
    spdlog::warn("some counts found no majority in time, and wait on this relay's disk for its next start");
  if (counts == Counts::kUnsettled)
    spdlog::error("some downlinks were not seen to leave in time, so bills may lack them");
  if (counts == Counts::kUnsaved)
    spdlog::error("neither a majority nor its own disk took its last counts in time, so bills may lack them");
  return counts == Counts::kSaved || counts == Counts::kKept ? kExitOk : kExitFailed;
}

// The ledger's file survives being cut short, as it does a kill. A courier that is still on a visit holds
// nothing that could be lost.
void leave(std::unique_ptr<node::RelayService> relay, Instant until, int exit_code) {
  std::atomic<const char*> awaited = "a thread";
  do_or_exit([&] { relay->close([&](const char* what) { awaited = what; }); },
             std::max(until, node::system_now() + kCloseTakes), exit_code,
             [&] { spdlog::error("{} has not finished in time, and is not waited for", awaited.load()); });
  spdlog::info("stopped");
  do_or_exit([&] { relay.reset(); }, node::system_now() + kIdleThreadsTake, exit_code, [] {});
}

// Each worker has a dozen, and half as many again while its interface is made anew.
void allow_all_descriptors() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Result<int> run(const RelayOptions& options) {
  const Result<node::RelayConfig> config = options.load();
  if (!config) return fail(config.error());
  allow_all_descriptors();
  node::log_in_background();
  node::EventLoop loop;
  std::unique_ptr<node::RelayService> relay;
  Instant stop_by = kNever;
  int exit_code = kExitOk;
  const auto stop = [&] {
    stop_by = std::min(stop_by, node::system_now() + kStopWithin);
    spdlog::info("handing cars over");
    relay->stop([&](Counts counts) {
      exit_code = exit_code_for(counts);
      loop.stop();
    });
  };
  const node::Signals signals(loop, {{SIGTERM, stop}, {SIGINT, stop}, {SIGHUP, [&] { relay->reload(); }}});
  auto opened = node::RelayService::open(loop, *config);
  if (!opened) return fail(opened.error());
  relay = std::move(*opened);
  spdlog::info(relay->describe());
  run_promptly();
  node::run_under_watchdog(loop);
  leave(std::move(relay), stop_by, exit_code);
  return exit_code;
}

Action define(CLI::App& app) {
  const auto options = std::make_shared<RelayOptions>(app);
  return [options] { return run(*options); };
}

const Registration kRegistration({"relay", "Run one site's relay and its share of the ledger",
                                  "sidelink relay --config /etc/sidelink/relay.toml", define});

}  // namespace
}  // namespace sidelink::cli

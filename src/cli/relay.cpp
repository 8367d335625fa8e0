// `sidelink relay`: one site's relay, from its config file, until it is told to hand its cars over.
#include <spdlog/spdlog.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/background.h"
#include "cli/command.h"
#include "node/io/clock.h"
#include "node/io/signals.h"
#include "node/relay/relay_service.h"
#include "node/service/log.h"
#include "node/service/watchdog.h"

namespace sidelink::cli {
namespace {

constexpr Duration kStopWithin = 4900ms;

// The ledger survives being cut short, as it does a kill.
void close_by(std::unique_ptr<node::RelayService> relay, Instant until) {
  std::promise<void> closed;
  const std::jthread timer([until, done = closed.get_future()] {
    if (done.wait_for(until - node::system_now()) == std::future_status::ready) return;
    spdlog::error("the disk has not answered in time, and is not waited for");
    node::exit_past_hung_threads();
  });
  relay.reset();
  closed.set_value();
}

Result<int> run(const std::string& path) {
  const Result<node::RelayConfig> config = node::load_relay_config(path);
  if (!config) return fail(config.error());
  node::log_in_background();
  node::EventLoop loop;
  std::unique_ptr<node::RelayService> relay;
  Instant stop_by = kNever;
  const auto stop = [&] {
    stop_by = std::min(stop_by, node::system_now() + kStopWithin);
    spdlog::info("handing cars over");
    relay->hand_over([&](bool complete) {
      if (!complete) spdlog::warn("no other relay took over in time; cars keep what was not acknowledged");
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
  close_by(std::move(relay), stop_by);
  spdlog::info("stopped");
  return kExitOk;
}

Action define(CLI::App& options) {
  const auto path = std::make_shared<std::string>();
  options.add_option("-c,--config,config", *path, "The relay's config file")->required();
  return [path] { return run(*path); };
}

const Registration kRegistration({"relay", "Run one site's relay and its share of the ledger",
                                  "sidelink relay --config /etc/sidelink/relay.toml", define});

}  // namespace
}  // namespace sidelink::cli

// `sidelink car`: one car, from its config file, until it is told to stop.
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/command.h"
#include "node/car/car_service.h"
#include "node/io/signals.h"
#include "node/service/watchdog.h"

namespace sidelink::cli {
namespace {

Result<int> run(const std::string& path) {
  node::EventLoop loop;
  std::unique_ptr<node::CarService> car;
  const auto stop = [&] { loop.stop(); };
  const node::Signals signals(
      loop, {{SIGTERM, stop}, {SIGINT, stop}, {SIGHUP, [&] { node::log_reload(car->reload()); }}});
  auto opened = node::load_car_config(path, true).and_then(node::CarService::open);
  if (!opened) return fail(opened.error());
  car = std::move(*opened);
  const std::optional<Address> http = car->http_address();
  spdlog::info("car {} is running, with HTTP {}", raw(car->status().car),
               http ? "on " + to_string(*http) : "off");
  // The watchdog asks for the offers because only the car's own loop can answer that.
  node::run_under_watchdog(loop, [&] { car->offers(); });
  car.reset();
  spdlog::info("stopped");
  return kExitOk;
}

Action define(CLI::App& options) {
  const auto path = std::make_shared<std::string>();
  options.add_option("-c,--config,config", *path, "The car's config file")->required();
  return [path] { return run(*path); };
}

const Registration kRegistration({"car", "Run one car: stream its camera, and watch the cars ahead",
                                  "sidelink car --config /etc/sidelink/car.toml", define});

}  // namespace
}  // namespace sidelink::cli

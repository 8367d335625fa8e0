// `sidelink car`: one car, from its config file, until it is told to stop.
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/command.h"
#include "node/car/car_service.h"
#include "node/io/signals.h"
#include "node/service/log.h"
#include "node/service/watchdog.h"

namespace sidelink::cli {
namespace {

Result<int> run(const std::string& path) try {
  node::EventLoop loop;
  node::CarService::Handle car;
  const auto stop = [&] { loop.stop(); };
  const node::Signals signals(
      loop, {{SIGTERM, stop}, {SIGINT, stop}, {SIGHUP, [&] { car->reload_in_background(); }}});
  auto opened = node::load_car_config(path, true).and_then(node::CarService::open);
  if (!opened) return fail(opened.error());
  car = std::move(*opened);
  const std::optional<Address> http = car->http_address();
  spdlog::info("car {} is running, with HTTP {}", raw(car->status().car),
               http ? "on " + to_string(*http) : "off");
  // The watchdog asks for the offers because only the car's own loop can answer that.
  node::run_under_watchdog(loop, [&] { car->offers(); });
  const bool whole = node::CarService::close(car.release());
  spdlog::info("stopped");
  if (whole) return kExitOk;
  node::await_log();
  std::_Exit(kExitOk);  // what was left behind may wake, and must not find the static objects destroyed
} catch (const std::system_error& error) {
  return fail("{}", error.what());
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

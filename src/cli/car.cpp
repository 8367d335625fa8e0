// `sidelink car`: one car, from its config file, until it is told to stop.
#include <spdlog/spdlog.h>

#include <csignal>

#include "base/detached.h"
#include "cli/command.h"
#include "node/car/car_service.h"
#include "node/io/clock.h"
#include "node/io/signals.h"
#include "node/service/log.h"
#include "node/service/watchdog.h"

namespace sidelink::cli {
namespace {

constexpr Duration kSignalPoll = 20ms;
constexpr Duration kOpeningWait = 100ms;  // after a stop

Result<int> run(const std::string& path) try {
  node::EventLoop loop;
  node::CarService::Handle car;
  bool stop_wanted = false;
  bool reload_wanted = false;
  const auto stop = [&] {
    stop_wanted = true;
    if (car) loop.stop();
  };
  const auto reload = [&] { car ? car->membership().reload_in_background() : void(reload_wanted = true); };
  const node::Signals signals(loop, {{SIGTERM, stop}, {SIGINT, stop}, {SIGHUP, reload}});
  node::log_in_background();
  // No car can start without its config and keys, but it can be stopped while their disk hangs.
  auto opening =
      run_detached([path] { return node::load_car_config(path, true).and_then(node::CarService::open); });
  while (!stop_wanted && opening.wait_for(kSignalPoll) != std::future_status::ready)
    loop.run(node::system_now() + 1ms);
  if (opening.wait_for(kOpeningWait) != std::future_status::ready) node::exit_past_hung_threads();
  auto opened = opening.get();
  if (!opened) return fail(opened.error());
  car = std::move(*opened);
  if (reload_wanted) reload();
  if (stop_wanted) stop();
  const std::optional<Address> http = car->http_address();
  spdlog::info("car {} is running, with HTTP {}", raw(car->status().car),
               http ? "on " + to_string(*http) : "off");
  // The watchdog asks for the offers because only the car's own loop can answer that.
  node::run_under_watchdog(loop, [&] { car->watching().offers(); });
  const bool whole = node::CarService::close(car.release());
  spdlog::info("stopped");
  if (!whole) node::exit_past_hung_threads();
  return kExitOk;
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

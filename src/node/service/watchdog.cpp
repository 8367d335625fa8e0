#include "node/service/watchdog.h"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include "node/io/busy.h"
#include "node/io/clock.h"

namespace sidelink::node {

void run_under_watchdog(EventLoop& loop, const std::function<void()>& check) {
  const Task feeding(loop, [&] {
    uint64_t patience_us = 0;
    if (sd_watchdog_enabled(0, &patience_us) <= 0) return kNever;
    check();
    if (const Result<> timely = Busy::all().within(Duration(patience_us / 2)); !timely)
      spdlog::error("{}, so the watchdog is not fed, and systemd will restart the service",
                    timely.error().message);
    else
      sd_notify(0, "WATCHDOG=1");
    return system_now() + Duration(patience_us / 4);
  });
  sd_notify(0, "READY=1");
  loop.run();
  sd_notify(0, "STOPPING=1");
}

}  // namespace sidelink::node

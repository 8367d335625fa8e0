#include "node/service/watchdog.h"

#include <systemd/sd-daemon.h>

#include "node/io/clock.h"

namespace sidelink::node {

void run_under_watchdog(EventLoop& loop, const std::function<void()>& check) {
  const Task feeding(loop, [&] {
    uint64_t patience_us = 0;
    if (sd_watchdog_enabled(0, &patience_us) <= 0) return kNever;
    check();
    sd_notify(0, "WATCHDOG=1");
    return system_now() + Duration(patience_us / 4);
  });
  sd_notify(0, "READY=1");
  loop.run();
  sd_notify(0, "STOPPING=1");
}

}  // namespace sidelink::node

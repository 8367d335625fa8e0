#include "node/car/parts/health.h"

#include <spdlog/spdlog.h>

#include "car/common/counter.h"
#include "node/car/parts/car_status.h"
#include "node/car/parts/streaming.h"
#include "node/io/busy.h"
#include "node/service/metrics.h"

namespace sidelink::node {
namespace {

void log_change(car::SharedClockState& logged, car::SharedClockState state) {
  using enum car::SharedClockState;
  if (state < kUsed || state == kProving || std::exchange(logged, state) == state) return;
  if (state == kUsed) return spdlog::info("deadlines follow the shared clock");
  spdlog::warn("deadlines do not follow the shared clock: {}",
               state == kDisagrees ? "the two cars' wall clocks contradict their messages' stamps"
               : state == kUnsynchronised
                   ? "the kernel does not vouch for this car's wall clock to within 2 ms"
                   : "the car that it watches shares no synchronised clock");
}

}  // namespace

void HealthPart::look() {
  const car::Car& core = car_.process->core();
  clock_monitor_.look(car_.clock.wall(), core.clock_error(), credential_, core.trust(), car_.clock.now());
  path_monitor_.look(core, car_.process->troubles().repairs, car_.cellular->counters().datagrams_in);
  const Instant now = car_.process->now();
  key_monitor_.look(core.counters()[car::Counter::kOffersUnderOtherKeys],
                    core.relay() || !core.offers(now).empty(), now);
  log_change(shared_clock_logged_, core.shared_clock_state());
  version_monitor_.look(core.counters()[car::Counter::kOldVersion], "a car in range", car_.clock.now());
  for (const Overdue* work : {&streaming_.overdue(), &std::as_const(Busy::all())})
    std::ignore = work->check();
  std::ignore = disk_health();
}

// Video does not need cellular, so a car without it is still ready.
Result<> HealthPart::readiness() const {
  if (!car_.process->core().trust().still_valid(credential_, car_.clock.wall()))
    return fail(
        "this car's credential has been revoked, or has expired by a clock that reads {}. If it has expired, "
        "give it the list from `sidelink renew`, and reload it",
        text_of(car_.clock.wall()));
  if (key_monitor_.missed_rotation(car_.process->now()))
    return fail(
        "the only offers that this car hears are under radio keys that it lacks, and no relay has answered "
        "it. "
        "Unless they are another fleet's, it has missed a rotation of the fleet's key: give it "
        "credentials.csv, "
        "and reload it");
  if (!car_.direct->down().empty()) return fail("{}", car_.direct->down());
  return disk_health().and_then([this] { return streaming_.readiness(); }).and_then([] {
    return Busy::all().check();
  });
}

Result<> HealthPart::disk_health() const {
  const Result<> state = disk_writer_.health();
  const Result<> record = car_.driver_record.timely();
  return state ? record : state;
}

void HealthPart::report(CarStatus& status) const {
  const car::Car& core = car_.process->core();
  status.path = core.path_state();
  status.relay = core.relay();
  status.path_trouble = car_.cellular->stuck() ? "the modem is stuck" : path_monitor_.trouble(core);
  status.shared_clock = core.shared_clock_state();
  status.round_trip = core.last_round_trip();
  status.entries_held = core.held_entries().size();
  status.clock_trouble = clock_monitor_.trouble();
  // A record that has no room stops no video and loses no bill, so it leaves the car ready.
  if (const Result<> disk = disk_health().and_then([this] { return car_.driver_record.written(); }); !disk)
    status.disk_trouble = disk.error().message;
}

void HealthPart::add_metrics(Metrics& out) const {
  const car::Car& core = car_.process->core();
  clock_monitor_.add_metrics(out);
  out.counter("disk_failures", "Writes of state, traces or the driver's record that failed or hung",
              disk_writer_.failures() + car_.driver_record.failures());
  out.gauge("ready", "Whether /ready says so", readiness().has_value());
  PathMonitor::add_metrics(out, core);
  out.gauge("attached", "Whether a relay is in use", core.relay().has_value());
  out.gauge("entries_held", "Ledger entries that no relay has acknowledged", core.held_entries().size());
}

}  // namespace sidelink::node

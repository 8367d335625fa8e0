#include "lab/world/vehicle.h"

#include "lab/scenario/draw.h"

namespace sidelink::lab {
namespace {

constexpr Duration kChoresEvery = 1s;

}  // namespace

Vehicle::Vehicle(const Scenario& scenario, const ConvoyPlan& convoy, uint32_t position,
                 const Product& product, CarHost& host, record::Recorder& recorder, VehicleOptions options)
    : rig_{scenario,          scenario.groups[convoy.group].video, convoy.cars[position], host, recorder,
           std::move(options)},
      convoy_(convoy),
      position_(position),
      product_(product) {}

WallTime Vehicle::wall_time(RunTime now) const {
  Duration elapsed = rig_.plan.clock.read(now) - rig_.plan.clock.read({}) + rig_.plan.clock.offset;
  for (const Event* event : rig_.plan.faults) {
    if (event->fault == Fault::kClockStep && event->at <= now) elapsed += from_ms(event->ms);
  }
  return rig_.options.wall_at_start + std::chrono::floor<std::chrono::seconds>(elapsed);
}

void Vehicle::start() {
  const RunTime now = rig_.host.now();
  const Dice dice = Dice(rig_.scenario.seed).of("car")[raw(rig_.plan.id)][now.count()];
  seeded_ = SeededEntropy(dice.bits());
  car::Config config = product_.car_config(rig_.plan.id);
  config.held_entries = rig_.options.held_entries;
  Entropy& entropy = rig_.options.entropy != nullptr ? *rig_.options.entropy : seeded_;
  car_ = std::make_unique<car::Car>(std::move(config), entropy, wall_time(now), rig_.clock_now());

  for (uint32_t sender = 0; sender < position_; ++sender) {
    if (std::vector<Span> spans = watch_spans(convoy_, position_, sender); !spans.empty())
      screens_.emplace_back(rig_, *car_, convoy_.cars[sender].id, std::move(spans));
  }
  if (!rig_.plan.sessions.empty()) {
    auto opened = Camera::open(rig_, *car_);
    if (opened) camera_ = std::move(*opened);
    if (!opened) error_ = opened.error();
  }
  camera_wake_ = screens_wake_ = now;
  chores_wake_ = now + Duration(dice.below(kChoresEvery.count()));
}

void Vehicle::kill() {
  camera_.reset();
  screens_.clear();
  car_.reset();
  backlog_.take();
  paused_ = false;
  site_ = kNoSite;
}

void Vehicle::set_paused(bool paused) {
  paused_ = paused;
  if (paused) return;
  if (coverage_changed_) set_coverage(site_, modem_);
  for (const auto& waiting : backlog_.take()) hand_over(waiting.arrival, waiting.origin, waiting.bytes);
}

void Vehicle::set_coverage(SiteId site, Modem modem) {
  site_ = site;
  modem_ = modem;
  coverage_changed_ = paused_;
  if (paused_) return;
  const Instant now = rig_.clock_now();
  if (modem != Modem::kUp) car_->set_modem_up(false, now);
  car_->set_site(site, now);
  if (modem == Modem::kUp) car_->set_modem_up(true, now);
}

void Vehicle::receive_direct(RunTime arrival, ByteView datagram) { hand_over(arrival, true, datagram); }

void Vehicle::receive_cellular(RunTime arrival, SiteId /*relay*/, ByteView datagram) {
  hand_over(arrival, false, datagram);
}

void Vehicle::hand_over(RunTime arrival, bool direct, ByteView datagram) {
  if (paused_) return backlog_.add(arrival, direct, datagram);
  const Instant arrived = rig_.plan.clock.read(arrival);
  direct ? car_->on_direct(datagram, arrived, rig_.clock_now())
         : car_->on_cellular(datagram, arrived, rig_.clock_now());
}

void Vehicle::do_chores(RunTime now) {
  car_->set_wall_time(wall_time(now));
  rig_.options.held_entries = car_->held_entries();
  if (rig_.options.store_entries) rig_.options.store_entries(rig_.options.held_entries);
  chores_wake_ = now + kChoresEvery;
}

void Vehicle::run_camera() {
  while (camera_ && camera_->next_wake() <= rig_.host.now()) {
    if (const Result<> stepped = camera_->step(rig_.host.now()); !stepped) {
      error_ = stepped.error();
      camera_.reset();
    }
    flush();
  }
  camera_wake_ = camera_ ? camera_->next_wake() : kEndOfTime;
}

void Vehicle::flush() {
  car::Output& output = car_->output();
  for (const Bytes& datagram : output.direct) rig_.host.send_direct(datagram);
  output.direct.clear();
  for (const car::CellularSend& send : output.cellular)
    rig_.clock_now() <= send.send_by ? rig_.host.send_cellular(send.site, send.bytes)
                                     : car_->note_unsent(send);
  output.cellular.clear();
  for (const ReceivedFrame& frame : output.frames) {
    const auto screen = std::ranges::find(screens_, frame.sender, &Screen::sender);
    SIDELINK_ASSERT(screen != screens_.end());
    screen->take(frame);
    screens_wake_ = std::min(screens_wake_, screen->next_wake());
  }
  output.frames.clear();
}

RunTime Vehicle::advance() {
  if (paused_ || !car_) return kEndOfTime;
  const RunTime now = rig_.host.now();
  if (screens_wake_ <= now) {
    screens_wake_ = kEndOfTime;
    for (Screen& screen : screens_) {
      screen.advance(now);
      screens_wake_ = std::min(screens_wake_, screen.next_wake());
    }
  }
  if (const Instant reading = rig_.plan.clock.read(now); car_->next_wakeup() <= reading) car_->tick(reading);
  flush();
  if (camera_wake_ <= now) run_camera();
  if (chores_wake_ <= now) do_chores(now);
  const RunTime car_wake = rig_.plan.clock.when(car_->next_wakeup());
  return std::max(now + 1us, std::min({car_wake, camera_wake_, screens_wake_, chores_wake_}));
}

void Vehicle::record_held_entries() {
  for (const LedgerEntry& entry : car_ ? car_->held_entries() : rig_.options.held_entries) {
    rig_.recorder.add(record::HeldEntry{
        recorded(rig_.host.now()), rig_.plan.id, {entry.key.stream, entry.key.site, entry.up, entry.down}});
  }
}

}  // namespace sidelink::lab

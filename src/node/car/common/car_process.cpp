#include "node/car/common/car_process.h"

#include "car/common/config.h"

namespace sidelink::node {
namespace {

constexpr int kBatchesMax = 32;
// Timers wait for a backlog to be read, but a flood that never lets up must not stop them for good.
constexpr Duration kTickDelayMax = 100ms;
constexpr Duration kModemPoll = 20ms;
constexpr Duration kRadioPoll = 2ms;
constexpr Duration kSuspendMin = 1ms;  // less is the error of reading two clocks
constexpr Duration kSharedTimeGap = 10ms;
constexpr Duration kIdleMax = 10s;

Entropy& system_entropy() {
  static SystemEntropy entropy;  // it has no state
  return entropy;
}

}  // namespace

CarProcess::CarProcess(EventLoop& loop, const Clock& clock, CarLinks links, car::Config config,
                       FrameHandler on_frame)
    : CarProcess(clock, std::move(links), std::move(config), system_entropy(), std::move(on_frame)) {
  task_.emplace(loop, [this] {
    run();
    return due_;
  });
  task_->watch(links_.direct.descriptor());
  task_->watch(links_.cellular.descriptor());
}

CarProcess::CarProcess(const Clock& clock, CarLinks links, car::Config config, Entropy& entropy,
                       FrameHandler on_frame)
    : clock_(clock),
      links_(std::move(links)),
      city_(config.city),
      on_frame_(std::move(on_frame)),
      now_(clock.now()),
      shared_time_due_(config.policy.shared_clock ? kLongAgo : kNever),
      core_(std::move(config), entropy, clock.wall(), now_) {
  follow_bearers();
}

auto CarProcess::settler() {
  return [this](const car::Charge& charge, bool left) { core_.settle(charge, left, now_); };
}

// The handlers that a cycle calls may themselves ask for another.
void CarProcess::run() {
  due_ = kNever;
  const Instant next = cycle();
  due_ = std::min(due_, next);
}

void CarProcess::wake(Instant at) {
  due_ = std::min(due_, at);
  if (task_) task_->wake(at);
}

ReferenceState CarProcess::references(Instant capture) {
  core_.set_radio_queue(links_.direct.queued_bytes());
  return core_.references(capture);
}

Instant CarProcess::now() { return now_ = std::max(now_, clock_.now()); }

car::Car& CarProcess::change() {
  wake();
  return core_;
}

Result<> CarProcess::send_frame(const SourceFrame& frame) {
  core_.set_wall_time(clock_.wall());
  if (links_.change_addresses) follow_guise(now());
  follow_suspend();
  follow_modem();
  follow_radio();
  std::optional<SourceFrame> annexed;
  if (Bytes annex = annex_of_ && !frame.more ? annex_of_(frame.capture) : Bytes(); !annex.empty())
    annexed.emplace(frame).annex = std::move(annex);
  Result<> outcome = core_.send_frame(annexed ? *annexed : frame, now());
  if (links_.reserve && !frame.more) follow_reservation();
  transmit();
  if (!frame.more) links_.cellular.look_at_network();
  follow_modem();
  wake(clock_.deadline_to_system(std::min(core_.next_wakeup(), radio_due_)));
  return outcome;
}

void CarProcess::set_city(std::shared_ptr<const wire::City> city) {
  city_ = city;
  change().set_city(std::move(city), now());
}

// The clock is read before the ports, and afterwards moves only as far as what was read. So wherever the
// process stalls, tick() is never told a time by which an unread direct datagram had arrived.
Instant CarProcess::cycle() {
  const Instant began = now();
  if (links_.change_addresses) follow_guise(began);
  follow_shared_time();
  core_.set_wall_time(clock_.wall());
  follow_modem();
  follow_radio();
  const bool cellular_drained = drain(links_.cellular);
  const bool drained = drain(links_.direct) && cellular_drained;
  backlog_since_ = std::min(backlog_since_, began);
  if (drained || began > backlog_since_ + kTickDelayMax) {
    if (core_.next_wakeup() <= now_) core_.tick(now_);
    backlog_since_ = kNever;
  }
  follow_suspend();
  transmit();

  frames_.swap(core_.output().frames);
  pieces_.swap(core_.output().pieces);
  for (ReceivedFrame& frame : frames_) on_frame_(std::move(frame));
  if (on_piece_)
    for (ReceivedPiece& piece : pieces_) on_piece_(std::move(piece));
  frames_.clear();
  pieces_.clear();
  links_.cellular.look_at_network();
  follow_modem();

  if (!drained) return kLongAgo;
  const Duration idle = modem_up_ && !tickets_.any_open() ? kIdleMax : kModemPoll;
  return clock_.deadline_to_system(std::min(
      {core_.next_wakeup(), radio_due_, now_ + (links_.cellular.keeps_back() ? Port::kKeptPoll : idle)}));
}

bool CarProcess::drain(Port& port) {
  for (int i = 0; i < kBatchesMax; ++i) {
    const Batch batch = port.receive();
    if (&port == &links_.cellular) follow_bearers();
    for (const Arrival& arrival : batch.arrivals) {
      const Instant arrived = clock_.from_system(arrival.at);
      now_ = std::max(now_, arrived);
      if (&port == &links_.cellular)
        core_.on_cellular(arrival.bytes, arrived, now_);
      else
        core_.on_direct(core_.unveiled(arrival.bytes), arrived, now_);
    }
    if (batch.drained) return true;
  }
  return false;
}

void CarProcess::follow_guise(Instant now) {
  if (core_.review_guise(now)) links_.change_addresses();
}

// Many machines time a suspend with a clock that counts whole seconds, so ours may now be wrong by that much.
void CarProcess::follow_suspend() {
  const Duration suspended = clock_.suspended();
  if (suspended - std::exchange(suspended_, suspended) >= kSuspendMin) core_.note_clock_broken(now());
}

void CarProcess::follow_shared_time() {
  if (now_ < shared_time_due_) return;
  shared_time_due_ = now_ + kSharedTimeGap;
  core_.set_shared_time(clock_.shared_time());
}

// Video that is still in the core's output would be taken to have left.
void CarProcess::follow_radio() {
  if (!core_.output().direct.empty()) return;
  const Port::Unaired unaired = links_.direct.take_unaired();
  if (!unaired.waiting_bytes) return;
  core_.note_unaired(unaired.video_bytes, unaired.dead, now_);
  core_.note_waiting_video(*unaired.waiting_bytes, now_);
  radio_due_ = *unaired.waiting_bytes > 0 ? now_ + kRadioPoll : kNever;
}

void CarProcess::follow_modem() {
  const bool up = links_.cellular.is_up();
  if (up != modem_up_) core_.set_modem_up(modem_up_ = up, now_);
  follow_bearers();
  tickets_.follow(settler());
}

void CarProcess::follow_bearers() {
  if (const Bearers bearers = links_.cellular.bearers(); bearers != bearers_)
    core_.set_bearers(bearers_ = bearers);
}

void CarProcess::follow_reservation() {
  const car::Reservation wanted = core_.channel(now_).reservation;
  if (wanted.bytes > 0 && wanted != reservation_) links_.reserve(reservation_ = wanted);
}

void CarProcess::transmit() {
  while (!core_.output().cellular.empty() || !core_.output().direct.empty()) {
    send_output();
    follow_radio();
  }
}

// Cellular goes first: it is little, and it has deadlines.
void CarProcess::send_output() {
  car::Output& output = core_.output();
  if (!output.cellular.empty()) {
    for (const car::CellularSend& send : output.cellular) {
      // A site that has left the city since gets nothing, which the port reports like any other unsent one.
      const wire::Site* site = city_->find(send.site);
      tickets_.send(site ? site->address : Address{}, send.bytes,
                    site ? clock_.deadline_to_system(send.send_by) : kLongAgo, send.charge);
    }
    tickets_.flush(settler());
    output.cellular.clear();
    follow_modem();
  }
  if (!output.direct.empty()) {
    core_.keep_to_limit(now());
    core_.veil_output();
    for (const Address& to : links_.direct_to)
      for (const Bytes& datagram : output.direct) links_.direct.send(to, datagram, kNever);
    links_.direct.flush();
    core_.note_sent(clock_.now());
    output.direct.clear();
  }
}

}  // namespace sidelink::node

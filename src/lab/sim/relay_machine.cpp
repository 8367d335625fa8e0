#include "lab/sim/relay_machine.h"

#include "lab/scenario/draw.h"
#include "lab/world/rig.h"

namespace sidelink::lab::sim {
namespace {

WallTime wall_time(RunTime now) { return kSimulatedStart + std::chrono::floor<std::chrono::seconds>(now); }

}  // namespace

RelayMachine::RelayMachine(const Scenario& scenario, const Product& product, SiteId site)
    : scenario_(scenario), product_(product), site_(site) {
  changes_.add(RunTime{}, {Change::Kind::kReview});
  for (const Event& event : scenario.events) {
    if (!event.names(site)) continue;
    faults_.push_back(&event);
    changes_.add(event.at,
                 {event.fault == Fault::kKill ? Change::Kind::kKill : Change::Kind::kReview, &event});
    changes_.add(event.until, {Change::Kind::kReview});
    if (event.fault == Fault::kKill && event.disk == DiskFate::kOld && event.at > kOldDiskAge)
      changes_.add(event.at - kOldDiskAge, {Change::Kind::kCopyDisk, &event});
  }
}

bool RelayMachine::suffers(Fault fault, RunTime now) const {
  return std::ranges::any_of(faults_,
                             [&](const Event* event) { return event->fault == fault && event->covers(now); });
}

void RelayMachine::kill(const Event& event) {
  if (store_ && event.disk == DiskFate::kKept) store_->flush();
  core_.reset();
  store_.reset();
  backlog_.take();
  if (event.disk == DiskFate::kEmpty) disk_ = {};
  if (event.disk == DiskFate::kOld) disk_ = std::move(disks_old_[&event]);
}

void RelayMachine::start(RunTime now) {
  const Dice dice = Dice(scenario_.seed).of("relay")[raw(site_)][now.count()];
  entropy_ = SeededEntropy(dice.bits());
  // The machine may have rebooted.
  uptime_at_zero_ = Duration(dice.of("uptime").below(Duration(24h).count()));
  store_ = std::make_unique<ledger::MemoryStore>(disk_);
  auto started = ledger::RelayWithLedger::start(product_.relay_config(site_), *store_, entropy_,
                                                wall_time(now), read_clock(now));
  if (started) core_ = std::move(*started);
  if (!started) error_ = started.error();
}

void RelayMachine::review(RunTime now) {
  if (!core_ && !suffers(Fault::kKill, now)) start(now);
  if (!core_) return;
  double sync_extra_ms = 0;
  for (const Event* event : faults_) {
    if (event->fault == Fault::kSlowDisk && event->covers(now)) sync_extra_ms += event->ms;
  }
  store_->set_sync_extra(from_ms(sync_extra_ms));
  store_->set_full(suffers(Fault::kFullDisk, now));
  paused_ = suffers(Fault::kPause, now);
  if (paused_) return;
  for (const auto& waiting : backlog_.take())
    core_->on_datagram(waiting.origin, waiting.bytes, read_clock(waiting.arrival), read_clock(now));
}

void RelayMachine::revive(RunTime now) {
  faults_.clear();
  changes_.add(now, {Change::Kind::kReview});
}

void RelayMachine::receive(RunTime now, const Address& from, ByteView datagram) {
  if (!core_) return;
  if (paused_) return backlog_.add(now, from, datagram);
  core_->on_datagram(from, datagram, read_clock(now), read_clock(now));
  wake_ = now;
}

std::vector<relay::Send>& RelayMachine::advance(RunTime now) {
  while (changes_.next() <= now) {
    const Change change = changes_.take();
    if (change.kind == Change::Kind::kCopyDisk) disks_old_[change.event] = disk_;
    if (change.kind == Change::Kind::kKill) kill(*change.event);
    if (changes_.next() > now) review(now);
  }
  sends_.clear();
  wake_ = kEndOfTime;
  if (!core_ || paused_) return sends_;

  if (now - wall_set_ >= 1s) core_->relay().set_wall_time(wall_time(wall_set_ = now));
  const Instant reading = read_clock(now);
  core_->tick(reading);
  std::swap(sends_, core_->sends());
  std::erase_if(sends_, [&](const relay::Send& send) {
    if (reading > send.send_by) core_->relay().note_unsent(send);
    return reading > send.send_by;
  });
  if (const Instant wake = core_->next_wakeup(); wake < kNever)
    wake_ = std::max(now + 1us, wake.time_since_epoch() - uptime_at_zero_);
  return sends_;
}

Result<ledger::Answer> RelayMachine::answer(const ledger::Question& question) const {
  if (!core_ || paused_) return fail("site {} does not answer", raw(site_));
  const std::scoped_lock lock(query_mutex_);
  return core_->answer(question);
}

}  // namespace sidelink::lab::sim

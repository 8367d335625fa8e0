#include "lab/sim/relay_machine.h"

#include "lab/scenario/draw.h"
#include "lab/world/car_context.h"

namespace sidelink::lab::sim {
namespace {

WallTime wall_time(const Scenario& scenario, SiteId site, RunTime now) {
  return simulated_start(scenario) + days_skipped(scenario, now) +
         std::chrono::floor<std::chrono::seconds>(now) + relay_clock_error(scenario, site, now);
}

}  // namespace

RelayMachine::RelayMachine(const Scenario& scenario, const Product& product, SiteId site)
    : scenario_(scenario),
      product_(product),
      site_(site),
      file_lag_(from_seconds(Dice(scenario.seed).of("file")[raw(site)].unit())) {
  changes_.add(RunTime{}, {Change::Kind::kReview});
  for (const Event& event : scenario.events) {
    if (event.fault == Fault::kRetire) {
      changes_.add(event.at + file_lag_, {Change::Kind::kReview});
      if (event.until != kEndOfTime) changes_.add(event.until + file_lag_, {Change::Kind::kReview});
    }
    if (!event.names(site)) continue;
    faults_.push_back(&event);
    changes_.add(event.at,
                 {event.fault == Fault::kKill ? Change::Kind::kKill : Change::Kind::kReview, &event});
    changes_.add(event.until, {Change::Kind::kReview});
    for (const RunTime turn : event.turns()) changes_.add(turn, {Change::Kind::kReview});
    if (event.fault == Fault::kKill && event.disk == DiskFate::kOld && event.at > kOldDiskAge)
      changes_.add(event.at - kOldDiskAge, {Change::Kind::kCopyDisk, &event});
  }
}

bool RelayMachine::suffers(Fault fault, RunTime now) const {
  return std::ranges::any_of(faults_,
                             [&](const Event* event) { return event->fault == fault && event->covers(now); });
}

void RelayMachine::kill(const Event& event) {
  for (Host* host : {&first_, second_ ? second_.get() : &first_}) {
    if (host->store && event.disk == DiskFate::kKept) host->store->flush();
    host->core.reset();
    host->store.reset();
    if (event.disk == DiskFate::kEmpty || event.disk == DiskFate::kOld) host->disk = {};
  }
  unread_.clear();
  if (event.disk == DiskFate::kOld) first_.disk = std::move(disks_old_[&event]);
}

void RelayMachine::take_turns(RunTime now) {
  const Host* const before = host_;
  const auto has_second = [&](const Event* event) {
    return event->runs_a_second_process() && event->covers(now);
  };
  const auto event = std::ranges::find_if(faults_, has_second);
  if (event != faults_.end() && !second_) second_ = std::make_unique<Host>();
  host_ = event != faults_.end() && (*event)->is_second_turn(now) ? second_.get() : &first_;
  if (host_ != before) {
    unread_.clear();
    wall_set_ = now - 1s;  // a process that wakes reads its wall clock at once
  }
  if (event == faults_.end()) second_.reset();
}

void RelayMachine::start(RunTime now) {
  const Dice dice = Dice(scenario_.seed).of("relay")[raw(site_)][now.count()];
  host_->entropy = SeededEntropy(dice.bits());
  // The machine may have rebooted.
  host_->uptime_at_zero = Duration(dice.of("uptime").below(Duration(24h).count()));
  host_->store = std::make_unique<ledger::MemoryStore>(host_->disk);
  relay::Config config = product_.relay_config(site_);
  config.city = host_->city = product_.city_at(now - file_lag_);
  auto started = ledger::RelayWithLedger::start(std::move(config), *host_->store, host_->entropy,
                                                wall_time(scenario_, site_, now), read_clock(now));
  if (!started) return void(error_ = started.error());
  host_->core = std::move(*started);
  host_->errands.clear();
  host_->core->send_errands_to(
      [host = host_](const ledger::Errand& errand) { host->errands.push_back(errand); });
}

void RelayMachine::review(RunTime now) {
  take_turns(now);
  if (!host_->core && !suffers(Fault::kKill, now)) start(now);
  if (!host_->core) return;
  double sync_extra_ms = 0;
  for (const Event* event : faults_) {
    if (event->fault == Fault::kSlowDisk && event->covers(now)) sync_extra_ms += event->ms;
  }
  host_->store->set_sync_extra(from_ms(sync_extra_ms), read_clock(now));
  host_->store->set_full(suffers(Fault::kFullDisk, now));
  paused_ = suffers(Fault::kPause, now);
  if (paused_) return;
  if (const auto& file = product_.city_at(now - file_lag_); std::exchange(host_->city, file) != file) {
    if (const Result<> taken = host_->core->set_city(file, read_clock(now)); !taken) error_ = taken.error();
  }
  for (const Unread& unread : std::exchange(unread_, {}))
    host_->core->on_datagram(unread.from, unread.bytes, read_clock(unread.arrival), read_clock(now));
}

void RelayMachine::revive(RunTime now) {
  faults_.clear();
  changes_.add(now, {Change::Kind::kReview});
}

void RelayMachine::receive(RunTime now, const Address& from, ByteView datagram) {
  if (!host_->core) return;
  if (paused_) {
    if (unread_.size() < kSocketDatagramsMax)
      unread_.push_back({now, from, {datagram.begin(), datagram.end()}});
    return;
  }
  host_->core->on_datagram(from, datagram, read_clock(now), read_clock(now));
  wake_ = now;
}

std::vector<relay::Send>& RelayMachine::advance(RunTime now) {
  while (changes_.next() <= now) {
    const Change change = changes_.take();
    if (change.kind == Change::Kind::kCopyDisk) disks_old_[change.event] = first_.disk;
    if (change.kind == Change::Kind::kKill) kill(*change.event);
    if (changes_.next() > now) review(now);
  }
  sends_.clear();
  wake_ = kEndOfTime;
  if (!host_->core || paused_) return sends_;

  if (now - wall_set_ >= 1s) host_->core->relay().set_wall_time(wall_time(scenario_, site_, wall_set_ = now));
  const Instant reading = read_clock(now);
  host_->core->tick(reading);
  std::swap(sends_, host_->core->sends());
  std::erase_if(sends_, [&](const relay::Send& send) {
    if (reading <= send.send_by && send.charge) host_->core->relay().note_left(*send.charge, reading);
    return reading > send.send_by;
  });
  if (const Instant wake = host_->core->next_wakeup(); wake < kNever)
    wake_ = std::max(now + 1us, wake.time_since_epoch() - host_->uptime_at_zero);
  return sends_;
}

void RelayMachine::run_errands(RunTime now, const ledger::AskSite& ask) {
  if (!host_->core || paused_) return;
  for (const ledger::Errand& errand : std::exchange(host_->errands, {})) {
    std::ignore = run_errand(errand, *host_->store, ask);
    host_->core->end_errand(errand.id);
    wake_ = std::min(wake_, now);
  }
}

Result<ledger::Answer> RelayMachine::answer(const ledger::Question& question) const {
  if (!host_->core || paused_) return fail("site {} does not answer", raw(site_));
  const std::scoped_lock lock(query_mutex_);
  return host_->core->answer(question);
}

}  // namespace sidelink::lab::sim

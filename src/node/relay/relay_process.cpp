#include "node/relay/relay_process.h"

namespace sidelink::node {
namespace {

// Both run from the start of a stop, which may take 5 s in all.
constexpr Duration kHandOverWithin = 3700ms;
constexpr Duration kSaveWithin = 4700ms;
constexpr Duration kStopPoll = 10ms;
constexpr Duration kSleepMax = 1s;  // so that the core keeps up with the wall clock

}  // namespace

RelayProcess::RelayProcess(EventLoop& loop, const Clock& clock, Port& port)
    : clock_(clock), port_(port), task_(loop, [this] { return cycle(); }) {
  task_.watch(port.descriptor());
}

Result<std::unique_ptr<RelayProcess>> RelayProcess::start(EventLoop& loop, const Clock& clock, Port& port,
                                                          relay::Config config, ledger::Store& store,
                                                          std::unique_ptr<Workers> workers) {
  std::unique_ptr<RelayProcess> process(new RelayProcess(loop, clock, port));
  const relay::Config whole = workers ? Workers::share(config) : relay::Config{};
  auto core =
      ledger::RelayWithLedger::start(std::move(config), store, process->entropy_, clock.wall(), clock.now());
  if (!core) return fail(core.error());
  process->core_ = std::move(*core);
  process->pump_.emplace(clock, process->core_->relay(), port);
  process->workers_ = std::move(workers);
  if (process->workers_) {
    process->workers_->start(whole, *process->core_, *process->pump_,
                             [&loop, self = process.get()] { loop.post([self] { self->wake(); }); });
  }
  return process;
}

Result<> RelayProcess::set_city(const std::shared_ptr<const wire::City>& city) {
  wake();
  return core_->set_city(city, pump_->read_clock()).map([&] {
    if (workers_)
      workers_->change([city, now = pump_->now()](relay::Relay& each) { each.set_city(city, now); });
  });
}

void RelayProcess::change(const std::function<void(relay::Relay&)>& work) {
  work(core_->relay());
  if (workers_) workers_->change(work);
}

void RelayProcess::set_spending(const std::shared_ptr<const relay::Spending>& spending) {
  change([spending](relay::Relay& each) { each.set_spending(spending); });
}

void RelayProcess::set_slips(const std::shared_ptr<const wire::Slips>& slips) {
  change([slips](relay::Relay& each) { each.set_slips(slips); });
}

void RelayProcess::set_credentials(const std::shared_ptr<const wire::CredentialList>& list) {
  const auto set = [list](relay::Relay& each) { each.set_credentials(list); };
  workers_ ? workers_->change(set) : set(core_->relay());
}

void RelayProcess::set_trust(const wire::Trust& trust) {
  change([trust](relay::Relay& each) { each.set_trust(trust); });
}

void RelayProcess::set_identity(const wire::Identity& identity) {
  change([identity](relay::Relay& each) { each.set_identity(identity); });
}

void RelayProcess::set_gate(const PauseGate& gate) {
  if (workers_) return workers_->set_gate(gate);
  gate_ = gate;
  wake();
}

std::vector<Address> RelayProcess::take_old_version_senders() {
  std::vector<Address> senders = core_->relay().take_old_version_senders();
  if (workers_) workers_->take_old_version_senders(senders);
  return senders;
}

Traffic RelayProcess::traffic() const {
  Traffic all = pump_->traffic();
  if (workers_) workers_->add_traffic(all);
  return all;
}

relay::Load RelayProcess::load() const {
  return workers_ ? workers_->load() : core_->relay().load(clock_.now());
}

Result<> RelayProcess::write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted) {
  wake();
  return core_->write_off(sites, loss_accepted);
}

Instant RelayProcess::cycle() {
  if (gate_.is_shut(system_now())) {
    task_.unwatch(port_.descriptor());
    return kNever;
  }
  began_ = std::min(began_, system_now());
  const Instant began = pump_->read_clock();
  core_->relay().set_wall_time(clock_.wall());
  pump_->settle();
  const auto [count, drained, lag] = pump_->catch_up(port_);
  reads_ += count;
  core_->tick_relay(pump_->now());
  pump_->transmit();
  if (workers_) workers_->collect(pump_->now());
  core_->tick_ledger(pump_->now());
  pump_->transmit();
  pump_->settle();
  const Instant port_due = pump_->follow_port();
  if (workers_) workers_->inform();
  const Instant next = std::min({core_->next_wakeup(), pump_->now() + kSleepMax, port_due, follow_stop()});
  pump_->finish_turn(began, lag);
  return drained ? pace(clock_.deadline_to_system(next)) : kLongAgo;
}

// While it reads by the clock, the core's timers wait for the next read too, unless they have work left.
Instant RelayProcess::pace(Instant wanted) {
  const Instant now = system_now();
  const Instant read = pacer_.next_read(std::exchange(reads_, 0), std::exchange(began_, kNever), now);
  if (read == kNever) {
    task_.watch(port_.descriptor());
    return wanted;
  }
  task_.unwatch(port_.descriptor());
  return wanted <= now ? wanted : read;
}

void RelayProcess::stop(std::function<void(Counts)> done) {
  if (stopping()) return;
  step_ = Step::kHandingOver;
  stop_began_ = pump_->read_clock();
  on_stopped_ = std::move(done);
  core_->relay().drain(stop_began_);
  if (workers_) workers_->drain();
  wake();
}

// The cycles that follow collect what this sets free, and save it.
void RelayProcess::end_intake() {
  step_ = Step::kSaving;
  core_->relay().end_intake(pump_->now());
  if (workers_) workers_->end_intake();
  core_->outbox().hurry(pump_->now());
}

RelayProcess::Counts RelayProcess::counts() const {
  const ledger::Outbox& outbox = core_->outbox();
  if (!outbox.all_kept() || !core_->relay().output().submissions.empty()) return Counts::kUnsaved;
  if (!pump_->is_settled() || (workers_ && !workers_->gave_their_last())) return Counts::kUnsettled;
  return outbox.entries_waiting() == 0 ? Counts::kSaved : Counts::kKept;
}

Instant RelayProcess::follow_stop() {
  const Instant now = pump_->now();
  if (step_ == Step::kHandingOver) {
    const bool cars_gone = core_->relay().drained(now) && (!workers_ || workers_->drained());
    if (cars_gone || now >= stop_began_ + kHandOverWithin) end_intake();
    // A process that was paused must still have its time to save.
    stop_began_ = std::max(stop_began_, now - kHandOverWithin);
  } else if (step_ != Step::kSaving) {
    return kNever;
  } else if (counts() == Counts::kSaved || now >= stop_began_ + kSaveWithin) {
    step_ = Step::kStopped;
    on_stopped_(counts());
  }
  return now + kStopPoll;
}

}  // namespace sidelink::node

#include "node/relay/relay_process.h"

namespace sidelink::node {
namespace {

constexpr Duration kHandOverPoll = 10ms;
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

void RelayProcess::hand_over(std::function<void(bool)> done) {
  if (handing_over()) return;
  core_->relay().drain(pump_->read_clock());
  if (workers_) workers_->drain();
  hand_over_by_ = pump_->now() + kHandOverMax;
  on_handed_over_ = std::move(done);
  wake();
}

Instant RelayProcess::cycle() {
  began_ = std::min(began_, system_now());
  const Instant began = pump_->read_clock();
  core_->relay().set_wall_time(clock_.wall());
  pump_->settle();
  const auto [count, drained] = pump_->catch_up(port_);
  reads_ += count;
  core_->tick_relay(pump_->now());
  pump_->transmit();
  if (workers_) workers_->collect(pump_->now());
  core_->tick_ledger(pump_->now());
  pump_->transmit();
  pump_->settle();
  const Instant port_due = pump_->follow_port();
  if (workers_) workers_->inform();
  const Instant next =
      std::min({core_->next_wakeup(), pump_->now() + kSleepMax, port_due, follow_hand_over()});
  pump_->note_work(clock_.now() - began);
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

Instant RelayProcess::follow_hand_over() {
  if (!on_handed_over_) return kNever;
  const Instant now = pump_->now();
  const bool complete = core_->drained(now) && (!workers_ || workers_->drained());
  if (complete || now >= hand_over_by_) std::exchange(on_handed_over_, nullptr)(complete);
  return now + kHandOverPoll;
}

}  // namespace sidelink::node

#include "node/relay/relay_process.h"

#include "node/relay/send_order.h"

namespace sidelink::node {
namespace {

// A short backlog is answered a batch at a time, which keeps the hold low. After a stall, the timers must not
// judge cars and peers silent whose datagrams are still waiting, so reading goes on until it is nearly
// current.
constexpr Duration kBacklogAge = 20ms;
constexpr int kBatchesMax = 256;
constexpr Duration kPortPoll = 20ms;
constexpr Duration kHandOverPoll = 10ms;
constexpr Duration kSleepMax = 1s;  // so that the core keeps up with the wall clock

}  // namespace

RelayProcess::RelayProcess(EventLoop& loop, const Clock& clock, Port& port)
    : clock_(clock), port_(port), now_(clock.now()), task_(loop, [this] { return cycle(); }) {
  task_.watch(port.descriptor());
}

Result<std::unique_ptr<RelayProcess>> RelayProcess::start(EventLoop& loop, const Clock& clock, Port& port,
                                                          relay::Config config, ledger::Store& store) {
  std::unique_ptr<RelayProcess> process(new RelayProcess(loop, clock, port));
  auto core = ledger::RelayWithLedger::start(std::move(config), store, process->entropy_, clock.wall(),
                                             process->now_);
  if (!core) return fail(core.error());
  process->core_ = std::move(*core);
  return process;
}

Result<> RelayProcess::set_city(const std::shared_ptr<const wire::City>& city) {
  wake();
  return core_->set_city(city, now_ = clock_.now());
}

Result<> RelayProcess::write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted) {
  wake();
  return core_->write_off(sites, loss_accepted);
}

void RelayProcess::hand_over(std::function<void(bool)> done) {
  if (handing_over()) return;
  core_->relay().drain(now_ = clock_.now());
  hand_over_by_ = now_ + kHandOverMax;
  on_handed_over_ = std::move(done);
  wake();
}

auto RelayProcess::settler() {
  return [this](const relay::Charge& charge, bool left) {
    if (left) core_->relay().note_left(charge, now_);
  };
}

// Asking binds the port again if its interface has been made anew.
Instant RelayProcess::follow_port() {
  const bool idle = port_.is_up() && !tickets_.any_open();
  if (port_.keeps_back()) return now_ + Port::kKeptPoll;
  return idle ? kNever : now_ + kPortPoll;
}

Instant RelayProcess::cycle() {
  began_ = std::min(began_, system_now());
  core_->relay().set_wall_time(clock_.wall());
  tickets_.follow(settler());
  const bool drained = take_in();
  transmit();  // a tick may let a car in, which repairs need not wait for
  core_->tick_relay(now_);
  transmit();
  core_->tick_ledger(now_);
  transmit();
  const Instant next = std::min({core_->next_wakeup(), now_ + kSleepMax, follow_port(), follow_hand_over()});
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

// Leaves now_ at a time when little was unread. Returns whether nothing is.
bool RelayProcess::take_in() {
  for (int batches = 1;; ++batches) {
    now_ = std::max(now_, clock_.now());
    const Batch batch = port_.receive();
    reads_ += batch.arrivals.size();
    look_ahead(batch);
    Instant arrived = now_;
    for (const Arrival& arrival : batch.arrivals) {
      arrived = clock_.from_system(arrival.at);
      now_ = std::max(now_, arrived);
      core_->on_datagram(arrival.from, arrival.bytes, arrived, now_);
    }
    if (batch.drained || now_ - arrived < kBacklogAge || batches == kBatchesMax) return batch.drained;
    transmit();
  }
}

void RelayProcess::look_ahead(const Batch& batch) {
  if (batch.arrivals.size() < 2) return;
  expected_.clear();
  for (const Arrival& arrival : batch.arrivals) expected_.push_back(arrival.bytes);
  core_->relay().expect(expected_);
}

void RelayProcess::transmit() {
  std::vector<relay::Send>& sends = core_->sends();
  if (sends.empty()) return;
  gather_by_address(sends);
  for (const relay::Send& send : sends)
    tickets_.send(send.to, send.bytes, clock_.deadline_to_system(send.send_by), send.charge);
  tickets_.flush(settler());
  for (const size_t place : port_.unsent()) sends[place].arrived = kNever;
  const Instant sent = clock_.now();
  for (const relay::Send& send : sends)
    if (send.arrived != kNever) hold_.add(sent - send.arrived);
  core_->relay().clear_sends();
}

Instant RelayProcess::follow_hand_over() {
  if (!on_handed_over_) return kNever;
  const bool complete = core_->drained(now_);
  if (complete || now_ >= hand_over_by_) std::exchange(on_handed_over_, nullptr)(complete);
  return now_ + kHandOverPoll;
}

}  // namespace sidelink::node

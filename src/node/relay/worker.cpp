#include "node/relay/worker.h"

#include "base/background.h"
#include "base/quota.h"
#include "node/io/ask.h"

namespace sidelink::node {
namespace {

constexpr Pacer::Settings kPace{.busy_per_second = 3000, .hold_aim = 320us, .pause_min = 40us};
constexpr int kBatchesAheadMax = 4;  // from one lane, before the next has its turn
constexpr Duration kRoundsMayWait = 15ms;
constexpr Duration kWakingTakes = 200us;
constexpr Duration kChoresGap = 2ms;
constexpr Duration kMailGap = 5ms;
constexpr Duration kStall = 1s;
constexpr size_t kTurnsBehindMax = 256;
constexpr int kKeysNiceness = 5;
constexpr size_t kTakenMax = 1024;

}  // namespace

Worker::Worker(const Clock& clock, const relay::Config& config, std::shared_ptr<Datapath> datapath,
               Hooks hooks)
    : clock_(clock),
      hooks_(std::move(hooks)),
      relay_(config, entropy_, clock.wall(), clock.now()),
      pacer_(kPace) {
  relay_.follow_ledger(hooks_.lags);
  use(std::move(datapath));
  thread_.loop().post([] {
    pthread_setname_np(pthread_self(), "worker");
    run_promptly();
  });
  checker_.loop().post([] {
    run_in_background("keys", kKeysNiceness);
    let_this_thread_wait_for_quota();
  });
}

void Worker::use(std::shared_ptr<Datapath> datapath) {
  if (pump_) {
    listen(false);
    pump_->settle();
    for (const Port* lane : datapath_->lanes()) earlier_.port += lane->counters();
    earlier_.hold += pump_->traffic().hold;
    earlier_.work = pump_->traffic().work;
  }
  lanes_.clear();
  for (Port* lane : datapath->lanes()) lanes_.emplace_back(hooks_.filters, thread_.loop(), *lane);
  pump_.emplace(clock_, relay_, lanes_.back().front(), datapath->merges_runs());
  pump_->pass_on(hooks_.elsewhere);
  pump_->note_work(std::exchange(earlier_.work, {}).front());
  datapath_ = std::move(datapath);
  datapath_->admit(rule_);
}

void Worker::listen(bool wanted) {
  if (!datapath_->is_open()) return;
  datapath_->set_polled(!wanted);
  for (const FilteredPort& lane : lanes_) {
    const int descriptor = lane.front().descriptor();
    wanted ? task_.watch(descriptor) : task_.unwatch(descriptor);
  }
}

void Worker::post(std::function<void()> work) {
  thread_.loop().post([this, work = std::move(work)] {
    relay_.set_wall_time(clock_.wall());
    pump_->read_clock();
    work();
    has_news_ = true;
    task_.wake();
  });
}

void Worker::change(std::function<void(relay::Relay&)> work) {
  post([this, work = std::move(work)] { work(relay_); });
}

void Worker::note_saved(std::vector<uint64_t> tickets) {
  post([this, tickets = std::move(tickets)] {
    for (const uint64_t ticket : tickets) relay_.on_ledger_saved(ticket, pump_->now());
  });
}

void Worker::take(const Arrival& arrival) {
  if (taken_waiting_ >= kTakenMax) return;
  ++taken_waiting_;
  post([this, arrival, bytes = Bytes(arrival.bytes.begin(), arrival.bytes.end())] {
    --taken_waiting_;
    if (!gate_.is_shut(system_now()))
      pump_->feed({.from = arrival.from, .at = arrival.at, .bytes = bytes, .doubt = arrival.doubt});
  });
}

void Worker::close_datapath() {
  post([this] {
    listen(false);
    pump_->settle();
    datapath_->close();
  });
}

void Worker::replace(std::shared_ptr<Datapath> datapath) {
  post([this, datapath = std::move(datapath)]() mutable { use(std::move(datapath)); });
}

void Worker::set_gate(const PauseGate& gate) {
  post([this, gate] { gate_ = gate; });
}

void Worker::drain() {
  post([this] {
    draining_ = true;
    relay_.drain(pump_->now());
  });
}

void Worker::end_intake() {
  post([this] {
    intake_ended_ = true;
    relay_.end_intake(pump_->now());
  });
}

std::future<void> Worker::survey() {
  return promised(thread_.loop(), &EventLoop::post, [this] {
    std::vector<CarId> cars;
    const relay::Load load = relay_.load(pump_->read_clock(), cars);
    mail_.use([&](Mail& mail) {
      mail.load = load;
      mail.cars.swap(cars);
    });
    leave_mail();
  });
}

// Submissions stay in the relay's output until the last were taken. It makes no more once many are there.
void Worker::leave_mail() {
  Traffic traffic = pump_->traffic();
  traffic += earlier_;
  for (size_t lane = 0; lane + 1 < lanes_.size(); ++lane) traffic.port += lanes_[lane].front().counters();
  std::vector<relay::Submission>& submissions = relay_.output().submissions;
  const bool drained = relay_.drained(pump_->now());
  const bool submits = !submissions.empty();
  mail_.use([&](Mail& mail) {
    if (mail.submissions.empty()) mail.submissions.swap(submissions);
    if (mail.old_version_senders.empty()) mail.old_version_senders = relay_.take_old_version_senders();
    mail.drained = drained;
    mail.is_last = intake_ended_ && pump_->is_settled() && submissions.empty();
    mail.traffic = traffic;
  });
  mailed_at_ = pump_->now();
  has_news_ = draining_ || !submissions.empty();
  if (submits && submissions.empty()) hooks_.on_mail();
}

// Answers leave with each full batch, and the rest together. The lag is beyond what is harmless.
Pump::Read Worker::read_lanes() {
  Pump::Read all;
  for (const FilteredPort& lane : lanes_) {
    const bool is_last = &lane == &lanes_.back();
    Pump::Read last{.drained = false};
    for (int left = is_last ? 1 : kBatchesAheadMax; left > 0 && !last.drained; --left) {
      last = pump_->read(lane.front());
      all.count += last.count;
      if (!last.drained) pump_->transmit();
    }
    all.drained = all.drained && last.drained;
    all.lag = std::max(all.lag, last.lag - (is_last ? kRoundsMayWait : Pump::kGrantsMayWait));
  }
  pump_->transmit();
  return all;
}

void Worker::follow_up() {
  relay_.tick(pump_->read_clock());
  pump_->transmit();
  has_news_ = true;
  if (relay_.output().key_checks.empty()) return;
  if (!checker_started_) checker_.start();  // which may throw, and is then tried again
  checker_started_ = true;
  checker_.loop().post([checks = std::exchange(relay_.output().key_checks, {})] {
    for (const auto& check : checks) {
      check();
      give_way();
    }
  });
}

// Gives when more are due.
Instant Worker::do_chores() {
  chores_done_ = pump_->now();
  pump_->settle();
  if (has_news_ && pump_->now() >= mailed_at_ + kMailGap) leave_mail();
  return std::min(pump_->follow_port(), has_news_ ? mailed_at_ + kMailGap : kNever);
}

// While the gate is shut, datagrams wait in the datapath as they did during the pause.
Instant Worker::cycle() {
  const Instant began_by_system = system_now();
  if (gate_.is_shut(began_by_system)) {
    listen(false);
    return kNever;
  }
  relay_.set_wall_time(clock_.wall());
  const Instant began = pump_->read_clock();
  const auto [count, drained, lag] = read_lanes();
  // After a stall, the timers must not judge cars silent whose datagrams are still waiting.
  turns_behind_ = lag > kStall ? turns_behind_ + 1 : 0;
  if ((count > 0 || pump_->now() >= relay_.next_wakeup()) &&
      (turns_behind_ == 0 || turns_behind_ > kTurnsBehindMax))
    follow_up();
  const bool can_wait = pacer_.is_busy() && !pump_->keeps_back() && pump_->now() < chores_done_ + kChoresGap;
  const Instant chores_due = can_wait ? chores_done_ + kChoresGap : do_chores();
  if (relay::DoorRule rule = relay_.door_rule().coarse(); rule != rule_)
    datapath_->admit(rule_ = std::move(rule));
  const Duration work =
      pump_->finish_turn(began, lag, std::max(began_by_system - next_read_ - kWakingTakes, 0us));

  next_read_ = pacer_.next_read(count, began_by_system, began_by_system + work);
  listen(next_read_ == kNever);
  if (!drained) return kLongAgo;
  if (next_read_ != kNever) return next_read_;
  return std::min(clock_.deadline_to_system(std::min(relay_.next_wakeup(), chores_due)),
                  began_by_system + datapath_->read_every());
}

}  // namespace sidelink::node

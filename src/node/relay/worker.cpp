#include "node/relay/worker.h"

#include "base/background.h"
#include "node/io/ask.h"

namespace sidelink::node {
namespace {

// The kernel doubles it, and then holds about 650 uploads: some 5 ms of a full worker's time. It drops the
// rest before the worker has spent anything on them.
constexpr int kGrantsBufferBytes = 750'000;
// About 10,000 short datagrams. A full worker would read a longer queue too late to answer any of it.
constexpr int kRestBufferBytes = 4 << 20;
constexpr Duration kCycle = 1ms;  // between two looks at the loop, and at what has left the machine
constexpr Duration kMailGap = 5ms;
constexpr Duration kChecksTake = 20ms;
constexpr Duration kStall = 1s;
constexpr size_t kTurnsBehindMax = 256;
constexpr size_t kTakenMax = 1024;

}  // namespace

Result<Worker::Sockets> Worker::Sockets::open_beside(UdpSocket& first) {
  auto rest = first.open_beside(kRestBufferBytes, false);
  if (!rest) return fail(rest.error());
  auto grants = (*rest)->open_beside(kGrantsBufferBytes, true);
  if (!grants) return fail(grants.error());
  return Sockets{std::move(*rest), std::move(*grants)};
}

Worker::Worker(const Clock& clock, const relay::Config& config, Sockets sockets, Hooks hooks)
    : clock_(clock), hooks_(std::move(hooks)), relay_(config, entropy_, clock.wall(), clock.now()) {
  relay_.follow_ledger(hooks_.lags);
  use(std::move(sockets));
  thread_.loop().post([] {
    pthread_setname_np(pthread_self(), "worker");
    run_promptly();
  });
  checker_.loop().post([] { run_in_background("keys", 0); });
}

void Worker::use(Sockets sockets) {
  if (pump_) {
    listen(false);
    pump_->settle();
    earlier_.port += sockets_.rest->counters();
    earlier_.port += sockets_.grants->counters();
    earlier_.hold += pump_->traffic().hold;
    earlier_.work = pump_->traffic().work;
  }
  rest_.emplace(hooks_.filters, thread_.loop(), *sockets.rest);
  grants_.emplace(hooks_.filters, thread_.loop(), *sockets.grants);
  pump_.emplace(clock_, relay_, rest_->front());
  pump_->pass_on(hooks_.elsewhere);
  pump_->note_work(std::exchange(earlier_.work, {}).front());
  sockets_ = std::move(sockets);
}

void Worker::listen(bool wanted) {
  if (!sockets_.rest->socket()) return;
  sockets_.rest->set_polled(!wanted);
  for (const int socket : {sockets_.rest->descriptor(), sockets_.grants->descriptor()})
    wanted ? task_.watch(socket) : task_.unwatch(socket);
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
    if (!gate_.is_shut(system_now())) pump_->feed({arrival.from, arrival.at, bytes});
  });
}

void Worker::close_sockets() {
  post([this] {
    listen(false);
    pump_->settle();
    sockets_.rest->close();
    sockets_.grants->close();
  });
}

void Worker::replace(Sockets sockets) {
  post([this, sockets = std::move(sockets)]() mutable { use(std::move(sockets)); });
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
  traffic.port += sockets_.grants->counters();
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

size_t Worker::turn() {
  const size_t grants = pump_->serve(grants_->front()).count;
  const Instant began = pump_->now();
  const size_t count = grants + pump_->serve(rest_->front()).count;
  const Instant now = pump_->now();
  if (count == 0 && now < relay_.next_wakeup()) return 0;
  // After a stall, the timers must not judge cars silent whose datagrams are still waiting.
  turns_behind_ = pump_->waited() > kStall ? turns_behind_ + 1 : 0;
  if (turns_behind_ == 0 || turns_behind_ > kTurnsBehindMax) relay_.tick(now);
  pump_->transmit();
  if (!relay_.output().key_checks.empty()) {
    if (!checker_started_) checker_.start();  // which may throw, and is then tried again
    checker_started_ = true;
    checks_begun_ = now;
    checker_.loop().post([checks = std::exchange(relay_.output().key_checks, {})] {
      for (const auto& check : checks) check();
    });
  }
  has_news_ = true;
  pump_->note_work(pump_->read_clock() - began);
  return count;
}

// While keys are being checked, its spare time is better spent on those.
bool Worker::polls() const {
  return poller_.polls(pump_->now()) && pump_->now() > checks_begun_ + kChecksTake;
}

// While the gate is shut, datagrams wait in the sockets as they did during the pause.
Instant Worker::cycle() {
  if (gate_.is_shut(system_now())) {
    listen(false);
    return kNever;
  }
  relay_.set_wall_time(clock_.wall());
  const Instant until = pump_->read_clock() + kCycle;
  for (bool more = true; more && pump_->now() < until;) {
    const Instant began = pump_->now();
    const size_t count = turn();
    poller_.note(count, began, pump_->now());
    more = count > 0 || polls();
  }
  pump_->settle();
  if (has_news_ && pump_->now() >= mailed_at_ + kMailGap) leave_mail();
  const Instant port_due = pump_->follow_port();
  listen(!polls());
  if (polls()) return kLongAgo;
  return clock_.deadline_to_system(
      std::min({relay_.next_wakeup(), port_due, has_news_ ? mailed_at_ + kMailGap : kNever}));
}

}  // namespace sidelink::node

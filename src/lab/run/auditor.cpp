#include "lab/run/auditor.h"

#include <condition_variable>

namespace sidelink::lab::run {
namespace {

constexpr Duration kSampleEvery = 1s;
constexpr size_t kSampleCars = 16;
// A paused relay holds a sample up for this long. Another home then answers in its place.
constexpr Duration kSampleTimeout = 500ms;
constexpr Duration kSettledTimeout = 5s;
constexpr size_t kSettledThreads = 4;
constexpr Duration kCloseTimeMax = 10min;

// Gives up as soon as the run is stopped.
ledger::AskSite connect(const ledger::QueryClient& client, const std::stop_token& stop) {
  return [ask = client.ask(), stop](SiteId site, const ledger::Question& question) -> Result<ledger::Answer> {
    if (stop.stop_requested()) return fail("the run was stopped");
    return ask(site, question);
  };
}

}  // namespace

Auditor::Auditor(node::EventLoop& loop, const Scenario& scenario, const Product& product,
                 std::vector<CarId> cars, const RunClock& clock, std::unique_ptr<record::Recorder> recorder,
                 Hooks hooks, const std::filesystem::path& folder)
    : loop_(loop),
      settled_(settled_at(scenario)),
      disk_away_(keeps_a_disk_away(scenario)),
      sample_cars_(std::max<size_t>(kSampleCars * cars.size() / scenario.car_count(), 2)),
      clock_(clock),
      hasty_(*product.city(), product.identity(wire::Role::kOperator, 1), kSampleTimeout),
      patient_(*product.city(), product.identity(wire::Role::kOperator, 1), kSettledTimeout),
      recorder_(std::move(recorder)),
      closers_(std::ranges::count(cars, CarId{1}) > 0
                   ? std::make_unique<Closers>(scenario, product, clock_, folder)
                   : nullptr),
      audit_(
          scenario, *recorder_, [this] { return clock_.now(); }, std::move(cars)),
      hooks_(std::move(hooks)),
      thread_([this](const std::stop_token& stop) { work(stop); }) {}

bool Auditor::sleep_until(RunTime time, const std::stop_token& stop) const {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, time - clock_.now(), [] { return false; });
  return !stop.stop_requested();
}

void Auditor::work(const std::stop_token& stop) {
  for (RunTime next = kSampleEvery; next < settled_.load();
       next = std::max(next + kSampleEvery, clock_.now())) {
    if (!sleep_until(next, stop)) return;
    audit_.sample(sample_cars_, connect(hasty_, stop));
  }
  if (!sleep_until(settled_, stop)) return;
  for (const RunTime give_up = clock_.now() + kCloseTimeMax;
       closers_ && closers_->busy() && clock_.now() < give_up;) {
    if (!sleep_until(clock_.now() + 100ms, stop)) return;
  }
  Result<> answered = disk_away_ ? fail("a relay is still down") : ask_until_answered(stop);
  if (!answered && !stop.stop_requested()) {
    loop_.post(hooks_.on_unanswered);
    if (sleep_until(clock_.now() + kSettleTime, stop)) answered = ask_until_answered(stop);
  }
  if (stop.stop_requested()) return;
  loop_.post(
      [on_done = hooks_.on_done, recorded = recorder_->close(), answered] { on_done(recorded, answered); });
}

Result<> Auditor::ask_until_answered(const std::stop_token& stop) {
  for (const RunTime give_up = clock_.now() + kAnswerPatience;;) {
    Result<> answered = audit_.settle(connect(patient_, stop), kSettledThreads);
    if (answered || clock_.now() >= give_up || !sleep_until(clock_.now() + 1s, stop)) return answered;
  }
}

}  // namespace sidelink::lab::run

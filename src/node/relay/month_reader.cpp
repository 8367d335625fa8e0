#include "node/relay/month_reader.h"

#include <spdlog/spdlog.h>

#include "base/background.h"
#include "base/quota.h"
#include "ledger/service/query_client.h"
#include "node/io/clock.h"

namespace sidelink::node {
namespace {

constexpr int kNiceness = 10;
constexpr Duration kGapMin = 2s;
constexpr Duration kGapForEachRelay = 100ms;  // which costs a handshake at both ends
constexpr Duration kGapForEachCar = 50us;     // which keeps a relay's traffic for this near 100 kB/s
constexpr Duration kAnswerWait = 2s;
constexpr Duration kAskAgainAfter = 250ms;
constexpr Duration kSummingWaitMax = 10min;
constexpr int kRestForEachSum = 9;  // so summing takes a tenth of one core at most

Duration thread_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::duration_cast<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

// False if it was stopped.
bool rest(Duration span, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, span, [] { return false; });
  return !stop.stop_requested();
}

SiteId site_of(const MemberFiles& files) { return static_cast<SiteId>(files.identity.credential.id); }

}  // namespace

MonthReader::~MonthReader() {
  summer_.request_stop();
  reader_.request_stop();
}

void MonthReader::leave_store() {
  reader_.request_stop();
  summer_ = {};
}

void MonthReader::set_slips(std::shared_ptr<const wire::Slips> slips) {
  const bool needed = slips->has_limits();
  const std::scoped_lock lock(mutex_);
  slips_ = std::move(slips);
  if (!std::exchange(needed_, needed)) read_at_ = system_now();
  changed_.notify_all();
}

bool MonthReader::is_needed() const {
  const std::scoped_lock lock(mutex_);
  return needed_;
}

void MonthReader::follow(View view) {
  desk_.vouch_for(view.ledger_sound ? view.layout.shards_of(site_of(view.files)) : ledger::ShardSet(),
                  system_now());
  const std::scoped_lock lock(mutex_);
  view_ = std::make_shared<const View>(std::move(view));
  if (reader_.joinable()) return;
  summer_ = std::jthread([this](const std::stop_token& stop) { sum(stop); });
  reader_ = std::jthread([this](const std::stop_token& stop) { read(stop); });
}

Result<std::string> MonthReader::answer(std::string_view request) {
  return desk_.answer(request, system_now());
}

void MonthReader::sum(const std::stop_token& stop) {
  run_in_background("month-sums", kNiceness);
  let_this_thread_wait_for_quota();
  while (const auto job = desk_.await_job(stop)) {
    const Instant began = system_now();
    const Duration worked = thread_time();
    desk_.note_summed(*job, began, fleet::sum_month(store_, job->shard, job->month));
    rest(kRestForEachSum * (thread_time() - worked), stop);
  }
}

Result<relay::CarTotals> MonthReader::gather(const View& view, Instant since, const std::stop_token& stop) {
  const ledger::QueryClient client(*view.files.city, view.files.identity, kAnswerWait);
  const Instant until = system_now() + kSummingWaitMax;
  const auto call = [&](SiteId site) -> fleet::DepotCall {
    if (stop.stop_requested() || view.files.city->find_relay(site) == nullptr)
      return [](const std::string&) -> Result<std::string> { return fail("it is not asked"); };
    if (site == site_of(view.files)) return [this](const std::string& request) { return answer(request); };
    return client.depot(site, ledger::QueryClient::Lapsed::kRefused);
  };
  return fleet::gather_totals(view.layout,
                              {.month = wire::month_of(view.time),
                               .age_max = [&] { return system_now() - since; },
                               .wait = [&] { return system_now() < until && rest(kAskAgainAfter, stop); },
                               .call = call});
}

void MonthReader::read(const std::stop_token& stop) {
  run_in_background("month-reader", kNiceness);
  let_this_thread_wait_for_quota();
  relay::Readings readings;
  Instant since = system_now();  // the last reading ended
  Instant due = kLongAgo;
  std::string trouble;
  while (!stop.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!changed_.wait(lock, stop, [&] { return needed_; })) return;
    const auto slips = slips_;
    const auto view = view_;
    lock.unlock();
    if (system_now() >= due) {
      Result<relay::CarTotals> totals = gather(*view, std::max(since, system_now() - 1min), stop);
      const std::string cause = totals ? "" : totals.error().message;
      if (std::exchange(trouble, cause) != cause && !totals && readings.earlier && !stop.stop_requested())
        spdlog::warn("the month's spending cannot be read: {}", cause);
      Duration gap = std::max(kGapMin, kGapForEachRelay * std::ssize(view->layout.sites()));
      if (totals) {
        since = system_now();
        gap = std::max(gap, kGapForEachCar * std::ssize(*totals));
        const wire::Month month = wire::month_of(view->time);
        readings = {month, std::make_shared<const relay::CarTotals>(std::move(*totals)),
                    month == readings.month ? readings.newest : nullptr};
      }
      due = system_now() + (readings.earlier ? gap : kAskAgainAfter * (totals ? 1 : 4));
      lock.lock();
      if (totals) read_at_ = since;
      lock.unlock();
    }
    if (readings.earlier) publish(readings, *view);
    lock.lock();
    changed_.wait_for(lock, stop, due - system_now(), [&] { return slips_ != slips; });
  }
}

void MonthReader::publish(const relay::Readings& readings, const View& view) {
  std::unique_lock lock(mutex_);
  const auto slips = slips_;
  lock.unlock();
  const auto spending =
      std::make_shared<const relay::Spending>(*slips, view.files.credentials.get(), readings);
  use_(spending);
  const relay::Spending::Cars cars = spending->count_cars(*slips, 1 - wire::share_left(view.time));
  const auto seconds = [](wire::Month month) { return WallTime(first_day(month)).time_since_epoch() / 1s; };
  MonthReport report{.began_s = seconds(readings.month),
                     .ends_s = seconds(after(readings.month)),
                     .cars_near_limit = cars.near_limit,
                     .cars_at_limit = cars.at_limit,
                     .cars_heading_past = cars.heading_past};
  for (const auto& [car, bytes] : *readings.newest) report.spent += bytes;
  for (const relay::Spending::Pool& pool : spending->pools())
    report.limits.push_back({pool.name.empty() ? "the fleet" : "group " + pool.name, pool.limit, pool.spent,
                             pool.step() * pool.cars});
  lock.lock();
  report_ = std::move(report);
}

std::optional<MonthReport> MonthReader::report() const {
  const std::scoped_lock lock(mutex_);
  if (!needed_) return {};
  MonthReport report = report_;
  report.age_s = to_seconds(system_now() - read_at_);
  return report;
}

void MonthReader::add_metrics(Metrics& out) const {
  const std::optional<MonthReport> month = report();
  if (!month) return;
  out.gauge("month_age_seconds", "Since it last read the whole month's spending", month->age_s);
  if (month->began_s == 0) return;
  out.gauge("month_start_timestamp_seconds", "When the month of these figures began", month->began_s);
  out.gauge("month_end_timestamp_seconds", "When it ends", month->ends_s);
  out.gauge("month_bytes", "The whole fleet's cellular bytes in this month", month->spent);
  out.gauge("cars_near_limit", "The fleet's cars that have used 80% of their own limits",
            month->cars_near_limit);
  out.gauge("cars_at_limit", "Those whose repairs have stopped at them", month->cars_at_limit);
  out.gauge("cars_heading_past_limit", "Those that will reach them, at their pace so far in this month",
            month->cars_heading_past);
  for (const MonthReport::Limit& each : month->limits) {
    out.gauge("limit_bytes", "The monthly limit of a group or the fleet", each.limit, {{"of", each.name}});
    out.gauge("limit_spent_bytes", "How much of it is spent", each.spent, {{"of", each.name}});
  }
}

}  // namespace sidelink::node

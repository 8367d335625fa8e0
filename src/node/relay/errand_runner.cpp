#include "node/relay/errand_runner.h"

#include <spdlog/spdlog.h>

#include "base/background.h"
#include "base/quota.h"

namespace sidelink::node {
namespace {

// Each has a connection, which is idle for a round trip and a sync between two answers.
constexpr size_t kThreadsMax = 6;
constexpr int kNiceness = 10;
constexpr int kFruitlessTriesMax = 4;
constexpr Duration kRetryAfter = 200ms;
constexpr Duration kSilenceMax = 3s;  // of the source. It also bounds the wait of a relay that stops

}  // namespace

ErrandRunner::~ErrandRunner() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void ErrandRunner::add(const ledger::Errand& errand, const MemberFiles& files) {
  const std::scoped_lock lock(mutex_);
  jobs_.push_back({errand, files.city, files.identity});
  changed_.notify_all();
  if (threads_.size() < std::min(kThreadsMax, jobs_.size() + under_way_.count()))
    threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
}

void ErrandRunner::work(const std::stop_token& stop) {
  run_in_background("ledger-errands", kNiceness);
  let_this_thread_wait_for_quota();
  const auto next = [&] {
    return std::ranges::find_if(jobs_, [&](const Job& job) { return !under_way_[job.errand.shard]; });
  };
  std::map<SiteId, Line> lines;
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return next() != jobs_.end(); }) && !stop.stop_requested()) {
    const auto found = next();
    const Job job = std::move(*found);
    jobs_.erase(found);
    under_way_.set(job.errand.shard);
    lock.unlock();
    run(job, lines[job.errand.source], stop);
    done_(job.errand.id);
    lock.lock();
    if (jobs_.empty()) lines.clear();
    under_way_.reset(job.errand.shard);
  }
}

void ErrandRunner::run(const Job& job, Line& line, const std::stop_token& stop) {
  const wire::Site* source = job.city->find_relay(job.errand.source);
  if (source == nullptr) return;
  const ledger::AskSite ask = [&](SiteId site, const ledger::Question& question) {
    return stop.stop_requested() ? fail("this relay is stopping") : line.ask(site, question);
  };
  for (int fruitless = 1;; ++fruitless, std::this_thread::sleep_for(kRetryAfter)) {
    if (std::exchange(line.city, job.city) != job.city) {
      line.ask = nullptr;
      line.client = std::make_unique<ledger::QueryClient>(
          wire::City{.sites = {*source}, .trust = job.city->trust}, job.identity, kSilenceMax);
      line.ask = line.client->ask();
    }
    const Result<> done = run_errand(job.errand, store_, ask, [&](size_t bytes) {
      bytes_ += bytes;
      fruitless = 0;
    });
    if (done || stop.stop_requested()) return;
    const bool may_pass = fruitless == 0 || done.error().message.starts_with(ledger::kUnanswered);
    if (may_pass) line.city.reset();  // or the line would only repeat its failure for a while
    if (may_pass && fruitless < kFruitlessTriesMax) continue;
    return spdlog::warn("shard {} will come slowly, since site {} gives nothing in bulk: {}",
                        job.errand.shard, raw(job.errand.source), done.error().message);
  }
}

}  // namespace sidelink::node

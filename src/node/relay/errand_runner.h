// Runs the ledger's errands on threads of its own, over the other relays' ports for queries.
#pragma once

#include <condition_variable>
#include <deque>
#include <thread>

#include "ledger/replica/errand.h"
#include "ledger/service/query_client.h"
#include "node/service/member_config.h"

namespace sidelink::node {

class ErrandRunner {
 public:
  // `done` is called on those threads.
  ErrandRunner(ledger::Store& store, std::function<void(uint64_t id)> done)
      : store_(store), done_(std::move(done)) {}
  ~ErrandRunner();

  void add(const ledger::Errand& errand, const MemberFiles& files);
  uint64_t bytes_fetched() const { return bytes_; }

 private:
  struct Job {
    ledger::Errand errand;
    std::shared_ptr<const wire::City> city;
    wire::Identity identity;
  };

  // One thread's connection to one relay, kept for the next errand.
  struct Line {
    std::shared_ptr<const wire::City> city;
    std::unique_ptr<ledger::QueryClient> client;
    ledger::AskSite ask;
  };

  void work(const std::stop_token& stop);
  void run(const Job& job, Line& line, const std::stop_token& stop);

  ledger::Store& store_;
  const std::function<void(uint64_t)> done_;
  std::atomic<uint64_t> bytes_ = 0;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Job> jobs_;
  ledger::ShardSet under_way_;  // a second errand for one of these would fetch the same files
  std::vector<std::jthread> threads_;
};

}  // namespace sidelink::node

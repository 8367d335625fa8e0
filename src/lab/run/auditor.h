// Puts the ledger's public query over the network, as an operator would: about a few cars every second while
// the run lasts, and about all of them once it has settled. Queries block, so it has a thread of its own.
#pragma once

#include <thread>

#include "lab/run/closers.h"
#include "lab/run/run_setup.h"
#include "lab/world/ledger_audit.h"
#include "lab/world/product.h"
#include "ledger/service/query_client.h"
#include "node/io/event_loop.h"

namespace sidelink::lab::run {

class Auditor {
 public:
  // Both are called on the loop's thread.
  struct Hooks {
    std::function<void()> on_unanswered;  // for kAnswerPatience. It goes on asking for as long again
    // `recorded` is an error if the records could not be written. `answered` says why the ledger was not
    // sure.
    std::function<void(const Result<>& recorded, const Result<>& answered)> on_done;
  };

  // The references must outlive it.
  Auditor(node::EventLoop& loop, const Scenario& scenario, const Product& product, std::vector<CarId> cars,
          const RunClock& clock, std::unique_ptr<record::Recorder> recorder, Hooks hooks,
          const std::filesystem::path& folder);

  // For a run that ends sooner than its scenario says. `time` is more than a second away.
  void settle_at(RunTime time) { settled_ = time; }

 private:
  void work(const std::stop_token& stop);
  Result<> ask_until_answered(const std::stop_token& stop);
  bool sleep_until(RunTime time, const std::stop_token& stop) const;  // false if it was stopped

  node::EventLoop& loop_;
  std::atomic<RunTime> settled_;
  const bool disk_away_;
  size_t sample_cars_;
  RunClock clock_;
  ledger::QueryClient hasty_;
  ledger::QueryClient patient_;
  std::unique_ptr<record::Recorder> recorder_;
  std::unique_ptr<Closers> closers_;  // where car 1 is
  LedgerAudit audit_;
  Hooks hooks_;
  std::jthread thread_;
};

}  // namespace sidelink::lab::run

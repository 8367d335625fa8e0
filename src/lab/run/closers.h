// The operators of `close_at_s`. Each closes and archives its days over the network, as `sidelink ledger
// close` does, and tries again every second until it has finished.
#pragma once

#include <atomic>
#include <thread>

#include "lab/run/run_setup.h"
#include "lab/world/product.h"
#include "ledger/service/query_client.h"

namespace sidelink::lab::run {

class Closers {
 public:
  // `clock` must outlive it.
  Closers(const Scenario& scenario, const Product& product, const RunClock& clock,
          const std::filesystem::path& archives);

  // Whether one is in the middle of a try.
  bool busy() const { return busy_ > 0; }

 private:
  ledger::QueryClient client_;
  std::atomic<int> busy_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace sidelink::lab::run

// The street processes of one machine, and the memory through which they share each cell.
#pragma once

#include <deque>

#include "lab/run/cell_exchange.h"
#include "lab/run/child.h"
#include "lab/run/options.h"
#include "lab/run/shared_memory.h"
#include "lab/run/worker.h"

namespace sidelink::lab::run {

class Streets {
 public:
  // `on_change`: one has become ready or has finished; or, with an error, it has failed. The references must
  // outlive it.
  Streets(node::EventLoop& loop, const Scenario& scenario, const RunSetup& run_setup, const Options& options,
          std::function<void(const Result<>&)> on_change);

  Result<> launch();
  void start(const RunClock& clock);
  void tell(const ControlMessage& message);

  std::vector<CarId> cars() const;
  bool ready() const;
  bool finished() const;
  NamedCounts counts() const;
  Duration lag_p99() const;  // of the worst

 private:
  struct Street {
    std::unique_ptr<Child> child;
    bool ready = false;
    NamedCounts counts;
    Duration lag_p99{};
  };

  Result<> launch(const StreetPlan& plan);
  Result<> open_exchange(const MachinePart& part);
  void hear(Street& street, const ControlMessage& message);

  node::EventLoop& loop_;
  const Scenario& scenario_;
  const RunSetup& run_setup_;
  const Options& options_;
  std::function<void(const Result<>&)> on_change_;
  std::vector<uint32_t> convoys_;
  RunClock clock_{kNever};
  std::optional<SharedMemory> shares_;
  std::optional<SharedMemory> loads_;
  std::optional<CellExchange> exchange_;
  std::deque<Street> streets_;
};

}  // namespace sidelink::lab::run

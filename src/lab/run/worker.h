// What is common to the processes that a run starts. Each is given its orders, says "ready", is told the zero
// of true time by "start", reports its figures as it goes, and ends on "finish".
#pragma once

#include <map>
#include <memory>

#include "base/counters.h"
#include "lab/run/run_setup.h"
#include "lab/world/product.h"
#include "node/io/event_loop.h"

namespace sidelink::lab::run {

inline constexpr Duration kReportEvery = 250ms;

// The product's own counters by name, summed. They feed the progress line, and never the verdict.
using NamedCounts = std::map<std::string, uint64_t>;

void add_to(NamedCounts& sum, const NamedCounts& part);

// The bytes of video and of cellular are also summed for each group of convoys.
inline std::string name_in_group(uint32_t group, const std::string& counter) {
  return "group" + std::to_string(group) + "." + counter;
}

template <typename Counter>
NamedCounts counts_of(const Counters<Counter>& counters) {
  NamedCounts counts;
  counters.for_each([&](const CounterInfo& info, uint64_t value) { counts[std::string(info.name)] = value; });
  return counts;
}

// A worker's surroundings. They outlive it.
struct WorkerContext {
  node::EventLoop& loop;
  ControlChannel& parent;
  const ControlMessage& orders;
  const RunSetup& run_setup;
  const Scenario& scenario;
  const Product& product;
  std::optional<Result<>> outcome;

  // Ends the process. The first outcome counts.
  void leave(Result<> result);
};

class Worker {
 public:
  virtual ~Worker() = default;

  virtual void start(const RunClock& clock) = 0;
  virtual void obey(const std::string& command, const ControlMessage& message) = 0;
  virtual void finish() = 0;  // leads to WorkerContext::leave, at once or later
};

Result<std::unique_ptr<Worker>> make_relay_worker(WorkerContext& context);
Result<std::unique_ptr<Worker>> make_street_worker(WorkerContext& context);
Result<std::unique_ptr<Worker>> make_car_worker(WorkerContext& context);

// The whole life of a process that Child started. Its errors go to its parent; the one error that it returns
// is that it has none. True if it finished its work.
Result<bool> serve_parent();

}  // namespace sidelink::lab::run

// What a relay runs on. The defaults are the machine as it is, and the lab gives one that has faults.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "node/io/clock.h"
#include "node/io/event_loop.h"
#include "node/io/port.h"

namespace sidelink::node {

// Each makes a port that stands in front of the one before it. The loop is that of the thread which uses it.
using PortFilters = std::vector<std::function<std::unique_ptr<Port>(EventLoop&, Port& behind)>>;

class FilteredPort {
 public:
  FilteredPort(const PortFilters& filters, EventLoop& loop, Port& socket) : front_(&socket) {
    for (const auto& filter : filters) front_ = ports_.emplace_back(filter(loop, *front_)).get();
  }

  Port& front() const { return *front_; }

 private:
  std::vector<std::unique_ptr<Port>> ports_;
  Port* front_;
};

struct RelayMachine {
  std::shared_ptr<const Clock> clock = std::make_shared<Clock>();
  std::optional<int> socket;  // one that is bound to the relay's address already. The relay closes it
  PortFilters filters;        // for each of its sockets
  std::string vfs;            // for ledger::SqliteOptions
  std::function<void(Instant from, Instant to)> on_stall;  // for UdpOptions, on any thread
};

}  // namespace sidelink::node

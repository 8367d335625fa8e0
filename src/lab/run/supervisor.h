// Runs a scenario, or one machine's part of it, on real processes in real time, and leaves its records.
//
//   supervisor ─┬─ relay-N      one for each site, with its own ports and disk folder
//               ├─ street-N     convoys' links and meter, and in a large run their cars too
//               │   └─ car-N    in a small run
//               └─ auditor      a thread that queries the ledger
//
// Every process is gone once the Supervisor is, or once its own process has died.
#pragma once

#include "lab/run/auditor.h"
#include "lab/run/relay_keeper.h"
#include "lab/run/streets.h"

namespace sidelink::lab::run {

// The run as its processes see it, up to a quarter of a second ago. The verdict uses none of this.
struct Progress {
  std::optional<RunTime> now;  // none until every process is ready; then negative until the start
  NamedCounts cars;            // by the names in car/common/counter.h
  NamedCounts relays;          // by the names in relay/counter.h, and "backhaul_bytes"
  std::vector<RelayView> sites;
  Duration lag_p99{};
  RunTime end{};  // when the cameras stop
};

struct Outcome {
  std::optional<Error> unsettled;  // why the ledger's last query got no answer
};

class Supervisor {
 public:
  // An error means that the run could not be carried through, such as when a process crashed.
  using OnEnd = std::function<void(const Result<Outcome>&)>;

  // Everything happens on the loop, whose thread must be this one. The scenario must outlive the Supervisor.
  static Result<std::unique_ptr<Supervisor>> start(node::EventLoop& loop, const Scenario& scenario,
                                                   Options options, OnEnd on_end);
  ~Supervisor();

  Progress progress() const;
  const Product& product() const { return *product_; }  // the city and its keys, for a client of one's own

  // For a live demonstration. They are recorded like the scenario's own events, and refused unless the
  // cameras are running.
  Result<> black_out(SiteId site, Duration span, double level = 1, uint32_t car = 0);
  Result<> kill_relay(SiteId site, Duration span);
  Result<> hand_off(uint32_t convoy, SiteId site);

  // Stops the cameras once those faults are over. The run then settles, and is judged as
  // one of that length. Not for a scenario with events of its own.
  Result<> cut_short();

  // Ends a part that has only relays, which cannot know when the other machines have done with them.
  void finish();

 private:
  enum class Phase : uint8_t { kPreparing, kRunning, kStreetsFinishing, kRelaysFinishing, kEnded };

  Supervisor(node::EventLoop& loop, const Scenario& scenario, Options options, OnEnd on_end);
  Result<> open_folder();
  Result<> launch_relays();
  Result<> begin();
  void take_stock(const Result<>& news);
  void end(const Result<>& result);
  Instant watch_patience();
  Result<Event> live_event(Fault fault, SiteId site, Duration span);

  node::EventLoop& loop_;
  const Scenario& scenario_;
  Options options_;
  OnEnd on_end_;
  RunSetup run_setup_;
  std::optional<Product> product_;
  std::unique_ptr<record::Recorder> recorder_;
  std::optional<RunClock> clock_;
  Phase phase_ = Phase::kPreparing;
  Instant give_up_;
  RunTime cameras_until_ = scenario_.duration();
  RunTime faults_until_{};
  Outcome outcome_;
  std::optional<Auditor> auditor_;  // outlasts the relays, whose death ends its queries at once
  std::map<SiteId, RelayKeeper> relays_;
  Streets streets_;
  node::Task patience_;
};

}  // namespace sidelink::lab::run

// Steers the demo's run from its event loop: does a short tour of faults, obeys the page's buttons, gives the
// page its figures, and ends the run once nobody is watching.
#pragma once

#include "lab/demo/live_page.h"
#include "lab/demo/script.h"
#include "lab/run/supervisor.h"

namespace sidelink::lab::demo {

class Director {
 public:
  // The references must outlive it.
  Director(node::EventLoop& loop, run::Supervisor& run, const Scenario& scenario, const Settings& settings,
           LivePage& page);
  ~Director();

 private:
  struct Spend {
    RunTime at;
    run::NamedCounts counts;
  };

  Instant cycle();
  Result<> press_once(const std::string& button);
  Result<> press(const std::string& button);
  Result<> finish();
  Result<> black_out(Duration span, double level);
  Result<> hand_off();
  Result<> kill_relay();
  void note(std::string what, Duration span);
  void note_spend(Spend spend);
  void show(run::Progress progress);

  run::Supervisor& run_;
  const Scenario& scenario_;
  LivePage& page_;
  RunTime unwatched_end_;
  size_t tour_next_ = 0;
  std::string pressed_;  // by a visitor, last
  Instant pressed_at_ = kLongAgo;
  SiteId site_{0};  // where the convoy is, or is going
  std::deque<Spend> window_{Spend{}};
  nlohmann::json spend_ = nlohmann::json::array();
  nlohmann::json faults_ = nlohmann::json::array();
  std::jthread ledger_view_;
  node::Task task_;
};

}  // namespace sidelink::lab::demo

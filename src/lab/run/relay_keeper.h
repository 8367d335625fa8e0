// Keeps one site's relay: starts its process, and does to it and its disk what the scenario's events say.
#pragma once

#include <deque>

#include "lab/record/recorder.h"
#include "lab/run/child.h"
#include "lab/run/ports.h"
#include "lab/run/worker.h"
#include "lab/world/agenda.h"

namespace sidelink::lab::run {

enum class RelayState : uint8_t { kDown, kStarting, kPaused, kRunning };

struct RelayView {
  SiteId site{};
  RelayState state = RelayState::kDown;
  uint64_t cars = 0;
};

class RelayKeeper {
 public:
  struct Setup {
    SiteId site{};
    RelayPorts ports;
    std::filesystem::path disk;
    uint32_t workers = 0;
    bool syncs_ignored = false;
    // It has become ready or has finished; or, with an error, it has failed by itself.
    std::function<void(const Result<>&)> on_change;
  };

  // The references must outlive it.
  RelayKeeper(node::EventLoop& loop, const Scenario& scenario, const RunSetup& run_setup,
              record::Recorder& recorder, Setup setup);

  Result<> launch();
  void start(const RunClock& clock);  // events that are already over by then are left out
  void add(const Event& event);       // one that names this site, and has not begun
  void heal();                        // ends every fault that is still in force
  void finish();

  bool ready() const { return ready_; }
  bool finished() const { return !child_ || child_->ended(); }
  RelayView view() const;
  NamedCounts counts() const;

 private:
  struct Change {
    enum class Kind : uint8_t { kCopyDisk, kBegin, kEnd } kind;
    const Event* event;
  };

  Instant cycle();
  Result<> apply(const Change& change, RunTime time);
  Result<> match_faults(RunTime time);
  void take_turns(RunTime time);
  Result<> copy_disk(const Event& event);
  Result<> spoil_disk(const Event& event);
  std::filesystem::path old_disk(const Event& event) const;
  std::filesystem::path second_disk() const { return setup_.disk.string() + ".second"; }
  void end_aside();
  void bury();
  void record_figures(ControlMessage& figures);  // of a process that has ended
  void hear(const ControlMessage& message);

  node::EventLoop& loop_;
  const Scenario& scenario_;
  const RunSetup& run_setup_;
  record::Recorder& recorder_;
  Setup setup_;
  std::optional<RunClock> clock_;
  std::deque<Event> events_;
  Agenda<Change> changes_;
  std::unique_ptr<Child> child_;
  // While the site has two processes, a replacement or a twin, the one whose turn it is not. It is frozen.
  std::unique_ptr<Child> aside_;
  ControlMessage figures_aside_;
  bool second_turn_ = false;
  bool ready_ = false;
  bool frozen_ = false;
  ControlMessage figures_;  // the last that this life of the process sent
  NamedCounts counts_of_past_lives_;
  node::Task task_;
};

}  // namespace sidelink::lab::run

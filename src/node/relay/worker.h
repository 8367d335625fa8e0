// One of the threads that serve a relay's cars. It owns its streams' sessions, accounts and cache, and the
// datapath by which their datagrams come and go.
//
// Its public calls are for other threads.
#pragma once

#include <future>

#include "node/io/loop_thread.h"
#include "node/relay/datapath.h"
#include "node/relay/machine.h"
#include "node/relay/pacer.h"
#include "node/relay/pauses.h"
#include "node/relay/pump.h"
#include "relay/shared_map.h"

namespace sidelink::node {

class Worker {
 public:
  // What it leaves for the ledger's thread, every few milliseconds.
  struct Mail {
    std::vector<relay::Submission> submissions;
    bool drained = false;  // its cars have gone
    bool is_last = false;  // its intake has ended, and it has no more to count
    Traffic traffic{.work = {0us}};
    std::vector<Address> old_version_senders;
    relay::Load load;  // these two are as of the last survey()
    std::vector<CarId> cars;
  };
  struct Hooks {
    std::function<bool(const Arrival&)> elsewhere;  // as for Pump::pass_on()
    relay::LedgerLags lags;
    std::function<void()> on_mail;
    PortFilters filters;
  };

  Worker(const Clock& clock, const relay::Config& config, std::shared_ptr<Datapath> datapath, Hooks hooks);
  void start() { thread_.start(); }
  void finish() { thread_.finish(); }  // before it is destroyed

  void change(std::function<void(relay::Relay&)> work);
  void note_saved(std::vector<uint64_t> tickets);
  void take(const Arrival& arrival);  // that came to another thread
  void close_datapath();              // until replace()
  void replace(std::shared_ptr<Datapath> datapath);
  void set_gate(const PauseGate& gate);
  void drain();
  void end_intake();
  std::future<void> survey();
  relay::Guarded<Mail>& mail() { return mail_; }

 private:
  void post(std::function<void()> work);
  void use(std::shared_ptr<Datapath> datapath);
  void listen(bool wanted);
  Instant cycle();
  Pump::Read read_lanes();
  void follow_up();
  Instant do_chores();
  void leave_mail();

  const Clock& clock_;
  Hooks hooks_;
  SystemEntropy entropy_;
  relay::Relay relay_;
  std::shared_ptr<Datapath> datapath_;
  relay::DoorRule rule_;  // that the datapath has
  std::optional<Pump> pump_;
  Traffic earlier_{.work = {0us}};  // through datapaths that were replaced
  Pacer pacer_;
  PauseGate gate_;
  Instant next_read_ = kNever;  // on the system clock
  Instant chores_done_ = kLongAgo;
  Instant mailed_at_ = kLongAgo;
  size_t turns_behind_ = 0;
  bool has_news_ = false;
  bool draining_ = false;
  bool intake_ended_ = false;
  bool checker_started_ = false;
  std::atomic<size_t> taken_waiting_ = 0;
  relay::Guarded<Mail> mail_;
  LoopThread checker_;  // of strangers' keys
  LoopThread thread_;
  std::vector<FilteredPort> lanes_;  // the datapath's, as it uses them
  Task task_{thread_.loop(), [this] { return cycle(); }};
};

}  // namespace sidelink::node

// One site's relay in virtual time: the product's ledger::RelayWithLedger, its disk, and the faults that
// strike them.
#pragma once

#include <map>
#include <mutex>

#include "lab/world/agenda.h"
#include "lab/world/interfaces.h"
#include "lab/world/product.h"
#include "ledger/memory/memory_store.h"
#include "ledger/relay/relay_with_ledger.h"

namespace sidelink::lab::sim {

class RelayMachine {
 public:
  RelayMachine(const Scenario& scenario, const Product& product, SiteId site);

  void receive(RunTime now, const Address& from, ByteView datagram);
  // Gives what the relay sends now, until the next call.
  std::vector<relay::Send>& advance(RunTime now);
  RunTime next_wakeup() const { return std::min(wake_, changes_.next()); }

  // From now on no fault of the scenario's holds it, not even one without an end.
  void revive(RunTime now);

  Result<ledger::Answer> answer(const ledger::Question& question) const;
  // Only while no partition runs. Files take no time to travel.
  void run_errands(RunTime now, const ledger::AskSite& ask);
  const ledger::RelayWithLedger* core() const { return host_->core.get(); }  // none while it is dead
  relay::Relay* awake() { return host_->core && !paused_ ? &host_->core->relay() : nullptr; }
  const std::optional<Error>& error() const { return error_; }

 private:
  struct Change {
    enum class Kind : uint8_t { kReview, kKill, kCopyDisk } kind;
    const Event* event = nullptr;
  };

  struct Unread {
    RunTime arrival;
    Address from;
    Bytes bytes;
  };

  // A process and its disk.
  struct Host {
    ledger::MemoryDisk disk;
    SeededEntropy entropy{0};
    Duration uptime_at_zero{};
    std::unique_ptr<ledger::MemoryStore> store;
    std::unique_ptr<ledger::RelayWithLedger> core;
    std::shared_ptr<const wire::City> city;
    std::vector<ledger::Errand> errands;
  };

  bool suffers(Fault fault, RunTime now) const;
  void kill(const Event& event);
  void start(RunTime now);
  void take_turns(RunTime now);
  void review(RunTime now);
  Instant read_clock(RunTime now) const { return Instant{now + host_->uptime_at_zero}; }

  const Scenario& scenario_;
  const Product& product_;
  SiteId site_;
  Duration file_lag_;  // before a new city file gets here
  std::vector<const Event*> faults_;
  Agenda<Change> changes_;
  std::map<const Event*, ledger::MemoryDisk> disks_old_;
  Host first_;
  std::unique_ptr<Host> second_;  // a replacement or a twin
  Host* host_ = &first_;          // the one that has the site's address; the other is frozen
  bool paused_ = false;
  std::vector<Unread> unread_;  // while it is paused
  RunTime wake_ = kEndOfTime;
  RunTime wall_set_{};
  std::vector<relay::Send> sends_;
  std::optional<Error> error_;
  mutable std::mutex query_mutex_;  // the last query has several threads, and may write
};

}  // namespace sidelink::lab::sim

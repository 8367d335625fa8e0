// Drives a relay and its share of the ledger with a port and a clock. It knows nothing of files or HTTP.
// Everything here belongs to the loop's thread. With workers, that serves only the ledger and the other
// relays.
#pragma once

#include <functional>

#include "ledger/relay/relay_with_ledger.h"
#include "node/io/clock.h"
#include "node/io/event_loop.h"
#include "node/relay/pacer.h"
#include "node/relay/workers.h"

namespace sidelink::node {

class RelayProcess {
 public:
  // Where its counts are, once it has stopped.
  enum class Counts : uint8_t {
    kSaved,      // by a majority of their homes
    kKept,       // some only on its own disk, until it runs again
    kUnsettled,  // the kernel still holds some downlinks, or a worker has not answered
    kUnsaved,    // no disk is known to have some of them
  };

  static constexpr int kSocketBufferBytes = 16 << 20;  // for the socket behind its port

  // All that it is given by reference must outlive it.
  static Result<std::unique_ptr<RelayProcess>> start(EventLoop& loop, const Clock& clock, Port& port,
                                                     relay::Config config, ledger::Store& store,
                                                     std::unique_ptr<Workers> workers = nullptr);

  // For when the store is ready, or a port without a descriptor has something.
  void wake() { task_.wake(); }

  Result<> set_city(const std::shared_ptr<const wire::City>& city);
  Result<> write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted);
  std::vector<Address> take_old_version_senders();
  std::vector<uint64_t> take_undated_answered() { return core_->relay().take_undated_answered(); }
  void set_credentials(const std::shared_ptr<const wire::CredentialList>& list);
  void set_slips(const std::shared_ptr<const wire::Slips>& slips);
  void set_spending(const std::shared_ptr<const relay::Spending>& spending);
  void set_trust(const wire::Trust& trust);
  void set_identity(const wire::Identity& identity);
  void set_gate(const PauseGate& gate);  // it takes effect after the calls above that came before it

  void send_errands_to(std::function<void(const ledger::Errand&)> driver) {
    core_->send_errands_to(std::move(driver));
  }
  void end_errand(uint64_t id) {
    core_->end_errand(id);
    wake();
  }

  // Sends its cars elsewhere, ends its intake, collects the last counts and saves them. `done` is called
  // within 4.7 s.
  void stop(std::function<void(Counts)> done);
  bool stopping() const { return step_ != Step::kServing; }

  const ledger::RelayWithLedger& core() const { return *core_; }
  Result<> workers_have_sockets() const { return workers_ ? workers_->have_sockets() : Result<>(); }
  Traffic traffic() const;
  relay::Load load() const;  // with workers, it waits a moment for them, and brings traffic() up to date

 private:
  enum class Step : uint8_t { kServing, kHandingOver, kSaving, kStopped };

  RelayProcess(EventLoop& loop, const Clock& clock, Port& port);

  void change(const std::function<void(relay::Relay&)>& work);
  Instant cycle();
  Instant pace(Instant wanted);
  Instant follow_stop();
  void end_intake();
  Counts counts() const;

  const Clock& clock_;
  Port& port_;
  SystemEntropy entropy_;
  std::unique_ptr<ledger::RelayWithLedger> core_;
  std::optional<Pump> pump_;
  PauseGate gate_;  // unless workers serve the cars
  Pacer pacer_{{}};
  Instant began_ = kNever;  // the first cycle since the port was last empty, on the system clock
  size_t reads_ = 0;        // datagrams, since then
  Step step_ = Step::kServing;
  Instant stop_began_ = kNever;
  std::function<void(Counts)> on_stopped_;
  Task task_;
  std::unique_ptr<Workers> workers_;
};

}  // namespace sidelink::node

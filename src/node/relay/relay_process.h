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
  static constexpr Duration kHandOverMax = 4500ms;     // so that the process is gone within 5 s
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
  void set_trust(const wire::Trust& trust);
  void set_identity(const wire::Identity& identity);

  // Sends its cars elsewhere and saves its entries, serving all the while. `done` is told, within
  // kHandOverMax, whether all of that succeeded.
  void hand_over(std::function<void(bool complete)> done);
  bool handing_over() const { return hand_over_by_ != kNever; }

  const ledger::RelayWithLedger& core() const { return *core_; }
  Traffic traffic() const;
  relay::Load load() const;  // with workers, it waits a moment for them, and brings traffic() up to date

 private:
  RelayProcess(EventLoop& loop, const Clock& clock, Port& port);

  void change(const std::function<void(relay::Relay&)>& work);
  Instant cycle();
  Instant pace(Instant wanted);
  Instant follow_hand_over();

  const Clock& clock_;
  Port& port_;
  SystemEntropy entropy_;
  std::unique_ptr<ledger::RelayWithLedger> core_;
  std::optional<Pump> pump_;
  Pacer pacer_;
  Instant began_ = kNever;  // the first cycle since the port was last empty, on the system clock
  size_t reads_ = 0;        // datagrams, since then
  Instant hand_over_by_ = kNever;
  std::function<void(bool)> on_handed_over_;
  Task task_;
  std::unique_ptr<Workers> workers_;
};

}  // namespace sidelink::node

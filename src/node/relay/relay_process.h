// Drives a relay and its share of the ledger with a port and a clock. It knows nothing of files or HTTP.
// Everything here belongs to the loop's thread.
#pragma once

#include <functional>

#include "ledger/relay/relay_with_ledger.h"
#include "node/io/clock.h"
#include "node/io/event_loop.h"
#include "node/io/histogram.h"
#include "node/io/tickets.h"
#include "node/relay/pacer.h"

namespace sidelink::node {

class RelayProcess {
 public:
  static constexpr Duration kHandOverMax = 4500ms;     // so that the process is gone within 5 s
  static constexpr int kSocketBufferBytes = 16 << 20;  // for the socket behind its port

  // All that it is given by reference must outlive it.
  static Result<std::unique_ptr<RelayProcess>> start(EventLoop& loop, const Clock& clock, Port& port,
                                                     relay::Config config, ledger::Store& store);

  // For when the store is ready, or a port without a descriptor has something.
  void wake() { task_.wake(); }

  Result<> set_city(const std::shared_ptr<const wire::City>& city);
  Result<> write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted);
  std::vector<Address> take_old_version_senders() { return core_->relay().take_old_version_senders(); }
  std::vector<uint64_t> take_undated_answered() { return core_->relay().take_undated_answered(); }
  void set_credentials(std::shared_ptr<const wire::CredentialList> list) {
    core_->relay().set_credentials(std::move(list));
  }
  void set_trust(const wire::Trust& trust) { core_->relay().set_trust(trust); }
  void set_identity(const wire::Identity& identity) { core_->relay().set_identity(identity); }

  // Sends its cars elsewhere and saves its entries, serving all the while. `done` is told, within
  // kHandOverMax, whether all of that succeeded.
  void hand_over(std::function<void(bool complete)> done);
  bool handing_over() const { return hand_over_by_ != kNever; }

  const ledger::RelayWithLedger& core() const { return *core_; }
  // From a datagram's arrival at the machine to the end of the send that it caused.
  const Histogram& hold() const { return hold_; }

 private:
  RelayProcess(EventLoop& loop, const Clock& clock, Port& port);

  auto settler();
  Instant follow_port();
  Instant cycle();
  Instant pace(Instant wanted);
  bool take_in();
  void look_ahead(const Batch& batch);
  void transmit();
  Instant follow_hand_over();

  const Clock& clock_;
  Port& port_;
  Tickets<relay::Charge> tickets_{port_};
  SystemEntropy entropy_;
  std::unique_ptr<ledger::RelayWithLedger> core_;
  Instant now_;
  Pacer pacer_;
  Instant began_ = kNever;  // the first cycle since the port was last empty, on the system clock
  size_t reads_ = 0;        // datagrams, since then
  std::vector<ByteView> expected_;
  Histogram hold_;
  Instant hand_over_by_ = kNever;
  std::function<void(bool)> on_handed_over_;
  Task task_;
};

}  // namespace sidelink::node

// A relay and its replica of the ledger, joined. This is the one object that the simulator and the relay
// process drive: feed it a batch of datagrams, call tick(), then send and clear sends().
#pragma once

#include "ledger/relay/outbox.h"
#include "relay/relay.h"

namespace sidelink::ledger {

class RelayWithLedger {
 public:
  // `store` and `entropy` must outlive it. It refuses a city that the ledger cannot be kept in.
  static Result<std::unique_ptr<RelayWithLedger>> start(relay::Config config, Store& store, Entropy& entropy,
                                                        WallTime wall, Instant now);
  // The same for a city file read again. After an error the old city stays in force.
  Result<> set_city(const std::shared_ptr<const wire::City>& city, Instant now);
  Result<> write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted) {
    return replica_->write_off(sites, loss_accepted);
  }

  void on_datagram(const Address& from, ByteView datagram, Instant arrived, Instant now) {
    relay_.on_datagram(from, datagram, arrived, now);
  }

  // Due after each batch of datagrams, when the store says that it is ready, and once next_wakeup() has
  // passed.
  void tick(Instant now);
  // The two halves of tick(), for a driver that sends the repairs in between.
  void tick_relay(Instant now) { relay_.tick(now); }
  void tick_ledger(Instant now);
  Instant next_wakeup() const;  // may be past

  std::vector<relay::Send>& sends() { return relay_.output().sends; }

  // For a relay whose workers serve the cars. They are given each ticket once its report is saved.
  Outbox& outbox() { return outbox_; }
  void pass_saved_to(std::function<void(Ticket)> workers) { workers_ = std::move(workers); }

  // See Replica's.
  void send_errands_to(std::function<void(const Errand&)> driver) {
    replica_->send_errands_to(std::move(driver));
  }
  void end_errand(uint64_t id) { replica_->end_errand(id); }

  // For all else: wall time, draining, load and counters. Leave its ticks, city and ledger output to this
  // class.
  relay::Relay& relay() { return relay_; }
  const relay::Relay& relay() const { return relay_; }
  LedgerStatus ledger_status() const;
  const Layout& layout() const { return replica_->layout(); }

  // The one call that any thread may make. It blocks while it reads the store.
  Result<Answer> answer(const Question& question) const { return replica_->answer(question); }

 private:
  RelayWithLedger(std::unique_ptr<Replica> replica, Store& store, relay::Config config, Entropy& entropy,
                  WallTime wall, Instant now)
      : store_(store),
        replica_(std::move(replica)),
        outbox_(*replica_, store.take_outbox(), config.entries_held_max),
        started_(now),
        listen_for_(config.listen_for),
        relay_(std::move(config), entropy, wall, now) {
    replica_->set_clock([this](Instant at) { return relay_.agreed_time(at); });
  }

  const Store& store_;
  uint64_t generation_ = store_.generation();
  std::unique_ptr<Replica> replica_;
  Outbox outbox_;
  const Instant started_;
  const Duration listen_for_;
  relay::Relay relay_;
  std::function<void(Ticket)> workers_;
};

}  // namespace sidelink::ledger

#include "ledger/relay/relay_with_ledger.h"

namespace sidelink::ledger {

static_assert(kMessageBytesMax <= relay::kLedgerMessageBytesMax);

// A relay links anew after three hellos that were not answered. Anyone can knock, so the wait is bounded.
constexpr int kListeningsMax = 4;

Result<std::unique_ptr<RelayWithLedger>> RelayWithLedger::start(relay::Config config, Store& store,
                                                                Entropy& entropy, WallTime wall,
                                                                Instant now) {
  auto replica = Replica::start(config.site, Plan(config.city), store, entropy);
  if (!replica) return fail(replica.error());
  (*replica)->set_heal_after(config.heal_after.value_or(kHealAfter));
  if (config.folder_copied) (*replica)->note_folder_copied();
  std::unique_ptr<RelayWithLedger> both(
      new RelayWithLedger(std::move(*replica), store, std::move(config), entropy, wall, now));
  both->relay_.follow_ledger(std::bind_front(&Outbox::lags, &both->outbox_));
  return both;
}

Result<> RelayWithLedger::set_city(const std::shared_ptr<const wire::City>& city, Instant now) {
  return replica_->set_plan(Plan(city)).map([&] { relay_.set_city(city, now); });
}

void RelayWithLedger::tick(Instant now) {
  tick_relay(now);
  tick_ledger(now);
}

void RelayWithLedger::tick_ledger(Instant now) {
  relay::Output& output = relay_.output();
  for (relay::Submission& submission : output.submissions) outbox_.submit(std::move(submission), now);
  output.submissions.clear();
  for (const auto& [from, bytes] : output.ledger_messages) replica_->receive(from, bytes, now);
  output.ledger_messages.clear();
  for (const auto& [site, time] : replica_->take_peers_times()) relay_.note_peers_time(site, time, now);

  if (const uint64_t generation = store_.generation(); std::exchange(generation_, generation) != generation)
    outbox_.recall_all();
  outbox_.tick(now);
  replica_->listen_until(std::min(std::max(started_, relay_.last_knock()) + listen_for_,
                                  started_ + kListeningsMax * listen_for_));
  replica_->tick(now);
  relay_.set_ledger_may_be_outdated(replica_->may_be_outdated());
  relay_.set_ledger_full(outbox_.nearly_full());
  for (const Ticket ticket : outbox_.take_saved())
    workers_ ? workers_(ticket) : relay_.on_ledger_saved(ticket, now);
  for (const auto& [to, bytes] : replica_->take_messages()) relay_.send_ledger(to, bytes, now);
}

Instant RelayWithLedger::next_wakeup() const {
  return std::min({relay_.next_wakeup(), outbox_.next_wakeup(), replica_->next_wakeup()});
}

LedgerStatus RelayWithLedger::ledger_status() const {
  LedgerStatus status = replica_->status();
  status.entries_waiting = outbox_.entries_waiting();
  status.counters.entries_refused += outbox_.entries_refused();
  status.shards_stalled = outbox_.shards_stalled();
  return status;
}

}  // namespace sidelink::ledger

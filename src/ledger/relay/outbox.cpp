#include "ledger/relay/outbox.h"

#include <algorithm>

namespace sidelink::ledger {
namespace {

constexpr Duration kRoundInterval = 100ms;
constexpr Duration kUrgentInterval = 20ms;

// Once this many entries wait, a round goes out without waiting for its time. Each round costs every home a
// sync, and a larger one would hold up repairs.
constexpr size_t kRoundEntriesFull = 256;

constexpr Duration kLagAfter = 100ms;
constexpr Duration kKeepAfter = 200ms;
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kStallAfter = 2s;
constexpr Duration kLongStall = 10s;
constexpr Duration kTicketLife = 10s;

// The most retries and probes that are sent in each kRoundInterval.
constexpr size_t kRetriesMax = 200;
constexpr size_t kProbesMax = 20;

// A search for entries to retry looks at no more than this many in one shard.
constexpr size_t kLookedAtMax = 64;

constexpr size_t kKeptMax = 5000;
// While the disk is this far behind, totals wait here, where a newer one takes no more memory.
constexpr size_t kUnwrittenMax = 4 * kKeptMax;

// About two hours of a full site. Further entries go straight to the disk, and wait there for a restart.
constexpr size_t kWaitingMax = 1'000'000;

}  // namespace

Outbox::Outbox(Replica& replica, const std::vector<Row>& kept) : replica_(replica) {
  for (const Row& row : kept) {
    waiting_.insert_or_assign(row.key, Waiting{.row = row, .on_disk = true});
    ++shards_[row.key.shard()].waiting;
  }
}

bool Outbox::stalled(Shard shard, Instant now) const {
  return now - shards_[shard].unanswered_since > kStallAfter;
}

Instant Outbox::lags_after(Shard shard) const {
  return std::min(unanswered_since_, shards_[shard].unanswered_since) + kLagAfter;
}

size_t Outbox::shards_stalled() const {
  size_t count = 0;
  for (size_t shard = 0; shard < kShards; ++shard)
    count += stalled(shard, last_round_) && shards_[shard].waiting > 0 ? 1 : 0;
  return count;
}

void Outbox::submit(relay::Submission submission, Instant now) {
  urgent_ = urgent_ || submission.urgent;
  if (submission.ticket != 0) return reports_.push_back(std::move(submission));
  for (const LedgerEntry& entry : submission.entries) add(to_row(entry), now);
}

void Outbox::add(const Row& row, Instant now) {
  if (waiting_.size() >= kWaitingMax && !waiting_.contains(row.key)) return to_keep_.push_back(row);
  const auto [found, is_new] = waiting_.try_emplace(row.key, Waiting{row});
  shards_[row.key.shard()].waiting += is_new ? 1 : 0;
  merge(found->second.row, row);
  if (!stalled(row.key.shard(), now)) fresh_.push_back(row.key);
  plan_to_keep(found->second, now);
}

void Outbox::plan_to_keep(Waiting& waiting, Instant now) {
  if (waiting.keep_at != kNever) return;
  waiting.keep_at = now + kKeepAfter;
  keep_queue_.emplace_back(waiting.keep_at, waiting.row.key);
}

void Outbox::send(Waiting& waiting, Instant now) {
  const LedgerEntry entry = to_entry(waiting.row);
  replica_.submit(ticket_first_ + in_flight_.size(), {&entry, 1});
  in_flight_.push_back({.sent = now, .row = waiting.row});
  waiting.sent = now;
  Instant& since = shards_[waiting.row.key.shard()].unanswered_since;
  since = std::min(since, now);
  unanswered_since_ = std::min(unanswered_since_, now);
}

// A report also tells a stalled shard that has nothing else waiting whether it may go on.
void Outbox::send(const relay::Submission& report, Instant now) {
  const Row first = to_row(report.entries.front());
  if (stalled(first.key.shard(), now) && shards_[first.key.shard()].waiting > 0)
    return take_on(report.entries, now);
  replica_.submit(ticket_first_ + in_flight_.size(), report.entries);
  in_flight_.push_back({now, report.ticket, first, {report.entries.begin(), report.entries.end()}});
}

// The other half of the room is for totals that no car has.
void Outbox::take_on(std::span<const LedgerEntry> reported, Instant now) {
  for (const LedgerEntry& entry : reported) {
    if (entry.key.side != Side::kStanding && entry.up + entry.down > 0 && waiting_.size() < kWaitingMax / 2)
      add(to_row(entry), now);
  }
}

void Outbox::take_on_late_reports(Instant now) {
  for (; watched_first_ - ticket_first_ < in_flight_.size(); ++watched_first_) {
    InFlight& oldest = in_flight_[watched_first_ - ticket_first_];
    if (!oldest.unsaved.empty() && now - oldest.sent < kRetryAfter) return;
    take_on(std::exchange(oldest.unsaved, {}), now);
  }
}

size_t Outbox::retry(Shard shard, size_t count_max, Instant now) {
  ShardState& state = shards_[shard];
  if (state.waiting == 0) return 0;
  size_t count = 0;
  auto next = waiting_.upper_bound(state.retried_last);
  for (size_t left = std::min(state.waiting, kLookedAtMax); left > 0 && count < count_max; --left, ++next) {
    if (next == waiting_.end() || next->first.shard() != shard) next = waiting_.lower_bound(RowKey{{shard}});
    state.retried_last = next->first;
    if (now - next->second.sent < kRetryAfter) continue;
    send(next->second, now);
    ++count;
  }
  return count;
}

// Each round takes up where the last ran out, so every shard has its turn.
void Outbox::retry_shards(Instant now) {
  size_t retries = kRetriesMax;
  size_t probes = kProbesMax;
  const Shard first = probe_next_;
  for (size_t step = 0; step < kShards; ++step) {
    const auto shard = static_cast<Shard>(first + step);
    size_t& left = stalled(shard, now) ? probes : retries;
    if (left == 0) continue;
    // A shard that has long been stalled is probed less often, because every relay that its cars have passed
    // through is probing it too.
    if (ShardState& state = shards_[shard]; now - state.unanswered_since > kLongStall) {
      if (now - state.probed < kRetryAfter) continue;
      state.probed = now;
    }
    left -= retry(shard, stalled(shard, now) ? std::min<size_t>(left, 2) : left, now);
    if (left == 0 && probe_next_ == first) probe_next_ = shard + 1;
  }
}

void Outbox::write_to_disk(Instant now) {
  if (!to_forget_.empty())
    replica_.use_store({.kind = StoreJob::Kind::kForget, .outbox = std::exchange(to_forget_, {})},
                       [](StoreOutcome&) {});
  for (; !keep_queue_.empty() && now >= keep_queue_.front().first && to_keep_.size() < kKeptMax &&
         *unwritten_ < kUnwrittenMax;
       keep_queue_.pop_front()) {
    const auto found = waiting_.find(keep_queue_.front().second);
    if (found == waiting_.end() || now < found->second.keep_at) continue;
    found->second.keep_at = kNever;
    found->second.on_disk = true;
    to_keep_.push_back(found->second.row);
  }
  if (to_keep_.empty()) return;
  // They count until the continuation is gone, since it is not called if the store's file is lost.
  *unwritten_ += to_keep_.size();
  const std::shared_ptr<void> counted(nullptr,
                                      [all = unwritten_, rows = to_keep_.size()](void*) { *all -= rows; });
  const auto if_failed = [this, counted, rows = to_keep_](StoreOutcome& outcome) {
    if (outcome.ok) return;
    for (const Row& row : rows) {
      const auto found = waiting_.find(row.key);
      if (found != waiting_.end()) plan_to_keep(found->second, last_round_);
    }
  };
  replica_.use_store({.kind = StoreJob::Kind::kKeep, .outbox = std::exchange(to_keep_, {})}, if_failed);
}

void Outbox::tick(Instant now) {
  if (now < next_wakeup()) return;
  sent_at_ = now;
  urgent_ = false;
  for (const RowKey& key : std::exchange(fresh_, {})) {
    if (const auto found = waiting_.find(key); found != waiting_.end()) send(found->second, now);
  }
  for (const relay::Submission& report : std::exchange(reports_, {})) send(report, now);
  // A round that went out early does none of the periodic work.
  if (now < last_round_ + kRoundInterval) return;
  last_round_ = now;
  take_on_late_reports(now);
  for (; !in_flight_.empty() && now - in_flight_.front().sent > kTicketLife; ++ticket_first_)
    in_flight_.pop_front();
  retry_shards(now);
  write_to_disk(now);
}

Instant Outbox::next_wakeup() const {
  if (fresh_.size() + reports_.size() >= kRoundEntriesFull) return kLongAgo;
  if (urgent_) return std::min(sent_at_ + kUrgentInterval, last_round_ + kRoundInterval);
  const bool idle = waiting_.empty() && reports_.empty() && to_forget_.empty() &&
                    watched_first_ - ticket_first_ == in_flight_.size();
  return idle ? kNever : last_round_ + kRoundInterval;
}

void Outbox::stop_waiting(const Row& row) {
  const auto found = waiting_.find(row.key);
  if (found == waiting_.end() || found->second.row != row) return;
  if (found->second.on_disk) to_forget_.push_back(row);
  waiting_.erase(found);
  --shards_[row.key.shard()].waiting;
}

std::vector<Ticket> Outbox::take_saved() {
  std::vector<Ticket> reports;
  for (const Ticket ticket : replica_.take_saved()) {
    if (ticket - ticket_first_ >= in_flight_.size()) continue;
    InFlight& answered = in_flight_[ticket - ticket_first_];
    answered.sent = kLongAgo;
    answered.unsaved = std::vector<LedgerEntry>();
    shards_[answered.row.key.shard()].unanswered_since = unanswered_since_ = kNever;
    answered.report != 0 ? reports.push_back(answered.report) : stop_waiting(answered.row);
  }
  return reports;
}

}  // namespace sidelink::ledger

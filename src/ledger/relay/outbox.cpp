#include "ledger/relay/outbox.h"

#include <algorithm>

namespace sidelink::ledger {
namespace {

constexpr Duration kRoundInterval = 100ms;
constexpr Duration kUrgentInterval = 20ms;

constexpr Duration kLagAfter = 100ms;
constexpr Duration kKeepAfter = 200ms;
constexpr Duration kRetryAfter = 500ms;
constexpr Duration kStallAfter = 2s;
constexpr Duration kLongStall = 10s;
constexpr Duration kTicketLife = 10s;

// Enough for 200,000 cars while an answer takes 80 ms. Cars wait for their reports, which have as much again.
constexpr size_t kInFlightMax = 16'000;

// The retries and probes of each kRoundInterval. Each retry that is saved earns two more.
constexpr size_t kRetriesLeast = 200;
constexpr size_t kProbesMax = 20;

// A search for entries to retry passes over no more than this many in one shard.
constexpr size_t kPassedMax = 64;

constexpr size_t kKeptMax = 5000;
// While the disk is this far behind, totals wait here, where a newer one takes no more memory.
constexpr size_t kUnwrittenMax = 4 * kKeptMax;

constexpr Duration kShelveAfter = 30s;
constexpr size_t kRecalledMax = kOutboxShardRows / 2;  // in one round
// Cars have their reports' totals too, so those are taken on only while fewer entries than this wait.
constexpr size_t kTakenOnMax = 500'000;

}  // namespace

Outbox::Outbox(Replica& replica, const std::vector<Row>& kept, size_t held_max)
    : replica_(replica), held_max_(held_max) {
  waiting_.reserve(kShards);
  while (waiting_.size() < kShards) waiting_.emplace_back(&pool_);
  for (const Row& row : kept) {
    hold(row, kLongAgo).on_disk = true;
    if (waiting_[row.key.shard()].size() == kOutboxShardRows) set_shelved(row.key.shard(), 1, row.key);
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
    count += stalled(shard, last_round_) && !waiting_[shard].empty() ? 1 : 0;
  return count;
}

void Outbox::submit(relay::Submission submission, Instant now) {
  urgent_ = urgent_ || submission.urgent;
  if (submission.ticket != 0 && hurried_) return take_on(to_rows(submission.entries), now);
  if (submission.ticket != 0) return reports_.push_back({submission.ticket, to_rows(submission.entries)});
  for (const LedgerEntry& entry : submission.entries) add(to_row(entry), now);
}

Outbox::Waiting* Outbox::find(const RowKey& key) {
  const auto found = waiting_[key.shard()].find(key);
  return found == waiting_[key.shard()].end() ? nullptr : &found->second;
}

void Outbox::let_go_of(const RowKey& key) { waiting_count_ -= waiting_[key.shard()].erase(key); }

Outbox::Waiting& Outbox::hold(const Row& row, Instant now) {
  const auto [found, is_new] = waiting_[row.key.shard()].try_emplace(row.key, Waiting{row});
  waiting_count_ += is_new ? 1 : 0;
  merge(found->second.row, row);
  found->second.added = now;
  return found->second;
}

void Outbox::add(const Row& row, Instant now) {
  if (waiting_count_ >= held_max_ && find(row.key) == nullptr) {
    ++refused_;
    return;
  }
  Waiting& waiting = hold(row, now);
  if (!stalled(row.key.shard(), now)) make_due(waiting);
  plan_to_keep(waiting, now);
}

void Outbox::make_due(Waiting& waiting) {
  if (!std::exchange(waiting.due, true)) due_.push_back(waiting.row.key);
}

void Outbox::plan_to_keep(Waiting& waiting, Instant now) {
  if (waiting.keep_at != kNever) return;
  waiting.keep_at = now + kKeepAfter;
  keep_queue_.emplace_back(waiting.keep_at, waiting.row.key);
}

size_t Outbox::sendable() const {
  return std::min({due_.size(), kRoundEntriesFull, kInFlightMax - std::min(in_flight_count_, kInFlightMax)});
}

void Outbox::send_due(Instant now) {
  for (size_t left = sendable(); left > 0; --left, due_.pop_front()) {
    Waiting* found = find(due_.front());
    if (found != nullptr && std::exchange(found->due, false) && !stalled(found->row.key.shard(), now))
      send(*found, now);
  }
}

void Outbox::await(InFlight what) {
  replica_.submit_rows(ticket_next_, what.report != 0 ? std::span(what.unsaved) : std::span(&what.row, 1));
  in_flight_.emplace_back(std::move(what));
  ++in_flight_count_;
  ++ticket_next_;
}

std::optional<Outbox::InFlight> Outbox::take_in_flight(Ticket ticket) {
  const size_t place = ticket - (ticket_next_ - in_flight_.size());
  if (place >= in_flight_.size()) {
    auto late = late_.extract(ticket);
    return late ? std::optional(std::move(late.mapped())) : std::nullopt;
  }
  std::optional<InFlight> taken = std::exchange(in_flight_[place], std::nullopt);
  in_flight_count_ -= taken ? 1 : 0;
  while (!in_flight_.empty() && !in_flight_.front()) in_flight_.pop_front();
  return taken;
}

void Outbox::send(Waiting& waiting, Instant now) {
  await({.sent = now, .row = waiting.row, .retry = std::exchange(waiting.retried, false)});
  waiting.sent = now;
  Instant& since = shards_[waiting.row.key.shard()].unanswered_since;
  since = std::min(since, now);
  unanswered_since_ = std::min(unanswered_since_, now);
}

// A report also tells a stalled shard that has nothing else waiting whether it may go on.
void Outbox::send(Report report, Instant now) {
  const Row first{report.entries.front().key};
  if (in_flight_count_ >= 2 * kInFlightMax ||
      (stalled(first.key.shard(), now) && !waiting_[first.key.shard()].empty()))
    return take_on(report.entries, now);
  await({now, report.ticket, first, std::move(report.entries)});
}

void Outbox::take_on(std::span<const Row> reported, Instant now) {
  for (const Row& entry : reported) {
    if (entry.key.section() == Section::kEntries && entry.up + entry.down > 0 &&
        entries_waiting() < kTakenOnMax)
      add(entry, now);
  }
}

void Outbox::give_up_on_late(Instant now) {
  while (!in_flight_.empty() && now - in_flight_.front().value().sent >= kRetryAfter) {
    const Ticket ticket = ticket_next_ - in_flight_.size();
    InFlight oldest = take_in_flight(ticket).value();
    take_on(std::exchange(oldest.unsaved, {}), now);
    late_.emplace_hint(late_.end(), ticket, std::move(oldest));
  }
  while (!late_.empty() && now - late_.begin()->second.sent > kTicketLife) late_.erase(late_.begin());
}

size_t Outbox::retry(Shard shard, size_t count_max, Instant now) {
  ShardState& state = shards_[shard];
  auto& waiting = waiting_[shard];
  if (waiting.empty()) return 0;
  const Duration patience = std::max(kRetryAfter, 2 * replica_.write_patience());
  size_t count = 0;
  auto next = waiting.upper_bound(state.retried_last);
  for (size_t seen = 0; seen < std::min(waiting.size(), count + kPassedMax) && count < count_max;
       ++seen, ++next) {
    if (next == waiting.end()) next = waiting.begin();
    state.retried_last = next->first;
    if (next->second.due || now - next->second.sent < patience) continue;
    next->second.retried = true;
    stalled(shard, now) ? send(next->second, now) : make_due(next->second);
    ++count;
  }
  return count;
}

// Each round takes up where the last ran out, so every shard has its turn.
void Outbox::retry_shards(Instant now) {
  size_t retries = kRetriesLeast + 2 * std::exchange(retries_saved_, 0);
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
  std::vector<Row> to_keep;
  for (; !keep_queue_.empty() && now >= keep_queue_.front().first && to_keep.size() < kKeptMax &&
         *unwritten_ < kUnwrittenMax;
       keep_queue_.pop_front()) {
    Waiting* found = find(keep_queue_.front().second);
    if (found == nullptr || now < found->keep_at) continue;
    found->keep_at = kNever;
    found->on_disk = true;
    to_keep.push_back(found->row);
  }
  if (to_keep.empty()) return;
  // They count until the continuation is gone, since it is not called if the store's file is lost.
  *unwritten_ += to_keep.size();
  const std::shared_ptr<void> counted(nullptr,
                                      [all = unwritten_, rows = to_keep.size()](void*) { *all -= rows; });
  const auto if_failed = [this, counted, rows = to_keep](StoreOutcome& outcome) {
    if (outcome.ok) return;
    for (const Row& row : rows) {
      if (Waiting* found = find(row.key)) plan_to_keep(*found, last_round_);
    }
  };
  replica_.use_store({.kind = StoreJob::Kind::kKeep, .outbox = std::move(to_keep)}, if_failed);
}

void Outbox::set_shelved(Shard shard, size_t count, std::optional<RowKey> recall_from) {
  ShardState& state = shards_[shard];
  shelved_ += count - std::exchange(state.shelved, count);
  shards_to_recall_ += (recall_from ? 1 : 0) - (state.recall_from ? 1 : 0);
  state.recall_from = recall_from;
}

void Outbox::recall_all() {
  for (size_t shard = 0; shard < kShards; ++shard)
    set_shelved(shard, shards_[shard].shelved, shard_range(shard).first);
}

// They are written once more, since the file that they were kept in may have been lost.
void Outbox::shelve(Shard shard, Instant now) {
  const size_t excess = std::min(waiting_[shard].size() - kOutboxShardRows, kKeptMax);
  std::vector<Row> rows;
  for (auto next = waiting_[shard].begin(); next != waiting_[shard].end() && rows.size() < excess; ++next) {
    if (next->second.added + kShelveAfter < now) rows.push_back(next->second.row);
  }
  if (rows.empty()) return;
  const auto let_go = [this, shard, rows, job = tending_](StoreOutcome& outcome) {
    if (!outcome.ok) return;
    const size_t before = waiting_count_;
    for (const Row& row : rows) {
      if (const Waiting* found = find(row.key); found != nullptr && found->row == row) let_go_of(row.key);
    }
    set_shelved(shard, shards_[shard].shelved + before - waiting_count_, shard_range(shard).first);
  };
  replica_.use_store({.kind = StoreJob::Kind::kKeep, .outbox = std::move(rows)}, let_go);
}

void Outbox::recall(Shard shard) {
  const Listing listing{{*shards_[shard].recall_from, shard_range(shard).last}, Level::kEntry, kRecalledMax};
  const auto take = [this, shard, job = tending_](StoreOutcome& outcome) {
    if (!outcome.ok) return;
    const ShardState& state = shards_[shard];
    const std::vector<Row>& rows = outcome.page.rows;
    const size_t before = waiting_count_;
    for (const Row& row : rows) hold(row, last_round_).on_disk = true;
    if (rows.size() < kRecalledMax) return set_shelved(shard, 0, std::nullopt);
    const size_t left = state.shelved - std::min(state.shelved, waiting_count_ - before);
    set_shelved(shard, std::max<size_t>(left, 1), rows.back().key);
  };
  replica_.use_store({.kind = StoreJob::Kind::kRecall, .listing = listing}, take);
}

// The shards take turns, with one job at a time.
void Outbox::tend_shelf(Instant now) {
  if (tending_.use_count() > 1 || (shards_to_recall_ == 0 && waiting_count_ <= kOutboxShardRows)) return;
  for (size_t step = 0; step < kShards; ++step) {
    const ShardState& state = shards_[++tended_last_];
    const size_t waiting = waiting_[tended_last_].size();
    if (waiting > kOutboxShardRows) return shelve(tended_last_, now);
    if (state.recall_from && waiting + kRecalledMax <= kOutboxShardRows) return recall(tended_last_);
  }
}

void Outbox::hurry(Instant now) {
  hurried_ = true;
  for (const Report& report : std::exchange(reports_, {})) take_on(report.entries, now);
  for (std::optional<InFlight>& sent : in_flight_) {
    if (sent) take_on(std::exchange(sent->unsaved, {}), now);
  }
}

bool Outbox::all_kept() const { return waiting_count_ == 0 || (keep_queue_.empty() && *unwritten_ == 0); }

void Outbox::tick(Instant now) {
  if (now < next_wakeup()) return;
  sent_at_ = now;
  urgent_ = false;
  send_due(now);
  for (Report& report : std::exchange(reports_, {})) send(std::move(report), now);
  if (hurried_) write_to_disk(now + kKeepAfter);
  // A round that went out early does none of the periodic work.
  if (now < last_round_ + kRoundInterval) return;
  last_round_ = now;
  give_up_on_late(now);
  retry_shards(now);
  send_due(now);
  write_to_disk(now);
  tend_shelf(now);
}

Instant Outbox::next_wakeup() const {
  if (sendable() + reports_.size() >= kRoundEntriesFull) return kLongAgo;
  if (urgent_ || hurried_) return std::min(sent_at_ + kUrgentInterval, last_round_ + kRoundInterval);
  const bool idle = waiting_count_ == 0 && reports_.empty() && to_forget_.empty() && in_flight_.empty() &&
                    shards_to_recall_ == 0;
  return idle ? kNever : last_round_ + kRoundInterval;
}

void Outbox::stop_waiting(const Row& row) {
  const Waiting* found = find(row.key);
  if (found == nullptr || found->row != row) return;
  if (found->on_disk) to_forget_.push_back(row);
  let_go_of(row.key);
}

std::vector<Ticket> Outbox::take_saved() {
  std::vector<Ticket> reports;
  for (const Ticket ticket : replica_.take_saved()) {
    const std::optional<InFlight> found = take_in_flight(ticket);
    if (!found) continue;
    const InFlight& answered = *found;
    retries_saved_ += answered.retry ? 1 : 0;
    shards_[answered.row.key.shard()].unanswered_since = unanswered_since_ = kNever;
    answered.report != 0 ? reports.push_back(answered.report) : stop_waiting(answered.row);
  }
  return reports;
}

}  // namespace sidelink::ledger

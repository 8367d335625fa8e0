#include "ledger/replica/acceptor.h"

#include <algorithm>
#include <bit>

namespace sidelink::ledger {
namespace {

// Entries gather this long, so that one datagram and one sync carry many. A full round goes at once.
constexpr Duration kRoundInterval = 15ms;
constexpr size_t kRoundEntriesMax = 2 * kRoundEntriesFull;
constexpr Duration kRoundLife = 10s;

// At most this many entries may be queued, and as many again may be in flight.
constexpr size_t kEntriesMax = 100'000;

bool names(const Vote& vote, SiteId site, Incarnation incarnation) {
  return std::ranges::any_of(vote.lives, [&](const SiteIncarnation& known) {
    return known.site == site && known.incarnation == incarnation;
  });
}

}  // namespace

void Acceptor::submit(Ticket ticket, std::span<const Row> entries) {
  if (entries.empty()) return saved_.push_back(ticket);
  if (queue_.size() >= kEntriesMax) {
    context_.counters.entries_refused += entries.size();
    return;
  }
  const auto submission =
      std::allocate_shared<Submission>(queue_.get_allocator(), Submission{ticket, entries.size()});
  for (const Row& entry : entries) queue_.push_back({entry, submission});
}

Instant Acceptor::next_wakeup() const {
  return std::min({round_due(), repeat_due(), rounds_.empty() ? kNever : rounds_.front().sent + kRoundLife});
}

Instant Acceptor::round_due() const {
  if (queue_.empty()) return kNever;
  return queue_.size() >= kRoundEntriesFull ? kLongAgo : last_sent_ + kRoundInterval;
}

Instant Acceptor::repeat_due() const {
  return rounds_repeated_ < rounds_.size() ? rounds_[rounds_repeated_].sent + patience() : kNever;
}

void Acceptor::tick() {
  while (!rounds_.empty() && (rounds_.front().slots_open == 0 || slots_open_ > kEntriesMax ||
                              context_.now >= rounds_.front().sent + kRoundLife)) {
    drop_oldest_round();
  }
  if (context_.now >= repeat_due()) repeat_round(rounds_repeated_++);
  if (context_.now >= round_due()) send_round();
}

void Acceptor::abandon_rounds() {
  while (!rounds_.empty()) drop_oldest_round();
}

void Acceptor::send_again(const ShardSet& shards) {
  for (Round& round : rounds_) {
    for (Slot& slot : round.slots) {
      if (!slot.submission || !shards[slot.row.key.shard()]) continue;
      queue_.push_back({slot.row, std::exchange(slot.submission, nullptr)});
      --round.slots_open;
      --slots_open_;
    }
  }
}

void Acceptor::drop_oldest_round() {
  context_.counters.entries_expired += rounds_.front().slots_open;
  slots_open_ -= rounds_.front().slots_open;
  rounds_.pop_front();
  ++round_first_;
  if (rounds_repeated_ > 0) --rounds_repeated_;
}

void Acceptor::send_round() {
  std::vector<Queued*> batch(std::min(queue_.size(), kRoundEntriesMax));
  for (size_t i = 0; i < batch.size(); ++i) batch[i] = &queue_[i];
  std::ranges::stable_sort(batch, std::less{}, [](const Queued* queued) { return queued->row.key; });
  last_sent_ = context_.now;
  slots_open_ += batch.size();

  Round& round = rounds_.emplace_back(Round{.sent = context_.now, .slots_open = batch.size()});
  std::map<SiteId, std::vector<uint16_t>> slots_by_home;
  round.slots.reserve(batch.size());
  for (Queued* queued : batch) {
    const Epoch& epoch = context_.layout.epoch(queued->row.key.shard());
    for (const SiteId home : epoch.homes) slots_by_home[home].push_back(round.slots.size());
    round.slots.push_back({.row = std::move(queued->row),
                           .homes = static_cast<uint8_t>(epoch.homes.size()),
                           .epoch = epoch.number,
                           .submission = std::move(queued->submission)});
  }
  queue_.erase(queue_.begin(), queue_.begin() + std::ssize(batch));
  for (const auto& [home, slots] : slots_by_home) send_parts(round, home, slots);
}

// In one write. In a very large city, each of its shards may also add four sites to the vote's lives.
size_t Acceptor::slots_fitting(const Round& round, std::span<const uint16_t> slots) const {
  const bool very_large = context_.plan.sites().size() + context_.plan.retired().size() > kLivesMax;
  Bytes bytes;
  bytes.reserve(2 * kMessageBytesMax);
  ByteWriter out(bytes);
  RowKey before;
  size_t count = 0;
  for (size_t shards = 0; count < slots.size(); ++count) {
    const Row& row = round.slots[slots[count]].row;
    shards += count == 0 || row.key.shard() != before.shard() ? 1 : 0;
    put_fresh_row(out, row, std::exchange(before, row.key));
    if (bytes.size() + (context_.numbers.empty() ? 0 : epoch_numbers_bytes(shards)) > kPayloadBytesMax ||
        (very_large && shards > kLivesMax / (kHomesMax - 1)))
      break;
  }
  return count;
}

void Acceptor::send_parts(Round& round, SiteId home, std::span<const uint16_t> slots) {
  while (!slots.empty()) {
    const std::span<const uint16_t> fitting = slots.first(slots_fitting(round, slots));
    const WriteId id{round_first_ + rounds_.size() - 1, static_cast<uint16_t>(round.parts.size())};
    round.parts.push_back({.home = home, .slots = {fitting.begin(), fitting.end()}});
    for (const uint16_t index : fitting) {
      Slot& slot = round.slots[index];
      const std::span<const SiteId> homes = context_.layout.homes(slot.row.key.shard());
      slot.parts[std::ranges::find(homes, home) - homes.begin()] = id.part;
    }
    send_part(round, id);
    slots = slots.subspan(fitting.size());
  }
}

// A home votes only if it is in the epoch for which the write was made.
void Acceptor::send_part(const Round& round, const WriteId& id) {
  const Part& part = round.parts[id.part];
  Write write{id};
  write.rows.reserve(part.slots.size());
  EpochNumbers epochs;
  for (const uint16_t index : part.slots) {
    const Slot& slot = round.slots[index];
    write.rows.push_back(slot.row);
    if (slot.epoch != kFirstEpoch) epochs.emplace_back(slot.row.key.shard(), slot.epoch);
  }
  epochs.erase(std::unique(epochs.begin(), epochs.end()), epochs.end());
  context_.send(part.home, std::move(write), std::move(epochs));
}

void Acceptor::repeat_round(size_t index) {
  const Round& round = rounds_[index];
  for (size_t number = 0; number < round.parts.size(); ++number) {
    const Part& part = round.parts[number];
    const auto is_open = [&](uint16_t slot) { return round.slots[slot].submission != nullptr; };
    if (part.vote || std::ranges::none_of(part.slots, is_open)) continue;
    ++context_.counters.writes_repeated;
    send_part(round, {round_first_ + index, static_cast<uint16_t>(number), true});
  }
}

void Acceptor::on_vote(SiteId from, Incarnation incarnation, Vote vote) {
  const auto shared = std::make_shared<const Vote>(std::move(vote));
  for (const WriteId& id : shared->ids) {
    if (id.round - round_first_ >= rounds_.size()) continue;
    Round& round = rounds_[id.round - round_first_];
    if (id.part >= round.parts.size() || round.parts[id.part].home != from) continue;
    if (!id.repeat && &id == shared->ids.data()) vote_time_.note(context_.now - round.sent);
    Part& part = round.parts[id.part];
    part.voter = incarnation;
    part.vote = shared;
    count_vote(round, part);
  }
}

void Acceptor::count_vote(Round& round, const Part& part) {
  for (const uint16_t index : part.slots) {
    Slot& slot = round.slots[index];
    if (!slot.submission || !has_majority(round, slot)) continue;
    if (--slot.submission->unsaved == 0) saved_.push_back(slot.submission->ticket);
    slot.submission.reset();
    --round.slots_open;
    --slots_open_;
    ++context_.counters.entries_saved;
  }
  // It may wait long behind an older round that lacks a majority.
  if (round.slots_open == 0) round = Round{.sent = round.sent};
}

bool Acceptor::has_majority(const Round& round, const Slot& slot) {
  std::array<const Part*, kHomesMax> voters{};
  size_t count = 0;
  for (size_t i = 0; i < slot.homes; ++i) {
    const Part& part = round.parts[slot.parts[i]];
    if (part.vote && part.vote->shards[slot.row.key.shard()]) voters[count++] = &part;
  }
  const size_t majority = slot.homes / 2 + 1;
  if (count < majority) return false;

  std::array<unsigned, kHomesMax> named{};  // for each voter, the set of voters whose incarnation it names
  for (size_t a = 0; a < count; ++a) {
    for (size_t b = 0; b < count; ++b) {
      if (a == b || names(*voters[a]->vote, voters[b]->home, voters[b]->voter)) named[a] |= 1U << b;
    }
  }
  for (unsigned set = 1; set < 1U << count; ++set) {
    bool agreed = static_cast<size_t>(std::popcount(set)) >= majority;
    for (size_t a = 0; agreed && a < count; ++a) agreed = (set >> a & 1) == 0 || (named[a] & set) == set;
    if (agreed) return true;
  }
  ++context_.counters.votes_superseded;
  return false;
}

}  // namespace sidelink::ledger

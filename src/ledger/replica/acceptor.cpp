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

constexpr size_t kBusyEntries = 64;  // in a round
constexpr size_t kWritesForARepeat = 128;
constexpr size_t kSpareRepeatsMax = 32;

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

bool Acceptor::is_done(size_t index) const {
  return rounds_[index].slots_open == 0 && (!rounds_[index].busy || index < rounds_repeated_);
}

// It may wait long behind an older round that lacks a majority.
void Acceptor::empty_if_done(size_t index) {
  if (is_done(index)) rounds_[index] = Round{.sent = rounds_[index].sent};
}

void Acceptor::tick() {
  while (!rounds_.empty() &&
         (is_done(0) || slots_open_ > kEntriesMax || context_.now >= rounds_.front().sent + kRoundLife)) {
    drop_oldest_round();
  }
  if (context_.now >= repeat_due()) {
    repeat_round(rounds_repeated_++);
    empty_if_done(rounds_repeated_ - 1);
  }
  if (context_.now >= round_due()) send_round();
}

void Acceptor::abandon_rounds() {
  while (!rounds_.empty()) drop_oldest_round();
}

void Acceptor::send_again(const ShardSet& shards) {
  for (Round& round : rounds_) {
    for (Slot& slot : round.slots) {
      if (shards[slot.row.key.shard()]) queue_again(round, slot);
    }
  }
}

void Acceptor::queue_again(Round& round, Slot& slot) {
  if (!slot.submission) return;
  queue_.push_back({slot.row, std::exchange(slot.submission, nullptr)});
  --round.slots_open;
  --slots_open_;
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

  Round& round = rounds_.emplace_back(
      Round{.sent = context_.now, .slots_open = batch.size(), .busy = batch.size() >= kBusyEntries});
  std::map<SiteId, std::vector<Bound>> slots_by_home;
  std::array<std::vector<Bound>*, kHomesMax> lists{};  // of the last slot's homes
  round.slots.reserve(batch.size());
  for (Queued* queued : batch) {
    const Shard shard = queued->row.key.shard();
    const Epoch& epoch = context_.layout.epoch(shard);
    const bool is_next_shard = round.slots.empty() || round.slots.back().row.key.shard() != shard;
    for (size_t place = 0; place < epoch.homes.size(); ++place) {
      if (is_next_shard) lists.at(place) = &slots_by_home[epoch.homes[place]];
      lists.at(place)->push_back({static_cast<uint16_t>(round.slots.size()), static_cast<uint8_t>(place)});
    }
    round.slots.push_back({.row = std::move(queued->row),
                           .homes = static_cast<uint8_t>(epoch.homes.size()),
                           .epoch = epoch.number,
                           .submission = std::move(queued->submission)});
  }
  queue_.erase(queue_.begin(), queue_.begin() + std::ssize(batch));
  std::vector<Numbers*> numbers = round.busy ? numbers_of(round) : std::vector<Numbers*>();
  for (const auto& [home, slots] : slots_by_home) {
    for (std::span<const Bound> left = slots; !left.empty();)
      left = left.subspan(send_some(round, home, left, numbers));
  }
}

// For each slot. They are good until the next round.
std::vector<Acceptor::Numbers*> Acceptor::numbers_of(const Round& round) {
  forget_due_ = std::max(forget_due_, context_.now - kKeyNumberLife);
  if (std::exchange(numbered_layout_, context_.layout_changes) != context_.layout_changes)
    forget_due_ = context_.now - kKeyNumberLife;
  for (; forget_due_ < context_.now; forget_due_ += kKeyNumberLife / static_cast<int>(kShards))
    numbers_[forget_next_++].clear();

  for (const Slot& slot : round.slots) numbers_[slot.row.key.shard()].prefetch(slot.row.key);
  std::vector<Numbers*> numbers;
  numbers.reserve(round.slots.size());
  for (auto slot = round.slots.begin(); slot != round.slots.end();) {
    const Shard shard = slot->row.key.shard();
    const auto end = std::find_if(slot, round.slots.end(),
                                  [&](const Slot& each) { return each.row.key.shard() != shard; });
    numbers_[shard].reserve(numbers_[shard].size() + (end - slot));  // so that none of these moves
    for (; slot != end; ++slot) numbers.push_back(&numbers_[shard][slot->row.key]);
  }
  return numbers;
}

// Sends as many as fit in one write, and gives their count. In a very large city, each of its shards may also
// add four sites to the vote's lives.
size_t Acceptor::send_some(Round& round, SiteId site, std::span<const Bound> slots,
                           std::span<Numbers*> numbers) {
  const bool very_large = context_.plan.sites().size() + context_.plan.retired().size() > kLivesMax;
  const WriteId id{round_first_ + rounds_.size() - 1, static_cast<uint16_t>(round.parts.size())};
  Part& part = round.parts.emplace_back(Part{.home = site});
  Home& home = homes_[site];
  const KeyNumber first = round.busy ? home.number_next : 0;
  WritePacker packer(context_.cut(), first);
  size_t shards = 0;
  for (const auto& [index, place] : slots) {
    Slot& slot = round.slots[index];
    const Shard shard = slot.row.key.shard();
    const bool is_next_shard = part.slots.empty() || shard != round.slots[part.slots.back()].row.key.shard();
    shards += is_next_shard ? 1 : 0;
    if (very_large && shards > kLivesMax / (kHomesMax - 1)) break;
    const size_t room = kPayloadBytesMax - (context_.numbers.empty() ? 0 : epoch_numbers_bytes(shards));
    const KeyNumber known = round.busy ? numbers[index]->at(place) : 0;
    if (known >= home.known_from && known < first && slot.row.key.section() == Section::kEntries) {
      if (!packer.add(slot.row, known, room)) break;
    } else {
      if (!packer.add(slot.row, room)) break;
      if (round.busy) numbers[index]->at(place) = home.number_next++;
    }
    // A home votes only if it is in the epoch for which the write was made.
    if (is_next_shard && slot.epoch != kFirstEpoch) part.epochs.emplace_back(shard, slot.epoch);
    part.slots.push_back(index);
    slot.parts.at(place) = id.part;
  }
  part.packed = packer.take();
  repeats_earned_ = std::min(repeats_earned_ + 1, kSpareRepeatsMax * kWritesForARepeat);
  send_part(round, id);
  return part.slots.size();
}

void Acceptor::send_part(const Round& round, const WriteId& id) {
  const Part& part = round.parts[id.part];
  context_.send(part.home, Write{id, part.packed}, part.epochs);
}

void Acceptor::repeat_round(size_t index) {
  Round& round = rounds_[index];
  for (size_t number = 0; number < round.parts.size(); ++number) {
    const Part& part = round.parts[number];
    if (part.vote) continue;
    if (part.unread) {
      for (const uint16_t slot : part.slots) queue_again(round, round.slots[slot]);
      continue;
    }
    const auto is_open = [&](uint16_t slot) { return round.slots[slot].submission != nullptr; };
    if (std::ranges::none_of(part.slots, is_open)) {
      // A home that is down or behind has voted for no later write.
      if (!round.busy || homes_[part.home].voted_for < round.sent || repeats_earned_ < kWritesForARepeat)
        continue;
      repeats_earned_ -= kWritesForARepeat;
    }
    ++context_.counters.writes_repeated;
    send_part(round, {round_first_ + index, static_cast<uint16_t>(number), true});
  }
}

// Writes that were under way when the numbers began anew say nothing about the new ones.
void Acceptor::on_unread(SiteId from, const WriteId& id) {
  const bool is_kept = id.round - round_first_ < rounds_.size();
  Round* round = is_kept ? &rounds_[id.round - round_first_] : nullptr;
  if (is_kept && id.part < round->parts.size() && round->parts[id.part].home == from)
    round->parts[id.part].unread = true;
  Home& home = homes_[from];
  if (is_kept && round->sent < home.reset) return;
  home.known_from = home.number_next;
  home.reset = context_.now;
}

void Acceptor::on_vote(SiteId from, Incarnation incarnation, Vote vote) {
  const auto shared = std::make_shared<const Vote>(std::move(vote));
  for (const WriteId& id : shared->ids) {
    if (id.round - round_first_ >= rounds_.size()) continue;
    Round& round = rounds_[id.round - round_first_];
    if (id.part >= round.parts.size() || round.parts[id.part].home != from) continue;
    if (!id.repeat && &id == shared->ids.data() && round.slots_open > 0)
      vote_time_.note(context_.now - round.sent);
    Part& part = round.parts[id.part];
    part.voter = incarnation;
    part.vote = shared;
    homes_[from].voted_for = std::max(homes_[from].voted_for, round.sent);
    count_vote(round, part);
    empty_if_done(id.round - round_first_);
  }
}

void Acceptor::count_vote(Round& round, const Part& part) {
  const Slot* judged = nullptr;  // a shard's neighbours mostly went in the same writes
  bool is_saved = false;
  for (const uint16_t index : part.slots) {
    Slot& slot = round.slots[index];
    if (!slot.submission) continue;
    if (judged == nullptr || judged->parts != slot.parts || judged->row.key.shard() != slot.row.key.shard())
      is_saved = has_majority(round, slot);
    judged = &slot;
    if (!is_saved) continue;
    if (--slot.submission->unsaved == 0) saved_.push_back(slot.submission->ticket);
    slot.submission.reset();
    --round.slots_open;
    --slots_open_;
    ++context_.counters.entries_saved;
  }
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

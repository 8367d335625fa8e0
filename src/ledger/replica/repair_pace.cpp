#include "ledger/replica/repair_pace.h"

namespace sidelink::ledger {
namespace {

constexpr Duration kRepairPeriod = 10s;  // each shard is compared with one other home this often
// That folds and lists the shard's live rows at both homes, so one that has many is compared less often.
constexpr Duration kRestPerLiveRow = 200ms;
constexpr Duration kRestMax = 60s;
constexpr Duration kMissingEndsAfter = 2s;  // a pull before then would leave it behind again

}  // namespace

void RepairPace::restart(const ShardSet& shards) {
  std::erase_if(pulls_owed_, [&](const auto& owed) { return shards[owed.first]; });
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (shards[shard]) rests_[shard] = {};
  }
}

std::optional<Shard> RepairPace::take_turn(std::span<const Shard> shards) {
  if (context_.now < next_turn_) return std::nullopt;
  next_turn_ = context_.now + kRepairPeriod / static_cast<int>(std::max<size_t>(shards.size(), 1));
  if (shards.empty()) return std::nullopt;
  return shards[turn_++ % shards.size()];
}

bool RepairPace::is_due(Shard shard) const {
  const bool hurries = pulls_owed_.contains(shard) && context_.now >= missed_at_ + kMissingEndsAfter;
  return (hurries || context_.now >= rests_[shard].since + rests_[shard].span) && !gives_way_to_cut(shard);
}

void RepairPace::note_compared(const PullResult& result) {
  Rest& rest = rests_[result.shard];
  rest.since = context_.now;
  if (!result.merged) return;
  rest.span = std::min(kRestPerLiveRow * static_cast<int>(result.live_rows), kRestMax);
  if (const auto owed = pulls_owed_.find(result.shard); owed != pulls_owed_.end() && --owed->second == 0)
    pulls_owed_.erase(owed);
}

// One of so many sources was on the majority's side.
void RepairPace::note_missed(const ShardSet& shards) {
  if (shards.none()) return;
  missed_at_ = context_.now;
  for (size_t shard = 0; shard < kShards; ++shard) {
    const size_t pulls = context_.layout.homes(shard).size() - context_.layout.majority(shard);
    if (shards[shard] && context_.caught_up[shard] && pulls > 0 &&
        (rests_[shard].span == kRestMax || pulls_owed_.contains(shard)))
      pulls_owed_[shard] = pulls;
  }
}

ShardSet RepairPace::lagging() const {
  ShardSet shards;
  for (const auto& [shard, pulls] : pulls_owed_) shards.set(shard);
  return shards;
}

// A bill reads a shard that is being pulled twice, and that takes long if it has many live rows.
bool RepairPace::gives_way_to_cut(Shard shard) const {
  return context_.cut_is_in_use() && context_.caught_up[shard] && rests_[shard].span == kRestMax &&
         !pulls_owed_.contains(shard) && context_.now < rests_[shard].since + 3 * kRestMax;
}

ShardSet RepairPace::take_breaks() {
  ShardSet shards;
  if (std::exchange(cut_, context_.cut()) == context_.cut()) return shards;
  for (size_t shard = 0; shard < kShards; ++shard) shards[shard] = gives_way_to_cut(shard);
  return shards;
}

}  // namespace sidelink::ledger

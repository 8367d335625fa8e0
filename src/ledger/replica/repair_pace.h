// When a shard that has caught up is compared with another home. It knows nothing of sources or of pulls.
#pragma once

#include "ledger/replica/puller.h"

namespace sidelink::ledger {

class RepairPace {
 public:
  explicit RepairPace(const Context& context) : context_(context) {}

  void restart(const ShardSet& shards);
  // The shard whose turn has come, if any.
  std::optional<Shard> take_turn(std::span<const Shard> shards);
  bool is_due(Shard shard) const;  // in its turn
  void note_compared(const PullResult& result);
  // It has missed writes of these, and stays a sound home. Those with many live rows are pulled soon, and
  // count as lagging until then.
  void note_missed(const ShardSet& shards);
  ShardSet lagging() const;
  // If a bill has begun since the last call, the shards whose comparisons are to be broken off.
  ShardSet take_breaks();
  Instant next_wakeup() const { return next_turn_; }

 private:
  struct Rest {
    Instant since = kLongAgo;
    Duration span{};
  };

  bool gives_way_to_cut(Shard shard) const;

  const Context& context_;
  std::array<Rest, kShards> rests_;
  std::map<Shard, size_t> pulls_owed_;  // by those that lag
  Instant missed_at_ = kLongAgo;
  Instant next_turn_ = kLongAgo;
  size_t turn_ = 0;
  Cut cut_{};
};

}  // namespace sidelink::ledger

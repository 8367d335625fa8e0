// Carries out the orders of movers, and hands in the shards of which this relay is no longer a home: it may
// alone have entries that were never acknowledged, or that were given up for lost. What it may have
// acknowledged in an epoch that had ended is handed in at once, also if it is still a home.
#pragma once

#include "ledger/replica/recovery.h"

namespace sidelink::ledger {

class Carrier {
 public:
  Carrier(Context& context, Roster& roster);

  void restart(const ShardSet& shards);  // in a new life, or new epochs
  void review();                         // due about twice a second
  void on_order(SiteId from, const Order& order);
  void on_taken_in(SiteId home, Shard shard);
  void on_reply(SiteId from, Incarnation incarnation, ListReply& reply);
  void tick();
  Instant next_wakeup() const { return std::min(copier_.next_wakeup(), filler_.next_wakeup()); }

 private:
  using Step = Order::Step;

  // What movers have asked of one shard in its present epoch.
  struct Work {
    std::map<Step, std::pair<SiteId, Order>> unreported;  // and who asked last
    Instant asked{};
    bool copying = false;
    Instant copy_began = kLongAgo;
    int copies = 0;
    bool copied = false;
    std::set<SiteId> tried, filling;       // sources, since the last order and now
    std::map<SiteId, Incarnation> merged;  // sources that had caught up and were sealed
    std::shared_ptr<bool> disclaimed{};    // once that has been begun
  };
  struct HandIn {
    Instant homes_met{};
    bool reading = false;
    bool has_read_losses = false;
    std::set<SiteId> taken_by{};
  };

  std::vector<SiteId> sources(const Order& order);
  bool is_done(const Order& order, Work& work);
  bool copy(const Order& order, Work& work);
  bool fill(const Order& order, Work& work);
  void on_copied(const PullResult& result);
  void hand_in(Shard shard);
  bool has_passed_on(SiteId home, Shard shard);
  bool only_missed_the_move(Shard shard);
  size_t takers_needed(Shard shard) const;
  void end_hand_in(Shard shard);

  Context& context_;
  Roster& roster_;
  Puller copier_;
  Puller filler_;  // of sealed shards, which must not wait behind those copies
  std::map<Shard, Work> work_;
  std::map<Shard, HandIn> hand_ins_;
  std::set<std::pair<Shard, SiteId>> taking_in_;
};

}  // namespace sidelink::ledger

// Gives this relay's shards the homes that the city file wants, less any that have long been dead.
//
//   copy    the newcomers fetch the shard at leisure, while it goes on serving
//   seal    a majority of its homes promise a ballot, and from then on neither vote nor answer in this epoch
//   fill    each of the next homes merges from a majority that is sealed
//   accept  a majority of the old homes accept the next epoch, which names the lives that were filled
//
// Sealing and accepting are the two rounds of Paxos, so any home may take over, and only one epoch follows. A
// seal names no homes. So if the newcomers die, the shard goes on in a new epoch with the homes that it had.
// Each takeover keeps the shard sealed for longer, so a mover that is at work keeps the other homes from it.
#pragma once

#include "ledger/replica/recovery.h"

namespace sidelink::ledger {

inline constexpr Duration kHealAfter = 10min;

class Mover {
 public:
  Mover(Context& context, Roster& roster, const Recovery& recovery)
      : context_(context), roster_(roster), recovery_(recovery) {}

  void set_heal_after(Duration span) { heal_after_ = span; }
  void restart(const ShardSet& shards);  // in a new life, or new epochs
  void follow_plan();
  void review();               // which shards are to move; due about twice a second
  void give_way(Shard shard);  // another home is moving it
  void on_report(const SiteIncarnation& from, const Order& report);
  void tick();
  Instant next_wakeup() const;

  bool unsettled() const { return unsettled_.any(); }

 private:
  using Step = Order::Step;

  struct Move {
    Order order;
    std::vector<SiteId> homes;             // that it is to have
    bool takes_over = false;               // the shard was sealed already when this move began
    Promise found{};                       // the highest that the sealed homes have accepted
    std::map<SiteId, Incarnation> done{};  // who has reported this step
    std::set<SiteId> sealed{};             // also those that said so after a majority had
    Instant began{};                       // this step
    Instant repeat_at{};
  };

  Duration absent_for(SiteId site);
  std::span<const SiteId> planned(Shard shard, const std::set<SiteId>& dead);
  bool keeps_cover(const Epoch& epoch, std::span<const SiteId> homes, std::span<const SiteId> aim) const;
  std::vector<SiteId> wanted(Shard shard, bool forced);
  void review(Shard shard);
  void take_in_orphans();
  std::vector<SiteId> deciders(const Order& order) const;
  size_t count_caught_up(Shard shard, std::span<const SiteId> sites) const;
  bool in_reach(SiteId site) const { return site == context_.self || roster_.reachable(site); }
  MissedEnd missed_end(const Move& move) const;
  bool can_be_filled(Shard shard, std::span<const SiteId> homes) const;
  Duration patience(Shard shard) const;
  void begin(Move& move, Step step) const;
  bool is_filled(Move& move) const;
  bool advance(Move& move);
  void repeat(const Move& move);

  Context& context_;
  Roster& roster_;
  const Recovery& recovery_;
  Duration heal_after_ = kHealAfter;
  Instant next_healing_ = kLongAgo;
  ShardSet unsettled_;
  ShardSet asked_for_;            // a new city file has given these other homes, which they have yet to reach
  std::map<Shard, Instant> due_;  // those that could move now
  std::map<Shard, Move> moves_;
  std::map<SiteId, Instant> absent_since_;
  std::map<SiteId, Duration> absences_;               // of the sites that this review has looked at
  std::map<std::set<SiteId>, Placement> placements_;  // by the dead
  bool has_room_ = false;                             // a move has ended since the last review
};

}  // namespace sidelink::ledger

// One relay's part in the replicated ledger, without I/O. In: entries to save, peers' messages and ticks.
// Out: messages, and the tickets of what a majority has synced. It is itself the home that stores and votes;
// an Acceptor counts votes, a Roster knows the peers, and Recovery catches up. Each call does a bounded
// amount.
#pragma once

#include <memory>
#include <mutex>

#include "ledger/query/query.h"
#include "ledger/replica/acceptor.h"
#include "ledger/replica/recovery.h"

namespace sidelink::ledger {

struct LedgerStatus {
  size_t shards = 0;  // at home here
  size_t shards_caught_up = 0;
  size_t peers = 0;  // the other homes of those shards
  size_t peers_reachable = 0;
  size_t entries_waiting = 0;  // accepted here, and not yet saved
  size_t shards_stalled = 0;   // in which those have had no majority for a while
  bool moving = false;         // a site was added or retired, and some relay has not caught up since
  // Its disk was lost, and shards that are leaving it may still count on what it had.
  bool lost_in_change = false;
  std::vector<SiteId> missing;  // the sites without which it cannot catch up
  bool past_cover = false;      // with theirs, some shard would have lost more disks than it is covered for
  size_t shards_without_majority = 0;  // too few of their homes are in reach
  std::vector<SiteId> too_old;         // sites that it refuses, for a release before 0.5.0
  Counters counters;

  bool ready() const { return shards_caught_up == shards && !lost_in_change; }
};

class Replica {
 public:
  // Refuses a layout that lacks this site, or that would strand the store's entries.
  static Result<std::unique_ptr<Replica>> start(SiteId self, const Layout& layout, Store& store,
                                                Entropy& entropy);
  // The same. After an error nothing has changed.
  Result<> set_layout(const Layout& layout);
  // An operator's word that these sites will not be back soon. Their disks count as lost, until this replica
  // has caught up or they are heard from. It goes past the cover only with the time at which that loss was
  // accepted.
  Result<> write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted = {});

  // It only carries the relays' times to each other.
  void set_clock(std::function<WallTime(Instant)> wall) { context_.wall = std::move(wall); }
  std::map<SiteId, WallTime> take_peers_times() { return roster_.take_times(); }

  // Call tick() after any of these, after the store has said that it is ready, and at next_wakeup().
  void submit(Ticket ticket, std::span<const LedgerEntry> entries) { acceptor_.submit(ticket, entries); }
  void use_store(StoreJob job, Context::Continuation next) {
    context_.submit(std::move(job), std::move(next));
  }
  void receive(SiteId from, ByteView bytes, Instant now);
  void tick(Instant now);
  Instant next_wakeup() const;  // may be past

  std::vector<Outgoing> take_messages() { return std::exchange(context_.outbox, {}); }
  std::vector<Ticket> take_saved() { return acceptor_.take_saved(); }
  LedgerStatus status() const;

  // The one call that any thread may make. It blocks while it reads the store.
  Result<Answer> answer(const Question& question) const;

 private:
  // What answer() may rely on.
  struct Standing {
    Layout layout;
    uint64_t generation = 0;
    ShardSet caught_up;
    std::vector<SiteIncarnation> lives;
  };

  Replica(SiteId self, const Layout& layout, Membership membership, Store& store, Entropy& entropy);

  void handle(SiteId from, Message message);
  void join_change(uint64_t from);
  void on_write(SiteId from, Write write);
  void vote(SiteId to, WriteId id, ShardSet shards);
  void on_list_request(SiteId from, const ListRequest& request);
  void restart_recovery();
  void step_down(Incarnation successor);
  void start_over_if_others_may_not_know(const ShardSet& counted);
  void begin_life(Incarnation after, Instant silent_until);
  void take_new_file();
  bool in_a_change() const;
  void keep_membership();
  void note_as_whole();
  void forget_former_homes();
  void replace_file_if_safe();
  void note_lives();
  void remember();
  void publish();
  Result<std::vector<SiteIncarnation>> vouch(const Question& question) const;

  Store& store_;
  Context context_;
  Roster roster_;
  Acceptor acceptor_;
  Recovery recovery_;
  Membership membership_;
  Membership remembered_;  // by the disk
  Instant next_membership_check_ = kLongAgo;
  Instant stepped_down_ = kLongAgo;
  Instant damaged_since_ = kNever;
  Instant record_written_ = kLongAgo;
  size_t remembering_ = 0;  // writes of the membership that are under way
  bool saved_since_record_ = false;
  bool has_finished_a_change_ = false;
  bool outcomes_left_ = false;

  mutable std::mutex standing_mutex_;
  Standing standing_;
};

}  // namespace sidelink::ledger

// One relay's part in the replicated ledger, without I/O. In: entries to save, peers' messages and ticks.
// Out: messages, and the tickets of what a majority has synced. It is itself the home that stores and votes;
// an Acceptor counts votes, a Roster knows the peers, Recovery catches up, and a Mover and a Carrier
// change a shard's homes. Each call does a bounded amount.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "ledger/query/query.h"
#include "ledger/replica/acceptor.h"
#include "ledger/replica/carrier.h"
#include "ledger/replica/mender.h"
#include "ledger/replica/mover.h"

namespace sidelink::ledger {

struct LedgerStatus {
  size_t shards = 0;  // at home here, or whose homes it has yet to learn
  size_t shards_caught_up = 0;
  size_t shards_voting_early = 0;  // of the others, those that lack only closed days
  size_t peers = 0;                // the other homes of those shards
  size_t peers_reachable = 0;
  std::vector<SiteId> peers_heard;  // which those are
  size_t entries_waiting = 0;       // accepted here, and not yet saved
  size_t shards_stalled = 0;        // in which those have had no majority for a while
  bool founded = false;             // it knows of a ledger, and does not just go by its city file
  bool moving = false;              // a shard has yet to move to it or from it
  std::vector<SiteId> missing;      // the sites without which it cannot catch up
  bool past_cover = false;  // with theirs, some shard would have lost more disks than it is covered for
  size_t shards_without_majority = 0;  // too few of their homes are in reach
  size_t shards_stranded = 0;          // of the whole ledger: too few of their homes are not written off
  Counters counters;

  bool ready() const { return founded && shards_caught_up == shards; }
};

// Among the sites that are written off, this is the operator's word that no disk was put back.
inline constexpr SiteId kNonePutBack = kNoSite;

class Replica {
 public:
  // Refuses a plan that lacks this site, or whose failure domains cannot be kept apart.
  static Result<std::unique_ptr<Replica>> start(SiteId self, const Plan& plan, Store& store,
                                                Entropy& entropy);
  // The same. After an error nothing has changed.
  Result<> set_plan(const Plan& plan);
  void set_heal_after(Duration span) { mover_.set_heal_after(span); }
  // Until then it catches up only on a majority's word, so that other relays can tell it of later epochs.
  void listen_until(Instant end) { recovery_.listen_until(end); }
  void note_folder_copied() { context_.copied = true; }  // before the first tick
  bool may_be_outdated() const { return context_.record.unproven.any(); }
  // An operator's word that these sites will not be back soon. Their disks count as lost, until this replica
  // has caught up or they are heard from. It goes past the cover only with the time at which that loss was
  // accepted. With no sites, a word that went no further is taken back.
  Result<> write_off(std::span<const SiteId> sites, std::optional<WallTime> loss_accepted = {});

  // Without this, closed days are copied as rows. The driver gives each errand to run_errand(), and ends it
  // whatever the outcome, in a later call.
  void send_errands_to(std::function<void(const Errand&)> driver) {
    context_.errand_driver = std::move(driver);
  }

  // It only carries the relays' times to each other.
  void set_clock(std::function<WallTime(Instant)> wall) { context_.wall = std::move(wall); }
  std::map<SiteId, WallTime> take_peers_times() { return roster_.take_times(); }

  // Call tick() after any of these, after the store has said that it is ready, and at next_wakeup().
  void submit(Ticket ticket, std::span<const LedgerEntry> entries) { submit_rows(ticket, to_rows(entries)); }
  void submit_rows(Ticket ticket, std::span<const Row> rows) { acceptor_.submit(ticket, rows); }
  void use_store(StoreJob job, Context::Continuation next) {
    context_.submit(std::move(job), std::move(next));
  }
  void end_errand(uint64_t id) { context_.end_errand(id); }
  void receive(SiteId from, ByteView bytes, Instant now);
  void tick(Instant now);
  Instant next_wakeup() const;  // may be past

  std::vector<Outgoing> take_messages() { return std::exchange(context_.outbox, {}); }
  std::vector<Ticket> take_saved() { return acceptor_.take_saved(); }
  Duration write_patience() const { return acceptor_.patience(); }
  LedgerStatus status() const;
  const Layout& layout() const { return context_.layout; }
  uint64_t layout_changes() const { return context_.layout_changes; }

  // The one call that any thread may make. It blocks while it reads the store.
  Result<Answer> answer(const Question& question) const;

 private:
  // What answer() may rely on.
  struct Standing {
    Layout layout;
    uint64_t layout_changes = 0;
    bool founded = false;
    uint64_t generation = 0;
    ShardSet caught_up{};
    ShardSet serving{};
    ShardSet held_back{};
    ShardSet lagging{};
    std::vector<SiteIncarnation> lives;
  };

  Replica(SiteId self, const Plan& plan, Store& store, Entropy& entropy);

  void handle(SiteId from, Message message);
  void on_hello(SiteId from, const Message& message, const Hello& hello);
  void on_news(const News& news);
  bool in_our_epoch(SiteId from, const Message& message, Shard shard);
  ShardSet voting() const;
  void on_write(SiteIncarnation sender, const Write& packed, EpochNumbers epochs);
  void gather_vote(SiteId to, WriteId id, const ShardSet& shards);
  void send_vote(SiteId to, Vote vote);
  void collect_outcomes();
  void on_list_request(SiteId from, const ListRequest& request);
  void restart_recovery();
  void step_down(Incarnation successor);
  void start_over_if_others_may_not_know(const ShardSet& counted);
  void begin_life(Incarnation after, Instant silent_until);
  void take_new_file();
  void review();
  void replace_file_if_safe();
  void note_lives();
  void remember();
  void publish();
  Result<Answer> vouch(const Question& question) const;

  Store& store_;
  Context context_;
  Roster roster_;
  Acceptor acceptor_;
  Recovery recovery_;
  Mover mover_;
  Carrier carrier_;
  Mender mender_{context_, roster_};
  std::map<SiteId, Vote> votes_;                    // only while outcomes are being collected
  std::set<std::pair<Shard, SiteId>> turned_away_;  // by a seal, and to be told where the shard goes
  std::map<SiteId, WriteUnpacker> unpackers_;
  mutable std::atomic<Cut> cut_asked_{};
  ShardSet revived_elsewhere_;  // no query is answered for these
  Instant next_review_ = kLongAgo;
  uint64_t entries_expired_ = 0;  // as of the last review
  Instant stepped_down_ = kLongAgo;
  Instant damaged_since_ = kNever;
  Instant record_written_ = kLongAgo;
  size_t remembering_ = 0;  // writes of the membership that are under way
  bool saved_since_record_ = false;
  bool remember_failed_ = false;
  bool outcomes_left_ = false;

  mutable std::mutex standing_mutex_;
  Standing standing_;
};

}  // namespace sidelink::ledger

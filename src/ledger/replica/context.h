// What the parts of one replica share: who it is, the layout in force, and its ways out to peers and disk.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "ledger/replica/errand.h"
#include "ledger/replica/message.h"

namespace sidelink::ledger {

struct Outgoing {
  SiteId to{};
  Bytes bytes;
};

// Every abnormal outcome, and the work done.
struct Counters {
  uint64_t entries_saved = 0;       // accepted here, and synced by a majority
  uint64_t entries_expired = 0;     // found no majority in time; the relay submits them again
  uint64_t entries_refused = 0;     // too many were waiting already
  uint64_t votes_superseded = 0;    // times that a majority had voted, but not for each other's incarnations
  uint64_t writes_repeated = 0;     // still needed, and without a vote in time
  uint64_t writes_shed = 0;         // dropped because the disk was too far behind
  uint64_t store_failures = 0;      // jobs that the disk failed, as when it is full
  uint64_t files_lost = 0;          // times that the store gave up its file, or opened it anew
  uint64_t superseded = 0;          // times that it learnt that another process had run as this site
  uint64_t rows_copied = 0;         // fetched by catch-up and background repair
  uint64_t shards_moved = 0;        // by this relay, as their mover
  uint64_t pulls_abandoned = 0;     // the other home fell silent or restarted
  uint64_t messages_malformed = 0;  // unreadable, or of another version
  uint64_t messages_foreign = 0;    // from a relay of another ledger
};

class Context {
 public:
  // Runs within a later tick of the replica, unless the file is lost first.
  using Continuation = std::function<void(StoreOutcome&)>;

  Context(SiteId site, Plan initial, Store& store, Entropy& source);

  void send(SiteId to, Body body, EpochNumbers epochs = {});
  void send(SiteId to, Shard shard, Body body);  // with that shard's epoch
  void submit(StoreJob job, Continuation next);
  void send_errand(Errand errand, std::function<void()> next);  // if there is a driver for them
  void end_errand(uint64_t id);
  bool disk_failing() const;  // it is full, hangs or takes seconds, or did a moment ago
  bool disk_behind() const { return rows_waiting_ > kRowsWaitingMax; }

  // Hands one of the store's outcomes to its continuation, and says whether there was one.
  bool collect();
  // Begins a life later than `last`, in which nothing has caught up yet.
  void renew(Incarnation last);
  // Becomes a new incarnation if the store has lost its file, and says so.
  bool renew_if_file_lost();

  bool ready() const { return caught_up == at_home; }
  // It owes no shard, and each life of this site that founded a present epoch ran on this file.
  bool has_handed_in() const;
  // Its homes, each with the life that was last seen to serve it in this epoch, if any.
  std::vector<SiteIncarnation> lives_seen_with(Shard shard) const;
  ShardSet serving() const;  // it votes and answers for these: they have caught up, and are not sealed
  ShardSet unsealed(ShardSet shards) const;
  // From the one at `turn` on, but retired sites last: they may have been stopped a moment ago.
  std::vector<SiteId> in_turn(std::vector<SiteId> sites, uint64_t turn) const;
  void promise(Shard shard, const Promise& more);

  // Until a ledger is known to have been founded, the layout is only the city file's.
  bool founded() const { return founded_ || all_met || record.caught_up_in != Incarnation{}; }
  // A file that cannot be read yet may hold a ledger, so its relay agrees to no new one.
  bool may_agree() const { return founded() || has_written_; }
  void guess_layout();
  void join(uint64_t ledger);
  // Takes on those that are later than the layout's, and gives their shards.
  ShardSet adopt(std::span<const std::pair<Shard, Epoch>> epochs);
  Membership membership() const;  // without the incarnations
  void note_on_disk(const Membership& written);

  bool damaged() const { return store_.damaged(); }
  Claim claim() const {
    const ShardSet held = record.held & ~record.outdated;
    return damaged() ? Claim{}
                     : Claim{held, at_start_, regained_ & held, copied, record.held & record.outdated};
  }
  // The store's count, once the disk knows of this life's catch-up.
  uint64_t commits() const { return record_on_disk.caught_up_in == incarnation ? store_.commits() : 0; }
  // Adds to the record. One of this site shows whether its own disk was put back.
  void sight(SiteId site, const Sighting& sighting);
  // The same for the last position that a witness had from an earlier life of this site.
  void check_starts(const DiskPosition& seen);
  bool verdicts_on_disk() const;  // a restart would not undo what that has shown
  // Drops the starts that no witness can say anything more about.
  void settle_starts(bool all_witnesses_heard);
  // If the disk has just been shown to have been put back: the shards on which it may have passed for sound.
  std::optional<ShardSet> take_put_back() { return std::exchange(put_back_news_, {}); }
  void note_counted(Shard shard);  // as sound, here or elsewhere
  void give_up(const ShardSet& shards);
  const Sightings& sightings_of(SiteId site) const;
  // Adds the shard to the record, and says whether it may be voted for yet.
  bool hold(Shard shard);
  // The lives of this file that may make up for an accepted loss, since a witness has had its say on them.
  std::vector<Incarnation> lives_witnessed() const;

  void note_cut(Cut heard);  // one that is new takes the place of the last
  bool cut_is_in_use() const { return cut() != Cut{} && now < std::max(cut_began_, cut_asked) + kCutIdleMax; }
  Cut cut() const { return now < cut_began_ + kCutLife ? cuts_.back() : Cut{}; }

  uint64_t generation() const { return generation_; }
  Instant store_wake() const { return store_.next_wakeup(); }

  const SiteId self;
  Entropy& entropy;
  Plan plan;
  Layout layout;  // only this class changes it, and the next five follow from it
  ShardSet at_home;
  ShardSet unknown;
  EpochNumbers numbers;
  uint32_t digest = 0;
  uint64_t layout_changes = 0;
  bool all_met = false;  // see Hello
  Incarnation incarnation{};
  ShardSet caught_up;  // each in its present epoch
  ShardSet held_back;  // of those, the ones that a later city file shows may have moved
  // It may have served these in epochs that had ended, and their homes have yet to take in what it has.
  ShardSet revived;
  std::map<Shard, std::vector<SiteId>> revived_with;  // the homes of those epochs. A restart forgets them
  bool copied = false;                                // see Claim
  struct FirstCatchUp {
    Instant at;
    std::set<WallTime> losses;  // that the shard had by then
  };
  std::map<Shard, FirstCatchUp> first_catch_ups;  // of this life
  DiskRecord record;
  DiskRecord record_on_disk;
  std::map<RowKey, Row> start_rows;  // they go to the disk with the record; see stamps.h
  bool record_news = false;          // it is worth a write of its own
  bool record_failed = false;        // the last write of it did
  std::function<WallTime(Instant)> wall = [](Instant) { return WallTime{}; };  // only for its hellos
  std::function<void(const Errand&)> errand_driver;
  Instant now = kLongAgo;
  Instant cut_asked = kLongAgo;  // when a question last named one
  Counters counters;
  std::vector<Outgoing> outbox;
  std::deque<Message> loopback;  // to itself, as a home of what it accepted

 private:
  static constexpr size_t kRowsWaitingMax = 250'000;
  static constexpr size_t kLivesKept = 64;
  static constexpr Duration kJobLateAfter = 2s;
  static constexpr Duration kFailureLasts = 3s;

  struct Waiting {
    size_t weight = 0;
    Continuation next;
    Instant late_from;
  };

  void read_record();
  void adopt(Shard shard, const Epoch& next);
  void index_layout();
  bool put_back() const;
  void note_put_back(const ShardSet& counted);
  void note_start();

  Store& store_;
  bool founded_ = false;
  bool has_written_ = false;
  bool has_moved_ = false;  // the layout is no longer the one that its sites give
  Incarnation witnessed_{};
  DiskPosition at_start_;
  DiskPosition refuted_;  // of the last start that a witness has shown to have been put back
  ShardSet regained_;
  // The shards on which this disk, as this life found it, may have been counted as sound.
  ShardSet counted_;
  std::optional<ShardSet> put_back_news_;
  uint64_t generation_;
  std::deque<Waiting> waiting_;
  std::map<uint64_t, std::function<void()>> errands_;
  uint64_t errands_sent_ = 0;
  size_t rows_waiting_ = 0;
  Instant failing_until_ = kLongAgo;
  std::deque<Cut> cuts_{Cut{}};  // the last that it has heard of, the newest at the back
  Instant cut_began_ = kLongAgo;
};

}  // namespace sidelink::ledger

// Knows the other replicas: the newest incarnation of each, and, of those that it watches, which are alive
// and what they have caught up.
//
// It never goes back to an earlier incarnation, and it tells a process that speaks under one. That process
// may be new and have lost its disk, or old and have slept through a replacement: either way it must begin a
// later life. What the roster knows is kept on disk and passed on with each catch-up, so it lasts as an entry
// does.
//
// It greets the other homes of its own shards once a second. Their number does not grow with the city. Other
// sites are greeted only for as long as they are asked for, and only reply. A site with no shard greets the
// homes of one all the same, so that it knows when it is cut off.
//
// A hello names its sender's epochs, and whoever has later ones sends them. What a peer says of a shard
// counts only while both are in one epoch of it. A site that the city file lacks is heard too if it keeps a
// ledger, since that file may have gone back with the disk.
#pragma once

#include <map>
#include <set>

#include "ledger/replica/context.h"

namespace sidelink::ledger {

class Roster {
 public:
  Roster(Context& context, std::span<const SiteIncarnation> remembered);

  // After the ledger or this replica's own incarnation has changed. It is silent until `from`.
  void greet_afresh(Instant from = kLongAgo);
  void forget_positions();  // which were of another ledger
  void follow_layout();     // after some epochs or the plan have changed
  void watch(SiteId site);  // for a few seconds
  void watch_all();
  void watch_another();  // each site in turn
  void watch_those_without_shards();
  void greet_fellow_homes_soon();
  void greet_watched_soon();
  void tell(SiteId site, const ShardSet& shards);  // of their epochs, unless it has just been told some

  // Says whether the peer has just become reachable, or has come into one of our epochs.
  bool on_hello(SiteId from, const Message& message, const Hello& hello);
  void learn(const SiteIncarnation& life);
  void tick();
  Instant next_wakeup() const { return next_wake_; }

  // A life of this site that is later than this replica's, if a peer has named one.
  std::optional<Incarnation> successor() const;
  std::optional<Incarnation> incarnation_of(SiteId site) const;
  bool is_newest(const SiteIncarnation& life) const;
  std::vector<SiteIncarnation> lives_of_homes(Shard shard) const;
  std::vector<SiteIncarnation> lives() const;               // this replica's too, by site
  bool take_news() { return std::exchange(news_, false); }  // whether lives() has changed
  void note_on_disk(std::span<const SiteIncarnation> lives);
  bool on_disk(SiteId site) const;  // its newest incarnation is

  std::map<SiteId, WallTime> take_times() { return std::exchange(times_, {}); }  // from hellos

  bool met(SiteId site) const;  // its newest incarnation has greeted this replica
  // Each has heard the other lately, in its present life and in the same ledger.
  bool reachable(SiteId site) const;
  bool reachable(SiteId site, Shard shard) const;    // and in the same epoch of that shard
  bool said_behind(SiteId site, Shard shard) const;  // in its last hello
  bool caught_up(SiteId site, Shard shard) const;
  std::vector<SiteId> ahead_in(Shard shard) const;  // those that have named a later epoch of it
  Claim claim_of(SiteId site) const;
  bool has_failing_disk(SiteId site) const;
  // Of those sites, the ones that have yet to agree with the layout in this replica's life.
  std::vector<SiteId> yet_to_agree(std::span<const SiteId> sites, const ShardSet& on = ~ShardSet()) const;
  // Whether that other ledger has taken the place of ours among the homes of some shard: a majority hold it
  // there; or all are heard, and it has more that serve, or else more that hold it.
  bool prevails(uint64_t ledger);
  bool reached_all_fellow_homes() const;  // in this replica's life
  // A peer has seen this site and a majority of its homes with it.
  bool begun(Shard shard) const { return begun_[shard]; }
  size_t shards_without_majority() const;  // of this replica's, counting only homes that it reaches
  // Of the shards that are here, are to come or were seen sealed, those that this life has yet to see without
  // a seal. Their next epochs may name a founder whose disk is gone, so this disk still counts as lost.
  ShardSet may_count_on_an_earlier_life() const;
  ShardSet revived_elsewhere() const;  // by the relays in reach
  bool has_revived(SiteId site, Shard shard) const;
  bool has_handed_in(SiteId site, Shard shard) const;  // and it is in our epoch of that shard
  // That site knows of a time at which some of a shard's homes may have saved entries among themselves, and
  // a majority has not caught up since. Its last word stands while it is silent, as what was merged from it
  // does.
  bool knows_of_a_split(SiteId site) const;
  const ShardSet& left_out() const { return left_out_; }
  void note_silences();  // due about twice a second
  const std::vector<SiteId>& fellow_homes() const { return fellow_homes_; }

 private:
  struct Peer {
    Incarnation incarnation{};
    Incarnation on_disk{};
    bool knows_us = false;
    uint64_t layout = 0;
    EpochNumbers epochs;
    ShardSet ahead, behind;  // of our epochs
    Instant told = kLongAgo;
    ShardSet caught_up;
    ShardSet sealed;
    bool revived = false;
    bool split = false;
    bool disk_failing = false;
    bool has_handed_in = false;
    Claim claim;
    bool has_spoken = false;  // in this life or an earlier one
    Instant heard = kLongAgo;
    Instant ended = kLongAgo;   // when the last earlier life that had caught up was last heard
    DiskPosition last_heard{};  // before this life
  };
  struct Watch {
    Instant hello_due = kLongAgo;
    Duration retry{};
    Instant until = kLongAgo;  // unless it is a fellow home
  };

  void compare_epochs(Peer& peer) const;
  ShardSet agreed(const Peer& peer) const;
  void check_all_met(const Hello& hello);
  void note_ledger(SiteId site, Peer& peer, const Message& message, const Hello& hello);
  void note_disk(SiteId site, Peer& peer, const Hello::More& more, bool told);
  ShardSet seen_begun(SiteId site, Incarnation life) const;
  std::optional<Sighting> put_back_from(SiteId site, const Peer& peer) const;
  void note_open_shards(bool peers_have_spoken);
  bool most_fell_silent(Shard shard) const;
  bool last_served_apart(Shard shard) const;
  void record_missed_homes();
  void greet(SiteId site);

  Context& context_;
  std::map<SiteId, Peer> peers_;
  std::map<SiteId, Watch> watches_;
  std::vector<SiteId> fellow_homes_;  // ascending
  std::set<SiteId> reached_;
  std::map<SiteId, WallTime> times_;
  ShardSet begun_;               // as peers have said
  Incarnation named_as_ours_{};  // the latest that any peer knows of this site
  ShardSet planned_;             // for this site
  ShardSet never_seen_open_;
  ShardSet seen_sealed_;
  ShardSet left_out_;     // this life had caught up on these when most of their homes fell silent
  bool split_ = false;    // see knows_of_a_split()
  bool greeted_ = false;  // since the last tick
  bool news_ = true;
  size_t turn_ = 0;
  Instant silent_until_ = kLongAgo;
  Instant next_wake_ = kNever;
};

}  // namespace sidelink::ledger

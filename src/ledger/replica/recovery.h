// Decides which shard to pull from which home, and when a shard has caught up.
//
// A replica cannot know whether its disk is old, so each shard starts out behind. It has caught up once it
// has
//
//   merged from                          because every acknowledged entry is
//   a majority of homes, caught up       on a majority, and any two majorities of the other homes meet
//   all the other homes, in any state    on three disks, of which at most two were lost
//   all but one, if there are four       on three disks, of which at most one was lost
//   all but those written off            the same, if an operator says that theirs are among the lost disks
//
// lost_disks.h counts the disks that are known to be lost. If they and those written off are more than the
// cover, the shard goes on only where the operator has accepted the loss, and once that is recorded
// (ledger/query/losses.h). If a majority of the homes are back without what they had, there is no site to
// wait for. Each home then records the loss by itself, and goes on.
//
// With five homes and one missing, nothing less will do: an entry may have been on that home and on two whose
// disks were rolled back, and what is left looks just as if it had never been written.
//
// The later rows start a new city, and one whose relays all restarted. If no home holds the shard, they also
// wait for every fellow home, as a witness, and until some relay has met every site: new relays must not
// begin an empty ledger among themselves. The founders of a later epoch have caught up as it begins.
//
// Homes that go by those rows cannot know either whether their epoch has ended, since all of them that knew
// may have been put back. So they first listen for other relays, and hear from the newcomers that the city
// file gives the shard (Layout::newcomers). No home catches up in an epoch whose end any relay has told of.
//
// A merge counts only until a later incarnation of its source is known. So a replaced process vouches for
// nothing.
//
// Disks are lost two at a time, but not two in all: an entry could pass from a home not yet merged to one
// merged already, and the first then lose it. So the later rows start over whenever a home restarts. Their
// merges then all follow one moment, at which some home had the entry, and that home has not restarted since.
//
// A disk that has lost a shard may need hours for its closed days. So it first merges all else from a
// majority that has caught up, and from then on it votes. That can only add a copy of an entry: until it has
// caught up, it still answers nothing, vouches for nothing, and counts as lost.
//
// Caught-up shards are then pulled in turn, for ever, which repairs what lost writes left out.
// repair_pace.h says when.
#pragma once

#include <set>

#include "ledger/replica/lost_disks.h"
#include "ledger/replica/repair_pace.h"

namespace sidelink::ledger {

// What a disk adds to a shard's record of losses: before it first holds the shard, that it makes up for none;
void disclaim_losses(Context& context, Shard shard, std::function<void(bool ok)> next);
// and later, what has been made up. `copied` is a disk from which all has just been merged.
void review_losses(Context& context, Shard shard, std::optional<SiteIncarnation> copied,
                   std::function<void(const std::vector<SiteId>& to_copy)> next);

class Recovery {
 public:
  Recovery(Context& context, Roster& roster)
      : context_(context), roster_(roster), puller_(context, roster, context.entropy.next()) {}

  void restart();                        // in a new life
  void restart(const ShardSet& shards);  // in new epochs
  void plan_again() { next_plan_ = kLongAgo; }
  void listen_until(Instant end) { listen_until_ = end; }
  void follow_plan(const Plan& before);
  void on_record_written();
  // Until this replica has caught up, or the site is back, its disk counts as lost.
  void write_off(SiteId site, std::optional<WallTime> loss_accepted);
  void take_back_write_offs();                   // unless a loss was accepted
  void trust_disks() { disks_trusted_ = true; }  // for as long as those sites are written off
  bool is_given_up(SiteId site) const { return loss_accepted_ && is_written_off(site); }
  // Those whose homes make no majority without the sites that are written off.
  ShardSet stranded() const;
  // The homes that such a shard has left, once this one has recorded the loss. See Order.
  uint8_t survivors(Shard shard) const;
  bool on_reply(SiteId from, Incarnation incarnation, ListReply& reply) {
    return puller_.on_reply(from, incarnation, reply);
  }
  const ShardSet& voting_early() const { return voting_early_; }
  RepairPace& pace() { return pace_; }
  void tick();
  Instant next_wakeup() const;

  struct Missing {
    std::vector<SiteId> sites;  // for lack of which some shard cannot catch up
    bool past_cover = false;    // writing them off would take an accepted loss
  };
  Missing missing() const;
  Testimony testimony(Shard shard) const;
  // For each shard here, enough other homes have sound disks that one of them is in every majority.
  bool others_hold_everything() const;

 private:
  struct Progress {
    SiteId pulling = kNoSite;
    uint64_t attempt = 0;                 // tells this from what a restart has left behind
    size_t turn = 0;                      // rotates the choice of source
    std::set<SiteId> vouched;             // merged while they were caught up
    std::set<SiteId> merged;              // in any state, by pulls that began since `lives` last changed
    std::map<SiteId, Incarnation> lives;  // of the sources, as far as they are known
    std::map<SiteId, Claim> claims;       // as they were when their last pulls began
    std::set<SiteId> forgetful;           // sources that could not store this incarnation
    // Sources that were merged but for closed days, each with its life if it had caught up and remembers
    // ours.
    std::map<SiteId, std::optional<Incarnation>> opened;
    bool passed_over = false;  // a source that was mute
    bool begun = false;        // the shard was known to have begun before any of `merged` was pulled
    bool recording_loss = false;
    bool loss_recorded = false;
    enum class StartRows : uint8_t { kNotDue, kDue, kListing } start_rows = StartRows::kNotDue;
    bool begins = false;  // no disk holds the shard
    bool disclaiming = false;
    bool disclaimed = false;
    bool may_pull_again = false;
    bool complete = false;  // it only waits for the disk to say that it holds the shard

    bool has_merged(SiteId site) const { return vouched.contains(site) || merged.contains(site); }
  };

  void on_result(const PullResult& result);
  void advance(Shard shard);
  bool worth_merging_in_any_state(Shard shard, const std::vector<SiteId>& sources) const;
  bool has_merged_enough(Shard shard, const std::vector<SiteId>& sources);
  bool can_do_without(Shard shard, const std::vector<SiteId>& sites) const;
  Incarnation life_of(SiteId site) const;
  Incarnation last_life_with(SiteId site, Shard shard) const;
  Claim claim_of(SiteId site, Shard shard) const;
  Disk disk_of(SiteId site, Shard shard) const;
  enum class Suspects : uint8_t { kNone, kCopies, kAll };
  bool is_suspect(SiteId site, Shard shard, Suspects suspects) const;
  LostDisks lost_disks(Shard shard, const std::vector<SiteId>& absent, Suspects suspects) const;
  bool is_held(Shard shard) const;
  std::vector<SiteId> wanted_to_begin(Shard shard) const;
  std::vector<Row> loss_rows(Shard shard, const std::vector<SiteId>& sources) const;
  RowKey beginning(Shard shard) const;
  bool note_start(Shard shard);
  bool has_disclaimed(Shard shard);
  bool open_first(Shard shard, const std::vector<SiteId>& sources);
  void pull(Shard shard, SiteId source);
  void pass_over_mute_source(Shard shard);
  bool is_remembered(Shard shard) const;
  bool is_vouched_for(Shard shard) const;
  bool seeks_every_site() const;
  bool has_heard_all(Shard shard) const;
  std::vector<SiteId> newcomers_unheard(Shard shard) const;
  bool covers(Shard shard, const std::vector<SiteId>& newcomers) const;
  std::vector<SiteId> newcomers_awaited(Shard shard) const;
  void hold_back();
  void finish(Shard shard);
  void copy_from_returned(Shard shard, const std::vector<SiteId>& written_off);
  void review(Shard shard, std::optional<SiteIncarnation> copied = {});
  bool record_loss(Shard shard, const std::vector<SiteId>& sources);
  bool is_written_off(SiteId site) const;
  bool out_of_patience() const;
  std::vector<SiteId> sources_of(Shard shard) const;
  void forget_outdated_merges(Shard shard, const std::vector<SiteId>& sources);
  void break_off(const ShardSet& shards);
  void repair(Shard shard);

  Context& context_;
  Roster& roster_;
  Puller puller_;
  RepairPace pace_{context_};
  ShardSet heard_all_;      // it caught up on these from every other home, and found no seal
  ShardSet loss_recorded_;  // for the sites that are written off now
  ShardSet opening_;        // a pull that leaves out closed days is under way
  ShardSet voting_early_;
  std::vector<Shard> shards_;  // those that are at home here
  std::array<Progress, kShards> progress_;
  std::map<SiteId, std::optional<Incarnation>> written_off_;  // and its newest life at the time
  std::optional<WallTime> loss_accepted_;                     // for the sites that are written off now
  bool disks_trusted_ = false;
  std::set<SiteId> added_since_;    // sites that were made after this life had caught up
  Instant unproven_at_ = kLongAgo;  // when it last caught up without a majority's word
  Instant listen_until_ = kLongAgo;
  Instant behind_since_ = kNever;
  Instant next_plan_ = kLongAgo;
  uint64_t attempts_ = 0;
};

}  // namespace sidelink::ledger

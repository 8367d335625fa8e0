// Sends the entries that this relay accepted to their homes, and says when a majority has synced each. A
// write that is still needed and has no vote is repeated once, in case it was lost. After that the relay
// submits afresh what was not saved in time. A busy relay also repeats a write that only one home has lost,
// since a bill reads a car's whole day if homes differ in it.
//
// A vote can outlive the disk behind it: A votes, loses its disk, and catches up from B before the write gets
// there. B's vote then names A's new incarnation. So votes count together only if each names the incarnation
// that cast each of the others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <memory_resource>

#include "ledger/replica/answer_time.h"
#include "ledger/replica/context.h"
#include "ledger/replica/packed_write.h"

namespace sidelink::ledger {

using Ticket = uint64_t;

// So many entries fill a few datagrams for each of 30 sites. More in one tick would hold up repairs.
inline constexpr size_t kRoundEntriesFull = 1024;

class Acceptor {
 public:
  explicit Acceptor(Context& context) : context_(context), round_first_(context.entropy.next()) {}

  void submit(Ticket ticket, std::span<const Row> entries);
  void on_vote(SiteId from, Incarnation incarnation, Vote vote);
  void on_unread(SiteId from, const WriteId& id);
  void tick();
  Instant next_wakeup() const;
  // Forgets the writes in flight.
  void abandon_rounds();
  void send_again(const ShardSet& shards);  // to their new homes

  std::vector<Ticket> take_saved() { return std::exchange(saved_, {}); }
  Duration patience() const { return vote_time_.patience(); }  // before a write is repeated
  size_t entries_waiting() const { return queue_.size() + slots_open_; }

 private:
  struct Submission {
    Ticket ticket = 0;
    size_t unsaved = 0;
  };
  struct Queued {
    Row row;
    std::shared_ptr<Submission> submission;
  };
  // One entry in flight.
  struct Slot {
    Row row;
    std::array<uint16_t, kHomesMax> parts{};  // the write that took it to each of its homes
    uint8_t homes = 0;
    EpochNumber epoch = kUnknownEpoch;
    std::shared_ptr<Submission> submission;  // none once it is saved
  };
  // One write to one home.
  struct Part {
    SiteId home{};
    std::vector<uint16_t> slots;
    Bytes packed{};
    EpochNumbers epochs{};
    bool unread = false;
    Incarnation voter{};
    std::shared_ptr<const Vote> vote{};
  };
  // The entries that were sent together.
  struct Round {
    Instant sent;
    std::vector<Slot> slots;
    std::vector<Part> parts;
    size_t slots_open = 0;
    bool busy = false;
  };
  struct Home {
    KeyNumber number_next = 1;
    KeyNumber known_from = 1;      // it has said that it lacks some earlier number
    Instant reset = kLongAgo;      // and this is when
    Instant voted_for = kLongAgo;  // when the newest write that it has voted for was sent
  };
  using Numbers = std::array<KeyNumber, kHomesMax>;  // of one key, at each of its homes
  // A slot, as it goes to one home.
  struct Bound {
    uint16_t slot = 0;
    uint8_t place = 0;  // of that home among the shard's
  };

  Instant round_due() const;
  void send_round();
  std::vector<Numbers*> numbers_of(const Round& round);
  size_t send_some(Round& round, SiteId site, std::span<const Bound> slots, std::span<Numbers*> numbers);
  void queue_again(Round& round, Slot& slot);
  bool is_done(size_t index) const;
  void empty_if_done(size_t index);
  void send_part(const Round& round, const WriteId& id);
  Instant repeat_due() const;
  void repeat_round(size_t index);
  void count_vote(Round& round, const Part& part);
  bool has_majority(const Round& round, const Slot& slot);
  void drop_oldest_round();

  Context& context_;
  std::pmr::unsynchronized_pool_resource
      pool_;  // a round's entries are too many for the allocator's quick path
  std::pmr::deque<Queued> queue_{&pool_};
  std::deque<Round> rounds_;
  uint64_t round_first_;        // starts at random, so that votes for an earlier run's writes match nothing
  size_t rounds_repeated_ = 0;  // from the oldest on
  size_t slots_open_ = 0;
  Instant last_sent_ = kLongAgo;
  AnswerTime vote_time_{200ms, 2s};
  std::vector<Ticket> saved_;
  std::map<SiteId, Home> homes_;
  size_t repeats_earned_ = 0;  // in writes sent, for those that no majority needs
  std::array<absl::flat_hash_map<RowKey, Numbers, RowKeyHash>, kShards> numbers_;
  uint64_t numbered_layout_ = 0;   // Context::layout_changes, as of those
  Instant forget_due_ = kLongAgo;  // the shards take turns to begin their numbers anew
  Shard forget_next_ = 0;
};

}  // namespace sidelink::ledger

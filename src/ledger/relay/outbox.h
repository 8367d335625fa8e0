// Stands between a relay and its replica, and sees to it that the relay's own totals are saved. Nobody else
// knows of a downlink that was lost, so a total that no majority has taken at once goes to this relay's own
// disk, and is submitted again until one has, after a restart too. Cars repeat their own reports, but
// may lose their disks first, so the totals of a report that is not saved at once are taken on in the same
// way.
//
// The ledger's answers set the pace: only so many entries are unanswered at once. The rest wait here, where
// a newer total takes the place of the older, so a ledger that is behind is given less to do, and not more.
//
// A long outage leaves more entries than memory should hold. Those of a shard that are beyond its share, and
// have stopped changing, are shelved: only the disk has them, until the shard has room to recall them.
//
// Timers:
//   round  every 100 ms, so that one datagram to a home carries many entries, or 20 ms if one is urgent,
//          or as soon as it is full
//   keep   a total that has waited for 200 ms is written to the disk
//   retry  and one that has for 500 ms is submitted again, or taken on if it is a report's. The first
//          waits longer while all votes are slow
//   stall  a shard that has saved nothing for 2 s gets only a few retries, until one of them is saved;
//          after 10 s, only every 500 ms
#pragma once

#include <map>
#include <memory_resource>

#include "ledger/replica/replica.h"
#include "relay/config.h"

namespace sidelink::ledger {

class Outbox {
 public:
  // `kept` is what an earlier run left on the disk.
  Outbox(Replica& replica, const std::vector<Row>& kept, size_t held_max = relay::kEntriesHeldMax);

  void submit(relay::Submission submission, Instant now);
  void tick(Instant now);            // before the replica's
  std::vector<Ticket> take_saved();  // after it; gives the tickets of cars' reports
  Instant next_wakeup() const;
  void recall_all();  // the store has opened a file, whose entries may be unknown here
  // For a relay that is about to stop: from now on every total goes to the homes and to the disk at once.
  void hurry(Instant now);
  bool all_kept() const;  // by a majority, or else on this relay's disk

  // A shelved entry that comes again is counted twice for a while. Those that an earlier run shelved count as
  // one for each shard, until they are recalled.
  size_t entries_waiting() const { return waiting_count_ + shelved_; }
  size_t entries_in_memory() const { return waiting_count_; }
  // What room is left is for the sessions that have begun.
  bool nearly_full() const { return waiting_count_ >= held_max_ - held_max_ / 8; }
  uint64_t entries_refused() const { return refused_; }
  size_t shards_stalled() const;
  // No majority has lately taken a total of that car's shard, or of any, though one was sent.
  bool lags(CarId car, Instant now) const { return now > lags_after(shard_of(car)); }
  Instant lags_after(Shard shard) const;

 private:
  struct Waiting {
    Row row;
    Instant added = kLongAgo;  // or added to
    Instant sent = kLongAgo;
    Instant keep_at = kNever;  // when its newest totals are due on the disk
    bool on_disk = false;      // with some totals, or on its way there
    bool due = false;          // it is in `due_`
    bool retried = false;      // and only because it was not saved in time
  };
  struct ShardState {
    size_t shelved = 0;
    std::optional<RowKey> recall_from;  // the disk may have entries from here on that memory lacks
    RowKey retried_last;
    Instant unanswered_since = kNever;
    Instant probed = kLongAgo;
  };
  struct Report {
    Ticket ticket = 0;
    std::vector<Row> entries;
  };
  struct InFlight {
    Instant sent;
    Ticket report = 0;  // or else it is this row, of the relay's own
    Row row;
    std::vector<Row> unsaved{};  // of the report, until they are saved or taken on
    bool retry = false;
  };

  bool stalled(Shard shard, Instant now) const;
  Waiting* find(const RowKey& key);
  void let_go_of(const RowKey& key);
  std::optional<InFlight> take_in_flight(Ticket ticket);
  Waiting& hold(const Row& row, Instant now);
  void add(const Row& row, Instant now);
  void make_due(Waiting& waiting);
  size_t sendable() const;
  void send_due(Instant now);
  void send(Waiting& waiting, Instant now);
  void await(InFlight what);
  void send(Report report, Instant now);
  void take_on(std::span<const Row> reported, Instant now);
  void give_up_on_late(Instant now);
  void plan_to_keep(Waiting& waiting, Instant now);
  void stop_waiting(const Row& row);
  size_t retry(Shard shard, size_t count_max, Instant now);
  void retry_shards(Instant now);
  void write_to_disk(Instant now);
  void set_shelved(Shard shard, size_t count, std::optional<RowKey> recall_from);
  void shelve(Shard shard, Instant now);
  void recall(Shard shard);
  void tend_shelf(Instant now);

  Replica& replica_;
  const size_t held_max_;
  // Entries come and go in rounds, which are too large for the allocator's quick path.
  std::pmr::unsynchronized_pool_resource pool_;
  // A tree for each shard is shallow.
  std::vector<std::pmr::map<RowKey, Waiting>> waiting_;
  size_t waiting_count_ = 0;
  std::array<ShardState, kShards> shards_;
  std::pmr::deque<RowKey> due_{&pool_};  // to be sent, in this order
  std::vector<Report> reports_;
  std::pmr::deque<std::pair<Instant, RowKey>> keep_queue_{&pool_};  // by Waiting::keep_at
  std::vector<Row> to_forget_;
  std::shared_ptr<size_t> unwritten_ = std::make_shared<size_t>();  // rows that the store has yet to keep
  std::pmr::deque<std::optional<InFlight>> in_flight_{&pool_};  // the last tickets. The first is unanswered
  size_t in_flight_count_ = 0;
  std::pmr::map<Ticket, InFlight> late_{&pool_};  // they take no room from others, but an answer still counts
  size_t shelved_ = 0;
  size_t shards_to_recall_ = 0;
  Shard tended_last_ = 0;
  std::shared_ptr<void> tending_ = std::make_shared<bool>();  // a job on the shelf holds a copy until it ends
  uint64_t refused_ = 0;
  Ticket ticket_next_ = 1;
  size_t retries_saved_ = 0;  // since the last round
  Shard probe_next_ = 0;
  Instant last_round_ = kLongAgo;
  Instant sent_at_ = kLongAgo;  // the last round, early ones included
  bool urgent_ = false;
  bool hurried_ = false;
  Instant unanswered_since_ = kNever;  // as a shard's, for all together
};

}  // namespace sidelink::ledger

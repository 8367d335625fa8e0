// A store in memory and in virtual time, for the simulator and for tests.
//
//   kept        call flush(), then drop the store     empty   disk = {}
//   power_loss  drop the store                        old     disk = a copy taken earlier
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "ledger/closing/sweeper.h"
#include "ledger/rows/live_rows.h"

namespace sidelink::ledger {

// What has been synced. It outlives the stores that use it, and may be copied.
struct MemoryDisk {
  absl::btree_map<RowKey, Row> totals;
  Membership membership;
  absl::btree_map<RowKey, Row> outbox;
  uint64_t commits = 0;
};

class MemoryStore final : public Store {
 public:
  explicit MemoryStore(MemoryDisk& disk, Duration sync_time = 10ms) : disk_(disk), sync_time_(sync_time) {}

  // slow_disk. Given the time, it also applies to a sync that is still waiting for the one before it.
  void set_sync_extra(Duration extra, Instant now = kNever);
  void set_full(bool full) { full_ = full; }  // full_disk
  // Puts unsynced writes on the disk, as the kernel would after the process was killed.
  void flush();
  // As a real store does after it has failed to read its file for a while, or found that it was put back.
  void reopen();
  size_t outbox_rows_unwritten() const;

  void submit(StoreJob job, Instant now) override;
  std::optional<StoreOutcome> poll(Instant now) override;
  Instant next_wakeup() const override { return queue_.empty() ? kNever : queue_.front().done; }
  Result<> save(std::vector<Row> rows) override;  // at once; only one thread at a time
  Membership membership() const override { return disk_.membership; }
  std::vector<Row> take_outbox() override;
  uint64_t generation() const override { return generation_; }
  uint64_t commits() const override { return disk_.commits; }
  Result<> scan(std::span<const KeyRange> ranges, const RowVisitor& visit) const override;
  Result<std::vector<RowKey>> days(const KeyRange& range) const override;
  // It keeps only rows, and packs a file when it is asked for one.
  Result<std::vector<DayLabel>> day_files(Shard shard, Day first, Day last) const override;
  Result<DayFile> day_file(Shard shard, StreamId statement) const override;
  std::vector<Row> changing(const KeyRange& range) const override {
    return live_->changed_within(kChangingFor, range);
  }

 private:
  struct Queued {
    StoreJob job;
    Instant done;
  };

  StoreOutcome perform(const StoreJob& job);
  ClosedDays closed_days(Shard shard) const;
  Result<DayFile> pack(Shard shard, const Proposal& statement) const;
  Page page_of(const Listing& listing) const;
  Page list(const Listing& listing) const;  // with what the sweeper says of it

  MemoryDisk& disk_;
  Duration sync_time_;
  Duration sync_extra_{};
  bool full_ = false;
  uint64_t generation_ = 0;
  Sweeper sweeper_{[this](const Listing& listing) { return page_of(listing); }};
  std::unique_ptr<LiveRows> live_ = std::make_unique<LiveRows>();
  std::deque<Queued> queue_;
  Instant sync_start_ = kLongAgo;  // of the last group commit planned; writes that come before it join it
  Instant sync_end_ = kLongAgo;
};

}  // namespace sidelink::ledger

// Performs batches of jobs on a ledger file, with one sync for each batch.
//
// Every live entry changes about once a second. So a save only appends to the log, and merges into the live
// rows in memory. Now and then a shard's are folded into a run together: each entry once, in key order.
#pragma once

#include <chrono>

#include "ledger/closing/sweeper.h"
#include "ledger/sqlite/ledger_file.h"

namespace sidelink::ledger {

// Every call may throw DatabaseError, and then has changed nothing.
class Writer {
 public:
  Writer(const std::filesystem::path& path, const std::string& vfs, const FleetMark& fleet = {},
         Duration fold_age = 20s);

  Membership membership() { return file_.membership(); }
  std::vector<Row> outbox() { return file_.outbox_at_start(); }
  uint64_t commits() const { return commits_; }
  const LiveRows& live() const { return live_; }  // any thread may read them

  // Also folds what is due, so an empty batch is useful too.
  std::vector<StoreOutcome> perform(std::span<const StoreJob> jobs);
  void fold_all(Duration time_max);
  // Keeps SQLite's own log short, drops what closing made needless, and looks for damage, a little at a time.
  // No job should be waiting on it.
  void maintain();
  // SQLite's log starts over only at a moment when nobody reads. Queries that always overlap leave none.
  bool log_too_long() const;
  void restart_log();  // at such a moment
  void sync_file() { file_.database().sync(); }
  void forget_pages() {
    file_.database().forget_pages();
    readers_.clear();
  }
  bool sweeping() const { return sweeper_.has_work(); }

  // A day's file that cannot be read fails only the jobs that need it. This is told, on any thread.
  std::function<void(const DayLabel&)> on_bad_file = [](const DayLabel&) {};

 private:
  using Clock = std::chrono::steady_clock;

  // Of a shard's rows that are in the log, and not yet in the table.
  struct Unfolded {
    uint64_t log_first = 0;
    Clock::time_point since;
  };

  void note_logged(uint64_t id, std::span<const Row> rows, Cut after = {});
  uint64_t first_logged_outside(const ShardSet& shards) const;
  ShardSet due_folds(size_t rows_max) const;
  bool has_late_unfolded(Shard shard) const;
  Page list(LedgerFile& file, const Listing& listing);
  void list_all(std::span<const StoreJob> jobs, std::span<StoreOutcome> outcomes);
  void write(std::span<const StoreJob> jobs);
  void write_what_can_be(std::span<const StoreJob> jobs, std::span<StoreOutcome> outcomes);
  void on_own_log(const std::function<void()>& work);
  void tidy();
  void give_room_back();
  void sweep();
  void merge_runs();

  LedgerFile file_;
  const std::function<std::unique_ptr<LedgerFile>()> open_reader_;
  std::vector<std::unique_ptr<LedgerFile>> readers_;  // of the threads that help with listings
  Duration fold_age_;
  Sweeper sweeper_{[this](const Listing& listing) { return file_.list(listing); }};
  Clock::time_point sweep_due_;
  LiveRows live_;
  const LiveRows::Find find_ = [this](std::span<const RowKey> keys) {
    return file_.entries().of_streams(keys);
  };
  std::array<std::optional<Unfolded>, kShards> unfolded_;
  uint64_t log_next_ = 1;
  uint64_t commits_;
  bool synced_ = false;     // since opening
  bool tidied_ = false;     // likewise
  bool shrunk_ = false;     // the file has no room to give back
  bool committed_ = false;  // by the work in hand
  int wal_pages_ = 0;
  Bytes last_frame_;  // the header of the log's last one, if nothing has failed since it was written
  int wal_pages_checkpointed_ = 0;
  Clock::time_point merge_due_;
  RowKey scrub_next_;
  Clock::time_point scrub_due_;
};

}  // namespace sidelink::ledger

// The file behind a relay's store, through all that can befall it.
//
//   what happens                    what is done
//   the disk is full, or fails      jobs fail, and each batch tries again
//   a sync fails                    it is opened anew, which writes all of SQLite's log again
//   it reads wrong twice            it is given up as damaged, and set aside once the replica allows
//   reads keep failing              the same, but it is taken back if it opens again first
//   it is deleted or put back       it is opened anew, as a disk that holds nothing for sure
//   it is another fleet's           it is never used
//   a closed day's file is bad      only what needs that file fails; filer.h has the rest
//
// The generation rises whenever the file is given up, and whenever one is opened that the replica has not
// seen.
#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "ledger/sqlite/folder.h"
#include "ledger/sqlite/writer.h"

namespace sidelink::ledger {

class StoreFile {
 public:
  StoreFile(const std::filesystem::path& folder, std::string vfs, Duration read_patience,
            const FleetMark& fleet);

  // These are for one thread at a time.
  Result<> open();                                       // fails only if no waiting would help
  void write(const std::function<void(Writer&)>& work);  // does nothing while the file cannot be used
  void look_after(bool may_replace);                     // before each batch
  void let_readers_in() { gate_closed_ = {}; }
  bool busy() const { return writer_ && (writer_->sweeping() || gate_closed_); }
  void note_success() { failure_.clear(); }
  std::vector<Row> take_outbox() { return std::exchange(outbox_, {}); }

  // These are for any. If `work` fails it is called again, to see whether the file is damaged.
  Result<> read(const std::function<void(LedgerFile&, bool again)>& work);
  // Only within that work. There are none while the file cannot be written.
  const LiveRows* live() const { return writer_ ? &writer_->live() : nullptr; }
  Membership membership() const;
  uint64_t generation() const { return generation_; }
  uint64_t commits() const { return commits_; }
  bool damaged() const { return damaged_; }
  // The statements whose files have failed a read.
  void doubt(Shard shard, StreamId statement);
  std::set<std::pair<Shard, StreamId>> take_doubted();

 private:
  using Clock = std::chrono::steady_clock;
  enum class Trouble : uint8_t { kNone, kMisread, kDamage, kChange };

  Trouble trouble_of(const DatabaseError& error);
  void open_writer();
  void sync_all();
  void close();
  void read_without_room();
  void adopt(Membership membership, uint64_t commits);
  void handle(Trouble trouble, const std::string& cause);
  void give_up();
  void set_aside();
  void keep_log_short();
  void log_once(const std::string& news);
  std::unique_ptr<LedgerFile> take_reader();

  const std::filesystem::path path_;  // of the folder
  const std::filesystem::path file_;
  const std::string vfs_;
  const Duration read_patience_;
  const FleetMark fleet_;
  std::optional<Folder> folder_;
  std::optional<Writer> writer_;  // none while the file cannot be opened
  std::vector<Row> outbox_;
  std::string failure_;  // the last one logged
  bool synced_ = false;  // since the writer was opened
  bool unseen_ = false;  // the replica does not know what the file says
  bool changed_ = false;
  std::optional<Clock::time_point> retry_at_;  // of a file that was given up only because reads failed
  Clock::time_point misread_first_, misread_last_;

  std::atomic<uint64_t> generation_ = 0;
  std::atomic<uint64_t> commits_ = 0;
  std::atomic<bool> damaged_ = false;
  std::atomic<bool> readable_ = false;
  std::atomic<Trouble> found_by_reader_ = Trouble::kNone;

  std::shared_mutex file_mutex_;  // keeps readers off a file that is being made or set aside
  std::mutex gate_;               // keeps new readers waiting, so that those at work come to an end
  std::unique_lock<std::mutex> gate_closed_;

  mutable std::mutex mutex_;  // guards the rest, and is never held across I/O
  Membership membership_;
  std::set<std::pair<Shard, StreamId>> doubted_;
  // A query asks hundreds of questions, and opening the file costs more than most answers.
  std::vector<std::unique_ptr<LedgerFile>> idle_readers_;
};

}  // namespace sidelink::ledger

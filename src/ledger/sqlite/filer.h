// Looks after the files of a relay's closed days, on a thread of its own.
//
//   what it finds                              what it does
//   rows of a decided statement, all there     packs them into a file. That converts every earlier format
//   a sound file that the ledger does not name takes it in, so a ledger that is rebuilt fetches little
//   a file that is named, and missing or bad   tells the store, which has it fetched again
//
// Each of these is safe to stop at any point, and is taken up again at the next start.
#pragma once

#include <condition_variable>
#include <thread>

#include "ledger/sqlite/store_file.h"

namespace sidelink::ledger {

class Filer {
 public:
  // It blocks until the ledger names the file, which is synced by then.
  using Adopt = std::function<Result<>(const DayFile&)>;

  Filer(StoreFile& file, const std::filesystem::path& folder, const FleetMark& fleet, Adopt adopt);
  ~Filer() { stop(); }
  void stop();

  // These are for any thread.
  Result<> save(Bytes file);  // as Store::save_day()
  void note_written(const ShardSet& shards);
  void check_soon(Shard shard, StreamId statement);

 private:
  using Clock = std::chrono::steady_clock;

  void run();
  void look_after(Shard shard);
  Result<> take_stock(Shard shard);
  Result<> convert(Shard shard);
  Result<> convert(Shard shard, const Proposal& statement);
  bool has_room_for(uint64_t bytes) const;
  void check(Shard shard, StreamId statement);
  Duration scrub_one();

  StoreFile& file_;
  const DayFolder folder_;
  const FleetMark fleet_;
  const Adopt adopt_;
  std::array<std::mutex, kShards> writing_;  // in that shard's folder

  uint64_t generation_ = file_.generation();
  ShardSet stock_due_ = ~ShardSet();
  Shard scrub_shard_ = 0;
  StreamId scrubbed_{};  // the last in that shard
  std::string failure_;  // the last one logged

  std::mutex mutex_;  // guards the rest
  std::condition_variable wake_;
  std::array<std::optional<Clock::time_point>, kShards> due_;
  std::vector<std::pair<Shard, StreamId>> doubted_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace sidelink::ledger

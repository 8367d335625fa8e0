// Looks after the files of a relay's closed days, on a thread of its own.
//
//   what it finds                              what it does
//   rows of a decided statement, all there     packs them into a file. That converts every earlier format
//   a sound file that the ledger does not name takes it in, so a ledger that is rebuilt fetches little
//   a file that is named, and missing or bad   lists it as lacking, so that it is fetched again
//   the same, of an undecided statement        drops it, since no other home need have it. The ballot's
//                                              manifest would show that a statement is missing
//
// Each of these is safe to stop at any point, and is taken up again at the next start.
#pragma once

#include <condition_variable>
#include <map>
#include <thread>

#include "ledger/sqlite/store_file.h"

namespace sidelink::ledger {

class Filer {
 public:
  using Write = std::function<Result<>(StoreJob)>;  // it blocks until that is synced

  Filer(StoreFile& file, const std::filesystem::path& folder, const FleetMark& fleet, Write write);
  ~Filer() { stop(); }
  void stop();

  // These are for any thread.
  Result<> save(Bytes file);  // as Store::save_day()
  void note_written(const ShardSet& shards);
  std::vector<DayLabel> lacking() const;  // as Store::lacking_files()
  bool lacks(const DayLabel& label) const;

 private:
  using Clock = std::chrono::steady_clock;

  void run();
  void look_after(Shard shard);
  Result<> take_stock(Shard shard);
  Result<> convert(Shard shard);
  Result<> convert(Shard shard, const Proposal& statement);
  bool has_room_for(uint64_t bytes) const;
  Result<> adopt(const DayFile& file);
  void check(Shard shard, StreamId statement);
  void check_lacking();
  void take_stock_soon();
  Duration scrub_one();

  StoreFile& file_;
  const DayFolder folder_;
  const FleetMark fleet_;
  const Write write_;
  std::array<std::mutex, kShards> writing_;  // in that shard's folder

  uint64_t generation_ = file_.generation();
  ShardSet stock_due_ = ~ShardSet();
  Shard scrub_shard_ = 0;
  StreamId scrubbed_{};  // the last in that shard
  std::string failure_;  // the last one logged

  mutable std::mutex mutex_;  // guards the rest
  std::condition_variable wake_;
  std::array<std::optional<Clock::time_point>, kShards> due_;
  std::map<std::pair<Shard, StreamId>, DayLabel> lacking_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace sidelink::ledger

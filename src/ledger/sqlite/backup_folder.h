// A folder of backups that share the files of closed days, so that each new one fetches only what is new.
//
//   backup-20270105T023000Z.db   the open days and all else, and the names of its files. It appears last
//   days/SHARD/DAY-HASH.day
//
// Nothing in it is ever changed, but for a file that is found damaged.
#pragma once

#include "base/descriptor.h"
#include "ledger/query/sections.h"
#include "ledger/sqlite/backup.h"
#include "ledger/sqlite/ledger_file.h"

namespace sidelink::ledger {

inline constexpr const char* kBackupsInAFolder = "backup-*.db";

class BackupFolder final : public BackupPlace {
 public:
  // It makes the folder if need be, and keeps other runs out of it.
  static Result<std::unique_ptr<BackupFolder>> open(const std::filesystem::path& folder,
                                                    const FleetMark& fleet, WallTime now);

  const std::filesystem::path& next_backup() const { return next_; }
  std::vector<DayLabel> take_files();  // those that were kept or added since the last call
  size_t files_added() const { return added_; }

  std::vector<Row> earlier_rows(const KeyRange& range) override;
  bool had_entries_of(Shard shard, Day day) override;
  Result<std::vector<DayLabel>> files(Shard shard) override;
  void keep(const DayLabel& label) override;
  Result<> add(Bytes file) override;

 private:
  BackupFolder(const std::filesystem::path& next, const FleetMark& fleet, WallTime now)
      : next_(next), days_(next), fleet_(fleet), today_(day_of(now)) {}

  Page list_earlier(const Listing& listing);

  const std::filesystem::path next_;
  const DayFolder days_;
  const FleetMark fleet_;
  const Day today_;
  Descriptor lock_;
  std::atomic<size_t> added_ = 0;
  std::mutex mutex_;  // guards the rest
  std::optional<LedgerFile> earlier_;
  std::vector<DayLabel> kept_;
};

// The path itself, unless it is such a folder. Then it is the newest backup there.
Result<std::filesystem::path> backup_at(const std::filesystem::path& path);

}  // namespace sidelink::ledger

// The files of closed days that lie beside a ledger file, as days/SHARD/DAY-HASH.day.
#pragma once

#include <filesystem>

#include "ledger/rows/day_file.h"

namespace sidelink::ledger {

// Any thread may use it.
class DayFolder {
 public:
  explicit DayFolder(const std::filesystem::path& ledger_file);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path path_of(const DayLabel& label) const;
  std::vector<std::filesystem::path> list(Shard shard) const;

  // Synced when it returns. After a crash the file is there whole, or not at all.
  Result<> write(const DayFile& file) const;
  Result<> sync(const DayLabel& label) const;  // one that was found there
  // Fails unless it is the very file that the label describes.
  Result<DayFile> open(const DayLabel& label) const;
  static void set_aside(const std::filesystem::path& file);  // as NAME.damaged, which nothing reads
  // What crashes have left. Nobody may be writing in that shard.
  void remove_drafts(Shard shard) const;

 private:
  std::filesystem::path folder_of(Shard shard) const;

  std::filesystem::path path_;
};

Result<DayFile> open_day_file(const std::filesystem::path& path);

// Such an error of a file says nothing about what is in it.
bool is_want_of_means(const Error& error);  // of descriptors, memory or rights

}  // namespace sidelink::ledger

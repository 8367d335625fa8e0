// A relay's disk folder, which one process holds at a time.
#pragma once

#include <dirent.h>

#include <filesystem>
#include <memory>

#include "base/result.h"

namespace sidelink::ledger {

// Makes the names in a folder durable.
Result<> sync_folder(const std::filesystem::path& path);

class Folder {
 public:
  static Result<Folder> claim(const std::filesystem::path& path);  // makes it if it is missing

  std::filesystem::path file() const { return path_ / "ledger.db"; }
  // Renames the file, which must be closed, and its side files. Gives the new name.
  Result<std::filesystem::path> set_file_aside() const;
  bool has_file_aside() const;

 private:
  struct Close {
    void operator()(DIR* directory) const { closedir(directory); }
  };

  std::filesystem::path path_;
  std::unique_ptr<DIR, Close> lock_;
};

}  // namespace sidelink::ledger

// A relay's disk folder, which one process holds at a time.
#pragma once

#include <dirent.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "base/file.h"

namespace sidelink::ledger {

// Says whether it could.
bool rename_unless_taken(const std::filesystem::path& from, const std::filesystem::path& to);

// These throw nothing, unlike their likes in the standard library.
std::filesystem::path made_absolute(const std::filesystem::path& path);
inline std::filesystem::path folder_of(const std::filesystem::path& file) {
  return made_absolute(file).parent_path();
}
std::vector<std::filesystem::path> files_in(const std::filesystem::path& folder);  // in order

class Folder {
 public:
  // Makes it if it is missing. `disk_fault` is set if it fails only because the disk is full or failing.
  static Result<Folder> claim(const std::filesystem::path& path, bool* disk_fault = nullptr);
  static bool is_in_use(const std::filesystem::path& path);  // by a relay, or a restore

  static std::filesystem::path file_in(const std::filesystem::path& path) { return path / "ledger.db"; }
  std::filesystem::path file() const { return file_in(path_); }
  // Makes its name and those in it durable, and what its other files hold, since it may just have been
  // copied.
  Result<> sync() const;
  // Renames the file, which must be closed, and its side files. Gives the new name.
  Result<std::filesystem::path> set_file_aside() const;

 private:
  struct Close {
    void operator()(DIR* directory) const { closedir(directory); }
  };

  std::filesystem::path path_;
  std::unique_ptr<DIR, Close> lock_;
};

}  // namespace sidelink::ledger

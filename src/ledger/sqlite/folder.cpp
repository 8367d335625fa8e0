#include "ledger/sqlite/folder.h"

#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

namespace sidelink::ledger {

namespace fs = std::filesystem;

void sync_folder(const fs::path& path) {
  if (DIR* folder = opendir(path.c_str())) {
    fsync(dirfd(folder));
    closedir(folder);
  }
}

Result<Folder> Folder::claim(const fs::path& path) {
  std::error_code error;
  const bool made = fs::create_directories(path, error);
  if (error) return fail("{}: {}", path.string(), error.message());
  Folder folder;
  folder.path_ = path;
  folder.lock_.reset(opendir(path.c_str()));
  if (!folder.lock_) return fail("{}: {}", path.string(), std::strerror(errno));
  if (flock(dirfd(folder.lock_.get()), LOCK_EX | LOCK_NB) != 0)
    return fail("{}: a running relay is using this folder", path.string());
  // SQLite syncs the folder's own list of files, but a new folder's name lives in its parent.
  if (made) sync_folder(path / "..");
  return folder;
}

bool Folder::has_file_aside() const {
  std::error_code error;
  return std::ranges::any_of(fs::directory_iterator(path_, error), [](const fs::directory_entry& entry) {
    return entry.path().filename().string().starts_with("damaged-");
  });
}

Result<fs::path> Folder::set_file_aside() const {
  std::error_code error;
  fs::path aside;
  for (int number = 1; aside.empty() || fs::exists(aside, error); ++number)
    aside = path_ / fmt::format("damaged-{}.db", number);
  // The main file goes first: without it, SQLite discards side files that a crash here would leave.
  for (const char* suffix : {"", "-wal", "-shm"}) {
    fs::rename(file().string() + suffix, aside.string() + suffix, error);
    if (error && error != std::errc::no_such_file_or_directory)
      return fail("{}: cannot set it aside: {}", file().string(), error.message());
  }
  sync_folder(path_);
  return aside;
}

}  // namespace sidelink::ledger

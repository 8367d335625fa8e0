#include "ledger/sqlite/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>

#include "base/file.h"
#include "base/parallel.h"

namespace sidelink::ledger {

namespace fs = std::filesystem;

// NFS lacks the first way, and FAT the second.
bool rename_unless_taken(const fs::path& from, const fs::path& to) {
  return renameat2(AT_FDCWD, from.c_str(), AT_FDCWD, to.c_str(), RENAME_NOREPLACE) == 0 ||
         (errno == EINVAL && link(from.c_str(), to.c_str()) == 0 && unlink(from.c_str()) == 0);
}

fs::path made_absolute(const fs::path& path) {
  std::error_code error;
  const fs::path whole = fs::absolute(path, error);
  return error ? fs::path(".") / path : whole;
}

std::vector<fs::path> files_in(const fs::path& folder) {
  std::vector<fs::path> files;
  std::error_code error;
  for (fs::directory_iterator each(folder, error); !error && each != fs::directory_iterator();
       each.increment(error))
    files.push_back(each->path());
  std::ranges::sort(files);
  return files;
}

Result<Folder> Folder::claim(const fs::path& path, bool* disk_fault) {
  const auto failure = [&](int cause, Error error) {
    if (disk_fault != nullptr) *disk_fault = is_disk_fault(cause) && cause != EROFS;
    return fail(std::move(error));
  };
  const std::error_code error = make_lasting_folder(path);
  Folder folder;
  folder.path_ = path;
  if (!error) folder.lock_.reset(opendir(path.c_str()));
  if (!folder.lock_) {
    const int cause = error ? error.value() : errno;
    return failure(cause, {fmt::format("{}: {}", path.string(), std::strerror(cause))});
  }
  if (flock(dirfd(folder.lock_.get()), LOCK_EX | LOCK_NB) != 0)
    return fail("{}: a running relay is using this folder", path.string());
  return folder;
}

// The operator's commands lock folders in the same way, but only for a moment.
bool Folder::is_in_use(const fs::path& path) {
  if (std::error_code error; !fs::exists(file_in(path).string() + "-wal", error)) return false;
  const Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return folder && flock(folder.get(), LOCK_SH | LOCK_NB) != 0;
}

// Peers have copies of the other files, and the folder above may not be ours to read.
Result<> Folder::sync() const {
  constexpr size_t kAtOnce = 16;
  std::vector<fs::path> paths = files_in(path_);
  std::erase_if(paths, [&](const fs::path& each) {
    std::error_code error;
    return each.string().starts_with(file().string()) || !fs::is_regular_file(each, error);
  });
  paths.insert(paths.end(), {path_ / "..", path_});
  return for_each_index(paths.size(), kAtOnce, [&](size_t i) -> Result<> {
    if (paths[i] == path_) return sync_folder(path_);
    if (const Descriptor other(::open(paths[i].c_str(), O_RDONLY | O_CLOEXEC)); other) fsync(other.get());
    return {};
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
  return sync_folder(path_).map([&] { return aside; });
}

}  // namespace sidelink::ledger

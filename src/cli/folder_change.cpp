#include "cli/folder_change.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <vector>

#include "base/file.h"

namespace sidelink::cli {
namespace {

constexpr const char* kDraftName = ".change-draft";
constexpr const char* kDecidedName = ".change";

}  // namespace

Result<Descriptor> lock_folder(const std::filesystem::path& path) {
  Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || flock(folder.get(), LOCK_EX) != 0)
    return fail("{}: cannot open the folder: {}", path.string(), last_error());
  return folder;
}

Result<FolderChange> FolderChange::begin(const std::filesystem::path& folder) {
  Result<Descriptor> lock = lock_folder(folder);
  if (!lock) return fail(lock.error());
  FolderChange change(folder, std::move(*lock));
  std::error_code error;
  std::filesystem::remove_all(folder / kDraftName, error);
  if (error) return fail("{}: cannot remove it: {}", (folder / kDraftName).string(), error.message());
  if (!std::filesystem::exists(folder / kDecidedName, error)) return change;
  return change.move_into_place().map([&] {
    fmt::print(stderr, "sidelink: an earlier command in {} was interrupted, and has now been finished\n",
               folder.string());
    return std::move(change);
  });
}

FolderChange::~FolderChange() {
  if (std::error_code ignored; lock_) std::filesystem::remove_all(folder_ / kDraftName, ignored);
}

// If the draft folder cannot be made, writing the file says why.
std::filesystem::path FolderChange::draft_of(const std::filesystem::path& path) const {
  mkdirat(lock_.get(), kDraftName, S_IRWXU);
  return folder_ / kDraftName / path.filename();
}

Result<> FolderChange::commit() {
  if (renameat(lock_.get(), kDraftName, lock_.get(), kDecidedName) != 0)
    return fail("{}: cannot change its files: {}", folder_.string(), last_error());
  return move_into_place();
}

Result<> FolderChange::move_into_place() const {
  const auto unfinished = [&](const std::string& cause) {
    return fail("{}: cannot put its new files in place: {}. The next command in this folder finishes that",
                folder_.string(), cause);
  };
  if (fsync(lock_.get()) != 0) return unfinished(last_error());
  std::error_code error;
  const std::vector<std::filesystem::path> files(
      std::filesystem::directory_iterator(folder_ / kDecidedName, error), {});
  if (error) return unfinished(error.message());
  for (const std::filesystem::path& file : files) {
    inherit_access(folder_ / file.filename(), file);
    if (rename(file.c_str(), (folder_ / file.filename()).c_str()) != 0) return unfinished(last_error());
  }
  if (fsync(lock_.get()) != 0 || unlinkat(lock_.get(), kDecidedName, AT_REMOVEDIR) != 0)
    return unfinished(last_error());
  return {};
}

}  // namespace sidelink::cli

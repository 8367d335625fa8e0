#include "fleet/folder_change.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <vector>

#include "base/file.h"

namespace sidelink::fleet {
namespace {

constexpr const char* kDraftName = ".change-draft";
constexpr const char* kDecidedName = ".change";

// A link may lead to another file system, so the file behind it is written anew.
Result<> move_file(const std::filesystem::path& from, const std::filesystem::path& to) {
  using std::filesystem::perms;
  std::error_code error;
  const std::filesystem::path target = behind_link(to);
  if (target == to) {
    inherit_access(to, from);
    return rename(from.c_str(), to.c_str()) == 0 ? Result<>() : fail("{}: {}", to.string(), last_error());
  }
  const bool open = (std::filesystem::status(from, error).permissions() & perms::others_read) != perms::none;
  return read_file(from)
      .and_then([&](const std::string& content) {
        return write_file_atomically(target, content,
                                     open && !error ? FileAccess::kEveryone : FileAccess::kOwnerOnly);
      })
      .map([&] { unlink(from.c_str()); });
}

}  // namespace

std::filesystem::path behind_link(const std::filesystem::path& path) {
  std::error_code error;
  if (!std::filesystem::is_symlink(path, error)) return path;
  const std::filesystem::path named = path.parent_path() / std::filesystem::read_symlink(path, error);
  const std::filesystem::path target = std::filesystem::weakly_canonical(named, error);  // it may be missing
  return error ? path : target;
}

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
    if (const Result<> moved = move_file(file, folder_ / file.filename()); !moved)
      return unfinished(moved.error().message);
  }
  if (fsync(lock_.get()) != 0 || unlinkat(lock_.get(), kDecidedName, AT_REMOVEDIR) != 0)
    return unfinished(last_error());
  return {};
}

}  // namespace sidelink::fleet

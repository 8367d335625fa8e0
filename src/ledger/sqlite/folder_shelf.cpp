#include "ledger/sqlite/folder_shelf.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "ledger/rows/closed_days.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::ledger {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAside = ".damaged";

std::string file_name_of(const FileName& name) {
  return fmt::format("{}-{:02x}.day", to_string(name.day), fmt::join(name.hash, ""));
}

std::optional<FileName> name_in(Shard shard, const std::string& text) {
  constexpr size_t kHashAt = sizeof "2027-01-05";
  if (text.size() < kHashAt + 2 * sizeof(FileHash)) return std::nullopt;
  const auto number = [&](size_t offset, size_t digits, int base) {
    unsigned value = 0;
    std::from_chars(text.data() + offset, text.data() + offset + digits, value, base);
    return value;
  };
  FileName name{shard, std::chrono::year(static_cast<int>(number(0, 4, 10))) /
                           std::chrono::month(number(5, 2, 10)) / std::chrono::day(number(8, 2, 10))};
  for (size_t i = 0; i < name.hash.size(); ++i) name.hash[i] = number(kHashAt + 2 * i, 2, 16);
  return file_name_of(name) == text ? std::optional(name) : std::nullopt;
}

}  // namespace

Result<Bytes> read_extent(const fs::path& path, Extent extent) {
  const auto failure = [&] {
    const int cause = errno;
    auto error = fail("{}: cannot read it: {}", path.string(), last_error());
    errno = cause;
    return error;
  };
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) return failure();
  const auto size = static_cast<uint64_t>(status.st_size);
  Bytes bytes(std::min(extent.bytes, size - std::min(size, extent.offset)));
  for (size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        pread(file.get(), bytes.data() + done, bytes.size() - done, static_cast<off_t>(extent.offset + done));
    if (count < 0 && errno != EINTR) return failure();
    if (count == 0) bytes.resize(done);
    if (count > 0) done += count;
  }
  return bytes;
}

fs::path FolderShelf::folder_of(Shard shard) const { return folder_ / fmt::format("{:03}", shard); }

fs::path FolderShelf::path_of(const FileName& name) const { return folder_of(name.shard) / file_name_of(name); }

// A process that was killed may have renamed a file without syncing its name, and must not vouch for it now.
Result<> FolderShelf::open() {
  if (std::error_code error; !fs::is_directory(folder_, error)) return {};
  for (size_t shard = 0; shard < kShards; ++shard) {
    const std::vector<fs::path> paths = files_in(folder_of(shard));
    if (paths.empty()) continue;
    remove_drafts(folder_of(shard));
    if (Result<> synced = sync_folder(folder_of(shard)); !synced) return synced;
    const std::scoped_lock lock(mutex_);
    for (const fs::path& path : paths) {
      if (const std::optional<FileName> name = name_in(shard, path.filename())) names_.insert(*name);
    }
  }
  return sync_folder(folder_);
}

std::vector<FileName> FolderShelf::list(Shard shard) const {
  const std::scoped_lock lock(mutex_);
  return {names_.lower_bound({shard}), names_.lower_bound({shard, Day::max()})};
}

bool FolderShelf::has(const FileName& name) const {
  const std::scoped_lock lock(mutex_);
  return names_.contains(name);
}

void FolderShelf::forget(const FileName& name) const {
  const std::scoped_lock lock(mutex_);
  names_.erase(name);
}

// A lack of descriptors or memory says nothing of the file.
Result<Bytes> FolderShelf::read(const FileName& name, Extent extent) const {
  if (!has(name)) return fail(lacks(name));
  Result<Bytes> bytes = read_extent(path_of(name), extent);
  if (!bytes && errno != EMFILE && errno != ENFILE && errno != ENOMEM) set_aside(name);
  return bytes;
}

void FolderShelf::set_aside(const FileName& name) const {
  spdlog::error("{} is damaged or gone, and will be fetched from another relay", path_of(name).string());
  forget(name);
  std::error_code ignored;
  fs::rename(path_of(name), path_of(name) += kAside, ignored);
}

Result<> FolderShelf::keep(const FileName& name, ByteView file) {
  std::unique_lock making(making_folder_);
  if (const std::error_code error = make_lasting_folder(folder_of(name.shard)))
    return fail("{}: {}", folder_of(name.shard).string(), error.message());
  making.unlock();
  return write_file_atomically(path_of(name), {reinterpret_cast<const char*>(file.data()), file.size()})
      .map([&] {
        unlink((path_of(name) += kAside).c_str());
        const std::scoped_lock lock(mutex_);
        names_.insert(name);
      });
}

void FolderShelf::discard(const FileName& name) {
  forget(name);
  unlink(path_of(name).c_str());
}

}  // namespace sidelink::ledger

#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>

#include "base/descriptor.h"

namespace sidelink {
namespace {

tl::unexpected<Error> system_failure(const std::filesystem::path& path, std::string_view action) {
  const std::string cause = last_error();
  return fail("{}: cannot {}: {}", path.string(), action, cause);
}

constexpr std::string_view kDraftMark = ".draft-";

}  // namespace

bool write_all(int descriptor, std::string_view content) {
  while (!content.empty()) {
    const ssize_t written = write(descriptor, content.data(), content.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) content.remove_prefix(written);
  }
  return true;
}

Result<Descriptor> open_to_read(const std::filesystem::path& path) {
  Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure(path, "read it");
  return file;
}

Result<bool> read_more(const Descriptor& file, const std::filesystem::path& path, size_t bytes,
                       std::string& content) {
  std::array<char, 1 << 16> block{};
  while (content.size() <= bytes) {
    const ssize_t count = read(file.get(), block.data(), block.size());
    if (count == 0) return false;
    if (count < 0 && errno != EINTR) return system_failure(path, "read it");
    if (count > 0) content.append(block.data(), count);
  }
  return true;
}

Result<> drop_byte_order_mark(const std::filesystem::path& path, std::string& text) {
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff"))
    return fail("{}:1: the file is UTF-16; save it as UTF-8", path.string());
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return {};
}

Result<std::string> read_file(const std::filesystem::path& path, size_t bytes_max) {
  std::string content;
  const Result<bool> more = open_to_read(path).and_then(
      [&](const Descriptor& file) { return read_more(file, path, bytes_max, content); });
  if (!more) return fail(more.error());
  if (*more) return fail("{}: larger than the limit of {} bytes", path.string(), bytes_max);
  return content;
}

Result<std::string> read_text_file(const std::filesystem::path& path, size_t bytes_max) {
  return read_file(path, bytes_max).and_then([&](std::string text) {
    return drop_byte_order_mark(path, text).map([&] { return std::move(text); });
  });
}

void remove_drafts(const std::filesystem::path& folder) {
  std::error_code ignored;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(folder, ignored))
    if (path.extension().string().starts_with(kDraftMark)) std::filesystem::remove(path, ignored);
}

// Only root can give a file away, so anyone else's replacement is their own.
void inherit_access(const std::filesystem::path& old, const std::filesystem::path& replacement) {
  struct stat was {};
  struct stat is {};
  if (stat(old.c_str(), &was) != 0 || stat(replacement.c_str(), &is) != 0) return;
  if (chown(replacement.c_str(), was.st_uid, was.st_gid) == 0)
    chmod(replacement.c_str(), (is.st_mode | (was.st_mode & S_IRWXG)) & ALLPERMS);
}

Result<> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                               FileAccess access) {
  std::string draft = fmt::format("{}{}XXXXXX", path.string(), kDraftMark);
  const Descriptor file(mkostemp(draft.data(), O_CLOEXEC));
  if (!file) return system_failure(path, "write it");
  const bool guarded = fchmod(file.get(), access == FileAccess::kOwnerOnly ? 0600 : 0644) == 0;
  if (guarded) inherit_access(path, draft);
  if (!guarded || !write_all(file.get(), content) || fsync(file.get()) != 0 ||
      rename(draft.c_str(), path.c_str()) != 0) {
    auto failure = system_failure(path, "write it");
    unlink(draft.c_str());
    return failure;
  }
  return sync_folder(path.has_parent_path() ? path.parent_path() : ".");
}

Result<> sync_folder(const std::filesystem::path& path) {
  const Descriptor folder(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // Some file systems have no such step for a folder, and say so with EINVAL.
  if (folder && (fsync(folder.get()) == 0 || errno == EINVAL)) return {};
  return system_failure(path, "sync the folder");
}

std::error_code make_lasting_folder(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::path made;
  for (const std::filesystem::path& name : path) {
    made /= name;
    if (std::filesystem::create_directory(made, error) && !sync_folder(made / "..")) {
      std::filesystem::remove(made, error);
      return std::make_error_code(std::errc::io_error);
    }
    if (error)
      return error == std::errc::file_exists ? std::make_error_code(std::errc::not_a_directory) : error;
  }
  return {};
}

}  // namespace sidelink

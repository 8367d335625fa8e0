#include "node/relay/folder_mark.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>
#include <fstream>

#include "base/file.h"
#include "ledger/sqlite/backup_file.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "folder-mark";
constexpr const char* kReach = "folder-reach";  // the ledger's count of commits, a moment ago
constexpr std::string_view kHeading = "reach ";
constexpr std::string_view kCopy = "a copy\n";

// Set aside beyond the end of kReach. A file that is copied over keeps its birth, but loses that room.
constexpr off_t kRoomBytes = 64 << 10;

struct statx status_of(const std::filesystem::path& path) {
  struct statx status {};
  statx(AT_FDCWD, path.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status);
  return status;
}

bool has_birth(const struct statx& status) { return (status.stx_mask & STATX_BTIME) != 0; }

// A filesystem without times of birth, or without such room, has only the other sign.
std::string mark_of(const std::filesystem::path& reach) {
  const struct statx status = status_of(reach);
  const std::string birth = has_birth(status)
                                ? fmt::format("{}.{:09}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec)
                                : std::to_string(status.stx_ino);
  return fmt::format("{}{}{}\n", kHeading, birth, status.stx_blocks * 512 >= kRoomBytes ? " with room" : "");
}

std::pair<int64_t, uint32_t> time_of(const statx_timestamp& time) { return {time.tv_sec, time.tv_nsec}; }

// A copy that keeps a file's times is born after its last write.
bool was_written_elsewhere(const std::filesystem::path& file) {
  const struct statx status = status_of(file);
  return has_birth(status) && time_of(status.stx_btime) > time_of(status.stx_mtime);
}

std::string log_of(const std::filesystem::path& data) {
  return ledger::Folder::file_in(data).string() + "-wal";
}

std::string rights_of(const std::filesystem::path& file) {
  const struct statx status = status_of(file);
  return fmt::format(" {:010} {:010} {:06o}\n", status.stx_uid, status.stx_gid, status.stx_mode);
}

// The count of commits is a second old, so it misses a log that went back by less. Whatever sets rights
// either touches the ledger's other file too, or gives the log new ones.
bool was_only_the_log_replaced(const std::filesystem::path& data) {
  const auto was_touched = [&](const std::filesystem::path& file) {
    const struct statx status = status_of(file);
    return time_of(status.stx_ctime) >
           std::max(time_of(status.stx_mtime), time_of(status_of(data / kReach).stx_mtime));
  };
  // No rights are on record until the ledger has first been ready.
  const std::string reach = read_file(data / kReach).value_or("");
  const bool has_new_rights =
      reach.find(' ') != std::string::npos && !reach.ends_with(rights_of(log_of(data)));
  return was_touched(log_of(data)) && !was_touched(ledger::Folder::file_in(data)) && !has_new_rights;
}

// Up to release 0.7.0 the mark named when another file last changed. A change of rights looks the same as a
// copy by that, but nothing else can tell them apart, and the first start replaces the mark.
bool is_copied_by_old_mark(const std::filesystem::path& data, const std::string& mark) {
  const auto was_replaced = [&](const std::filesystem::path& file) {
    const struct statx status = status_of(file);
    return time_of(status.stx_ctime) >
           std::max(time_of(status.stx_mtime), time_of(status_of(data / kName).stx_mtime));
  };
  const auto [seconds, nanoseconds] = time_of(status_of(data / "folder-anchor").stx_ctime);
  return mark != fmt::format("{}.{:09}\n", seconds, nanoseconds) ||
         was_replaced(ledger::Folder::file_in(data)) || was_replaced(log_of(data));
}

}  // namespace

bool is_copied_folder(const std::filesystem::path& data) {
  const std::string mark = read_file(data / kName).value_or("");
  if (mark.starts_with(kHeading)) return mark != mark_of(data / kReach) || was_only_the_log_replaced(data);
  return mark.ends_with('\n') ? is_copied_by_old_mark(data, mark)
                              : was_written_elsewhere(ledger::Folder::file_in(data));
}

// A ledger that cannot be read has no commits.
bool has_gone_back(const std::filesystem::path& data, uint64_t commits) {
  const std::string text = read_file(data / kReach).value_or("");
  uint64_t reached = 0;
  std::from_chars(text.data(), text.data() + text.size(), reached);
  return commits > 0 && commits < reached;
}

void mark_folder(const std::filesystem::path& data) {
  if (read_file(data / kName) == mark_of(data / kReach)) return;
  const Descriptor reach(open((data / kReach).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  if (!reach) return;
  std::ignore = fallocate(reach.get(), FALLOC_FL_KEEP_SIZE, 0, kRoomBytes);
  if (fsync(reach.get()) == 0) std::ignore = write_file_atomically(data / kName, mark_of(data / kReach));
}

void mark_folder_as_copy(const std::filesystem::path& data) {
  std::ofstream(data / kName, std::ios::app) << kCopy;
}

void keep_signs_of_copy(const std::filesystem::path& data) {
  const std::filesystem::path file = ledger::Folder::file_in(data);
  if (std::error_code error; !std::filesystem::exists(file, error)) return;
  const auto read_commits = [&] {
    return Result<uint64_t>(ledger::LedgerFile(file, ledger::Database::Access::kReadAlone).commits());
  };
  if (is_copied_folder(data) ||
      (ledger::Folder::claim(data) && has_gone_back(data, ledger::on_file(file, read_commits).value_or(0))))
    mark_folder_as_copy(data);
}

void MarkKeeper::renew(const std::filesystem::path& data, uint64_t file, uint64_t commits) {
  if (std::exchange(file_, file) != file) written_.reset();
  if (written_ && read_file(data / kReach) != *written_) return;
  mark_folder(data);
  const std::string text = fmt::format("{:020}{}", commits, rights_of(log_of(data)));
  if (text == written_ && !was_only_the_log_replaced(data)) return;
  // In place, so that it keeps its birth and its room, and needs no sync.
  std::ofstream out(data / kReach, std::ios::in);
  if (out << text << std::flush) written_ = text;
}

}  // namespace sidelink::node

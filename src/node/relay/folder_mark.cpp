#include "node/relay/folder_mark.h"

#include <sys/stat.h>

#include <charconv>
#include <fstream>

#include "base/file.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "folder-mark";
constexpr const char* kAnchor = "folder-anchor";  // empty, and never touched after its birth
constexpr const char* kReach = "folder-reach";    // the ledger's count of commits, a moment ago

struct Times {
  std::pair<int64_t, int64_t> written, changed;  // seconds and nanoseconds
};

Times times_of(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  return {{status.st_mtim.tv_sec, status.st_mtim.tv_nsec}, {status.st_ctim.tv_sec, status.st_ctim.tv_nsec}};
}

// A file that is copied over keeps its number and its time of birth, but not its time of change.
std::string last_change_of(const std::filesystem::path& path) {
  const auto [seconds, nanoseconds] = times_of(path).changed;
  return fmt::format("{}.{:09}\n", seconds, nanoseconds);
}

bool was_replaced_since_the_mark(const std::filesystem::path& file) {
  const Times times = times_of(file);
  return times.changed > std::max(times.written, times_of(file.parent_path() / kName).written);
}

}  // namespace

bool is_copied_folder(const std::filesystem::path& data) {
  const std::string named = read_file(data / kName).value_or("");
  const std::filesystem::path file = ledger::Folder::file_in(data);
  return (named.ends_with('\n') && named != last_change_of(data / kAnchor)) ||
         was_replaced_since_the_mark(file) || was_replaced_since_the_mark(file.string() + "-wal");
}

// A ledger that cannot be read has no commits.
bool has_gone_back(const std::filesystem::path& data, uint64_t commits) {
  const std::string text = read_file(data / kReach).value_or("");
  uint64_t reached = 0;
  std::from_chars(text.data(), text.data() + text.size(), reached);
  return commits > 0 && commits < reached;
}

void mark_folder(const std::filesystem::path& data) {
  const bool is_whole = read_file(data / kName) == last_change_of(data / kAnchor) && !is_copied_folder(data);
  if (!is_whole && std::ofstream(data / kAnchor, std::ios::app))
    std::ignore = write_file_atomically(data / kName, last_change_of(data / kAnchor));
}

void mark_folder_as_copy(const std::filesystem::path& data) {
  std::ofstream(data / kName, std::ios::app) << "a copy\n";
}

void MarkKeeper::renew(const std::filesystem::path& data, uint64_t file, uint64_t commits) {
  if (std::exchange(file_, file) != file) written_.reset();
  if (written_ && read_file(data / kReach) != *written_) return;
  mark_folder(data);
  const std::string text = fmt::format("{:020}\n", commits);
  if (text == written_) return;
  // In place, so that it needs neither room nor a sync.
  std::ofstream out(data / kReach, written_ ? std::ios::in : std::ios::trunc);
  if (out << text << std::flush) written_ = text;
}

}  // namespace sidelink::node

#include "node/relay/folder_mark.h"

#include <sys/stat.h>

#include <fstream>

#include "base/file.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "folder-mark";
constexpr const char* kAnchor = "folder-anchor";  // empty, and never touched after its birth

// A file that is copied over keeps its number and its time of birth, but not its time of change.
std::string last_change_of(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  return fmt::format("{}.{:09}\n", status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

}  // namespace

bool is_copied_folder(const std::filesystem::path& data) {
  const std::string named = read_file(data / kName).value_or("");
  return named.ends_with('\n') && named != last_change_of(data / kAnchor);
}

void mark_folder(const std::filesystem::path& data) {
  if (!std::ofstream(data / kAnchor, std::ios::app)) return;
  const std::string changed = last_change_of(data / kAnchor);
  if (read_file(data / kName) != changed) std::ofstream(data / kName) << changed;
}

}  // namespace sidelink::node

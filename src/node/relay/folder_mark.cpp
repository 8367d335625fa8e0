#include "node/relay/folder_mark.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>

#include "base/file.h"

namespace sidelink::node {
namespace {

constexpr const char* kName = "folder-mark";

// Some filesystems number their files anew at each mount, so the number serves only where there is no time.
std::string birth_of(const std::filesystem::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) return {};
  if ((status.stx_mask & STATX_BTIME) == 0) return fmt::format("{}\n", status.stx_ino);
  return fmt::format("{}.{:09}\n", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

}  // namespace

bool is_copied_folder(const std::filesystem::path& data) {
  const std::string named = read_file(data / kName).value_or("");
  return named.ends_with('\n') && named != birth_of(data / kName);
}

void mark_folder(const std::filesystem::path& data) {
  const std::filesystem::path path = data / kName;
  if (read_file(path) == birth_of(path)) return;
  std::ofstream file(path);
  file << birth_of(path);
}

}  // namespace sidelink::node

#include "cli/upload.h"

#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>

#include "ledger/sqlite/backup_folder.h"
#include "ledger/sqlite/folder.h"

namespace sidelink::cli {
namespace {

// A name never stands for other bytes, so sizes will do. Times would take a request for each object.
Result<> copy(const std::filesystem::path& folder, const std::string& remote, const std::string& pattern) {
  std::vector<std::string> words{
      "rclone", "copy", "--size-only", "--include", pattern, "--", ledger::made_absolute(folder), remote};
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  std::fflush(stdout);
  pid_t process = 0;
  if (const int error = posix_spawnp(&process, arguments[0], nullptr, nullptr, arguments.data(), environ))
    return fail("rclone cannot be started: {}", std::strerror(error));
  int status = 0;
  while (waitpid(process, &status, 0) < 0) {
    if (errno != EINTR) return fail("rclone was lost: {}", last_error());
  }
  if (!WIFEXITED(status) || WEXITSTATUS(status) != 0) return fail("rclone failed");
  return {};
}

}  // namespace

Result<> upload(const std::filesystem::path& folder, const std::string& remote) {
  return copy(folder, remote, "/days/*/*.day")
      .and_then([&] { return copy(folder, remote, std::string("/") + ledger::kBackupsInAFolder); })
      .map_error([&](const Error& error) {
        return Error{fmt::format("the backup was made, but is not in {}: {}", remote, error.message)};
      });
}

}  // namespace sidelink::cli

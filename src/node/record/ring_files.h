// Numbered files in one folder, to the newest of which a thread appends and syncs twice a second. The oldest
// are deleted. Each run begins a new file, so only a file's end can be torn by a power cut.
#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "base/file.h"
#include "base/overdue.h"
#include "node/io/loop_thread.h"

namespace sidelink::node {

class RingFiles {
 public:
  struct Limits {
    size_t writes_per_file = 0;
    size_t files = 0;
    size_t bytes = 0;  // of all but the newest file
    size_t bytes_waiting = 0;
  };

  RingFiles(std::filesystem::path folder, std::string extension, Limits limits);
  ~RingFiles();  // writes what is waiting

  // From any thread. It never waits for the disk: with too much waiting, it drops the bytes and counts that.
  void append(std::string bytes);
  uint64_t failures() const { return failures_ + overdue_.count(); }
  const Overdue& overdue() const { return overdue_; }

  // Oldest first.
  static std::vector<std::filesystem::path> list(const std::filesystem::path& folder,
                                                 std::string_view extension);

 private:
  Instant flush();
  Result<> write();
  void prune(size_t files_kept);

  std::filesystem::path folder_;
  std::string extension_;
  Limits limits_;
  std::string waiting_;
  std::atomic<size_t> bytes_waiting_ = 0;
  std::atomic<uint64_t> failures_ = 0;
  Overdue overdue_;
  std::string failure_;
  Descriptor file_;
  off_t file_bytes_ = 0;
  size_t writes_ = 0;
  LoopThread thread_;
  Task task_;
};

}  // namespace sidelink::node

// Numbered files in one folder, to the newest of which a thread appends and syncs twice a second. The oldest
// are deleted, by what the newer ones hold and never by their number, so restarts erase nothing. Nothing is
// written after an end that a power cut may have torn.
#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <vector>

#include "base/file.h"
#include "base/overdue.h"
#include "node/io/loop_thread.h"

namespace sidelink::node {

class RingFiles {
 public:
  struct Limits {
    Duration time_per_file = Duration::max();
    size_t bytes_per_file = SIZE_MAX;
    size_t bytes = 0;  // of all but the newest file
    size_t bytes_waiting = 0;
    bool lines = false;  // so a file's end is known to be whole, and a later run may go on in it
    // If this can measure a file, one is deleted once the newer ones cover `time`.
    std::function<Duration(const std::filesystem::path&)> time_in;
    Duration time{};
  };

  RingFiles(std::filesystem::path folder, std::string extension, Limits limits);
  ~RingFiles();  // writes what is waiting, if it was started

  // Until then it touches no file.
  void start();

  // From any thread. It never waits for the disk. With too much waiting, it counts that, and appends only the
  // short `stand_in`, which has as much room again.
  void append(std::string bytes, std::string stand_in = {});
  uint64_t failures() const { return failures_ + overdue_.count(); }
  bool failing() const { return failing_; }  // the last write failed
  const Overdue& overdue() const { return overdue_; }

  // Oldest first.
  static std::vector<std::filesystem::path> list(const std::filesystem::path& folder,
                                                 std::string_view extension);

 private:
  Instant flush();
  Result<> write();
  bool resume(const std::filesystem::path& last);
  Result<> open_next();
  void prune();

  std::filesystem::path folder_;
  std::string extension_;
  Limits limits_;
  std::atomic<bool> started_ = false;
  std::string waiting_;
  std::atomic<size_t> bytes_waiting_ = 0;
  std::atomic<uint64_t> failures_ = 0;
  std::atomic<bool> failing_ = false;
  Overdue overdue_;
  std::string failure_;
  std::map<std::filesystem::path, Duration> times_;  // of files that are finished
  Descriptor file_;
  off_t file_bytes_ = 0;
  Instant opened_at_;
  LoopThread thread_;
  Task task_;
};

}  // namespace sidelink::node

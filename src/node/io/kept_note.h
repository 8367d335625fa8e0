// A line that a car leaves in a file for its next run. It is written on another thread, because video never
// waits for a disk.
#pragma once

#include <filesystem>
#include <future>
#include <optional>

#include "base/time.h"

namespace sidelink::node {

class KeptNote {
 public:
  // `subject` is for messages. `gap` is the least time between two writes.
  KeptNote(std::filesystem::path file, std::string subject, Duration gap)
      : file_(std::move(file)), subject_(std::move(subject)), gap_(gap) {}
  ~KeptNote();  // gives a write a moment, and leaves it behind if the disk has hung

  const std::filesystem::path& file() const { return file_; }
  std::optional<std::string> read() const;  // none if the disk cannot say soon
  // False if it is too soon, or the disk is busy. The caller then tries again later.
  bool write(std::string line, Instant now);

 private:
  std::filesystem::path file_;
  std::string subject_;
  Duration gap_;
  Instant written_at_ = kLongAgo;
  std::future<void> writing_;
};

}  // namespace sidelink::node

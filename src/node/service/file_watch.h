// Tells when files have changed since they were read. It looks at them, and follows links, so it also sees a
// folder that was swapped for another, and works on any file system. Each call may wait for the disk.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <vector>

namespace sidelink::node {

class FileWatch {
 public:
  // Make it before the files are first read.
  explicit FileWatch(std::vector<std::filesystem::path> paths) : paths_(std::move(paths)) { note_read(); }

  // Call it before they are read again.
  void note_read() { read_ = last_ = look(); }
  // A change counts once two calls in a row find the same, so that a copy that is under way can end.
  bool has_settled_change();

 private:
  using Looks = std::vector<std::array<int64_t, 5>>;  // all zero for a file that is missing

  Looks look() const;

  std::vector<std::filesystem::path> paths_;
  Looks read_;
  Looks last_;
};

}  // namespace sidelink::node

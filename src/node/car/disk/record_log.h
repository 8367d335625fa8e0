// Where a car's learnt records go once they are too many to write with its state each second. The file only
// grows, so one that cannot be read now is not lost, and a torn line spoils no other.
#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/bytes.h"

namespace sidelink::node {

class RecordLog {
 public:
  RecordLog() = default;
  explicit RecordLog(const std::filesystem::path& folder);  // reads what it can

  // Those and the file's, in the order of their numbers. Only their signatures show whether they are whole.
  std::vector<Bytes> with(const std::vector<Bytes>& records) const;
  // Takes over those that it lacks, if they are many. Gives those that the caller must still keep.
  std::vector<Bytes> take_over(std::vector<Bytes> records);

 private:
  std::filesystem::path path_;
  std::set<Bytes> logged_;
  // As it was read. A failed sync may have left it in the kernel's cache, so it is written again in place.
  std::string unsynced_;
};

}  // namespace sidelink::node

// A file beside a car's state file, which holds the folder's lock. The car can do without it: it has spare
// copies of counts (car/usage/spare_copies.h), or the month's count, which relays can tell it again.
// It blocks on the disk.
#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"

namespace sidelink::node {

class SideFile {
 public:
  explicit SideFile(const char* name) : name_(name) {}

  // Gives its content once, as soon as it can be read. That is empty if it is absent or damaged.
  std::optional<Bytes> read_once(const std::filesystem::path& folder);
  // What could not be written is tried again at the next call, unless that brings newer content.
  Result<> write(const std::filesystem::path& folder, std::optional<Bytes> content);

 private:
  const char* name_;
  bool read_ = false;
  std::optional<Bytes> unwritten_;
};

}  // namespace sidelink::node

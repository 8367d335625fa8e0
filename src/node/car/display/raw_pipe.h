// The writing end of a raw output's named pipe, from which bytes that the reader has left can be taken back.
#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "base/result.h"

namespace sidelink::node {

// Memory that is written once and then unmapped. So a pipe can take its pages without copying them, and they
// never change, however long the reader keeps them.
class Pages {
 public:
  explicit Pages(size_t size);  // throws std::system_error if there is no memory
  ~Pages();
  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;

  std::span<uint8_t> bytes() const { return bytes_; }

 private:
  size_t mapped_;
  void* first_;
  std::span<uint8_t> bytes_;
};

// One reader's pipe. No call waits.
class RawPipe {
 public:
  static Result<> make(const std::filesystem::path& path);  // unless it is there
  // Makes the pipe if it is missing. Gives none while it has no reader.
  static Result<std::optional<RawPipe>> open(const std::filesystem::path& path, size_t bytes_wanted);

  int descriptor() const { return pipe_.get(); }
  bool reader_left() const;
  // The path has a new pipe by now, so closing this one ends its reader's stream, and touches no other.
  bool is_private() const { return private_; }

  size_t write(ByteView pages) const;  // gives how many bytes fitted
  size_t unread() const;
  size_t take_back() const;  // all of those, in one call, which the reader cannot come between

 private:
  Descriptor pipe_;
  bool private_ = false;
};

}  // namespace sidelink::node

// The side file that says how to take back a file's unsynced writes. A note is written before the write that
// it describes, so a process killed at any moment leaves at worst a torn last note for a write that never
// happened.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/result.h"

namespace sidelink::lab {

inline constexpr const char* kUndoSuffix = ".undo";

class UndoLog {
 public:
  explicit UndoLog(const std::filesystem::path& file);
  UndoLog(const UndoLog&) = delete;
  UndoLog& operator=(const UndoLog&) = delete;
  ~UndoLog();

  // The file is `size` long, and `count` bytes at `offset` will change. It holds `bytes` there, and no more.
  struct Note {
    uint64_t size = 0;
    uint64_t offset = 0;
    uint64_t count = 0;
    ByteView bytes;
  };

  // Each gives false if the side file could not be written.
  bool note(const Note& note) const;
  bool note_failed_sync();  // no later sync saves the writes so far, but for bytes that are written again
  bool note_sync(uint64_t size);

  // Applies a side file's notes, newest first, and removes it.
  static Result<> take_back(const std::filesystem::path& side_file);

 private:
  std::filesystem::path path_;
  int descriptor_;
  bool may_have_lost_writes_ = true;
};

}  // namespace sidelink::lab

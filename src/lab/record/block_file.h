// The container of a record file: a header, then checksummed blocks, each of one convoy's records.
#pragma once

#include <condition_variable>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"

namespace sidelink::lab::record {

// Each version only adds kinds of record and fields, so all earlier ones are read too.
inline constexpr uint32_t kFormatVersion = 5;
inline constexpr uint32_t kWholeRun = 0xffffffff;  // in place of a convoy, for records of sites and machines
inline constexpr const char* kRecordsFolder = "records";
inline constexpr const char* kRecordsExtension = ".slr";

// In real time a thread of the writer's own does the writing, so that a busy disk does not delay an emulator.
// In virtual time nothing is in a hurry, and a process with one thread allocates and locks more cheaply.
enum class Pace : uint8_t { kRealTime, kVirtualTime };

// Appends blocks.
class BlockWriter {
 public:
  static Result<std::unique_ptr<BlockWriter>> create(const std::filesystem::path& path,
                                                     Pace pace = Pace::kRealTime);
  BlockWriter(std::filesystem::path path, int descriptor, Pace pace);
  BlockWriter(const BlockWriter&) = delete;
  BlockWriter& operator=(const BlockWriter&) = delete;
  ~BlockWriter();

  // In real time it waits only if the disk is far behind.
  void append(uint32_t convoy, ByteView payload);
  void drain();
  Result<> close();

 private:
  const std::filesystem::path path_;
  int descriptor_;
  std::mutex write_mutex_;  // held through a write, which keeps the blocks in order
  int error_ = 0;
  std::mutex queue_mutex_;
  std::condition_variable_any queue_grew_;
  Bytes queue_;
  std::jthread thread_;
};

struct BlockPlace {
  uint32_t convoy = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
  uint64_t offset = 0;  // of the payload
  uint32_t version = kFormatVersion;
};

// A last block that is cut short is left out: its writer was killed.
Result<std::vector<BlockPlace>> list_blocks(const std::filesystem::path& path);

// Keeps one file open at a time, since a run can leave more files than a process may open.
class BlockReader {
 public:
  // The view lasts until the next call.
  Result<ByteView> read(const std::filesystem::path& path, const BlockPlace& place);

 private:
  std::filesystem::path path_;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_{nullptr, &std::fclose};
  Bytes payload_;
};

}  // namespace sidelink::lab::record

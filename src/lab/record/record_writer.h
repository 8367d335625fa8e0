// Gathers records into one block for each convoy, and writes the blocks as they fill.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "lab/record/block_file.h"
#include "lab/record/codec.h"
#include "lab/record/records.h"
#include "lab/record/run_info.h"

namespace sidelink::lab::record {

class RecordWriter {
 public:
  static Result<RecordWriter> create(const std::filesystem::path& folder, const std::string& name,
                                     const RunInfo& run, Pace pace = Pace::kRealTime);

  template <typename Kind>
  void add(const Kind& record) {
    if constexpr (requires { record.car; }) {
      put(convoy_of(record.car), ConvoyRecords::tag_of<Kind>(), record);
    } else {
      put(kWholeRun, RunRecords::tag_of<Kind>(), record);
    }
  }

  uint32_t convoy_of(CarId car) const;
  void flush();
  Result<> close();

 private:
  static constexpr size_t kBlockBytes = 16 << 10;
  static constexpr size_t kBufferedBytesMax = 64 << 20;

  template <typename Kind>
  void put(uint32_t convoy, uint8_t tag, const Kind& record) {
    Encoder& block = blocks_[convoy];
    const size_t size_before = block.bytes().size();
    block.put(tag);
    block.put(record);
    buffered_bytes_ += block.bytes().size() - size_before;
    if (block.bytes().size() >= kBlockBytes) write_block(convoy, block);
    if (buffered_bytes_ >= kBufferedBytesMax) write_blocks();
  }

  void write_block(uint32_t convoy, Encoder& block);
  void write_blocks();

  std::unique_ptr<BlockWriter> file_;
  absl::flat_hash_map<CarId, uint32_t> convoys_;
  std::map<uint32_t, Encoder> blocks_;  // ordered, so that a simulation's files repeat byte for byte
  size_t buffered_bytes_ = 0;
};

}  // namespace sidelink::lab::record

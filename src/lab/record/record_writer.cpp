#include "lab/record/record_writer.h"

namespace sidelink::lab::record {

Result<RecordWriter> RecordWriter::create(const std::filesystem::path& folder, const std::string& name,
                                          const RunInfo& run, Pace pace) {
  auto file = BlockWriter::create(folder / kRecordsFolder / (name + kRecordsExtension), pace);
  if (!file) return fail(file.error());
  RecordWriter writer;
  writer.file_ = std::move(*file);
  for (uint32_t convoy = 0; convoy < run.convoys.size(); ++convoy)
    for (const CarId car : run.convoys[convoy].cars) writer.convoys_[car] = convoy;
  return writer;
}

uint32_t RecordWriter::convoy_of(CarId car) const {
  const auto found = convoys_.find(car);
  SIDELINK_ASSERT(found != convoys_.end());
  return found->second;
}

void RecordWriter::write_block(uint32_t convoy, Encoder& block) {
  if (!block.bytes().empty()) file_->append(convoy, block.bytes());
  buffered_bytes_ -= block.bytes().size();
  block = {};
}

void RecordWriter::write_blocks() {
  for (auto& [convoy, block] : blocks_) write_block(convoy, block);
  blocks_.clear();
}

void RecordWriter::flush() {
  write_blocks();
  file_->drain();
}

Result<> RecordWriter::close() {
  write_blocks();
  return file_->close();
}

}  // namespace sidelink::lab::record

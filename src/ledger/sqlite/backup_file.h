// What reading a backup and restoring it share.
#pragma once

#include "ledger/sqlite/ledger_file.h"

namespace sidelink::ledger {

// Turns what `work` throws into an error that names the file.
template <typename Work>
auto on_file(const std::filesystem::path& path, Work work) -> decltype(work()) {
  try {
    return work();
  } catch (const DatabaseError& error) {
    return fail("{}: {}", path.string(), error.what());
  }
}

inline void scrub_all(LedgerFile& file) {
  for (std::optional<RowKey> next = RowKey{}; next;) next = file.scrub(*next, SIZE_MAX);
  for (size_t shard = 0; shard < kShards; ++shard) {
    for (const DayLabel& label : file.files().labels(shard)) file.files().check(label);
  }
}

class Backup final : public RowSource {
 public:
  // Reads it all once: a backup that has lost entries must not pass for a smaller bill.
  static Result<std::unique_ptr<Backup>> open(const std::filesystem::path& path) {
    return on_file(path, [&]() -> Result<std::unique_ptr<Backup>> {
      auto backup = std::make_unique<Backup>(path);
      scrub_all(backup->file_);
      return backup;
    });
  }

  explicit Backup(const std::filesystem::path& path) : path_(path), file_(path, Database::Access::kRead) {}

  Result<> scan(std::span<const KeyRange> ranges, const RowVisitor& visit) const override {
    return on_file(path_, [&] {
      file_.scan(ranges, visit);
      return Result<>{};
    });
  }

  Result<std::vector<RowKey>> days(const KeyRange& range) const override {
    return on_file(path_, [&] { return Result<std::vector<RowKey>>(file_.days(range)); });
  }

  LedgerFile& file() const { return file_; }

 private:
  std::filesystem::path path_;
  mutable LedgerFile file_;
};

}  // namespace sidelink::ledger

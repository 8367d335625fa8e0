// What reading a backup and restoring it share.
#pragma once

#include "ledger/query/query.h"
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

// Of the days' files, it checks only those that the filter's bill rests on.
inline void scrub_all(LedgerFile& file, const Filter& filter = {}) {
  for (std::optional<RowKey> next = RowKey{}; next;) next = file.scrub(*next, SIZE_MAX);
  for (size_t shard = 0; shard < kShards; ++shard) {
    if (filter.left_out[shard] || (filter.car && shard_of(*filter.car) != shard)) continue;
    for (const DayLabel& label : file.files().labels(shard, filter.day_first, filter.day_last))
      file.files().check(label);
  }
}

class Backup final : public RowSource {
 public:
  // Reads it all once: a backup that has lost entries must not pass for a smaller bill.
  static Result<std::unique_ptr<Backup>> open(const std::filesystem::path& path, const Filter& filter) {
    return on_file(path, [&]() -> Result<std::unique_ptr<Backup>> {
      auto backup = std::make_unique<Backup>(path);
      scrub_all(backup->file_, filter);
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

  Result<std::vector<DayLabel>> day_files(Shard shard, Day first, Day last) const override {
    return on_file(path_,
                   [&] { return Result<std::vector<DayLabel>>(file_.files().labels(shard, first, last)); });
  }

  Result<DayFile> day_file(Shard shard, StreamId statement) const override {
    return on_file(path_, [&]() -> Result<DayFile> {
      const std::optional<DayLabel> label = file_.files().find(shard, statement);
      return label ? file_.files().open(*label) : RowSource::day_file(shard, statement);
    });
  }

  LedgerFile& file() const { return file_; }

 private:
  std::filesystem::path path_;
  mutable LedgerFile file_;
};

}  // namespace sidelink::ledger

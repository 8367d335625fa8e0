// An SQLite store whose jobs a test can wait for, and rows and damage to try it with.
#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <semaphore>

#include "base/file.h"
#include "ledger/model_city.h"
#include "ledger/sqlite/sqlite_store.h"

namespace sidelink::ledger {

inline const std::array kEverything = {KeyRange{RowKey{}, shard_range(kShards - 1).last}};

inline std::vector<Row> rows_in(const RowSource& store, std::span<const KeyRange> ranges = kEverything) {
  std::vector<Row> rows;
  const Result<> scanned = store.scan(ranges, [&](const Row& row) { rows.push_back(row); });
  EXPECT_TRUE(scanned.has_value()) << scanned.error().message;
  return rows;
}

inline std::vector<Row> some_rows(uint32_t count, uint64_t up = 0x123456) {
  std::vector<Row> rows(count);
  for (uint32_t i = 0; i < count; ++i) rows[i] = to_row(entry_of(i % 50, up, i, i));
  normalize(rows);
  return rows;
}

inline void overwrite(const std::filesystem::path& path, size_t offset, const std::string& bytes) {
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary)
          .seekp(static_cast<std::streamoff>(offset))
      << bytes;
}

// One bit of one entry's total, which SQLite itself cannot notice.
inline void flip_a_total(const std::filesystem::path& path) {
  const std::string content = read_file(path).value();
  const std::string packed = "\xac\xd1\x91\x01";  // 0x123456, as put_totals() has it
  ASSERT_NE(content.find(packed), std::string::npos);
  for (size_t at = 0; (at = content.find(packed, at)) != std::string::npos; ++at) overwrite(path, at, "\xae");
}

class OpenStore {
 public:
  explicit OpenStore(const std::filesystem::path& folder, const std::string& vfs = {}, Duration patience = 1h)
      : store_(open_sqlite_store({folder, vfs, [this] { ready_.release(); }, patience, patience}).value()) {}

  StoreOutcome run(StoreJob job) {
    store_->submit(std::move(job), {});
    for (;; wait()) {
      if (auto outcome = store_->poll({})) return *outcome;
    }
  }
  void wait() { ready_.acquire(); }
  Store& operator*() { return *store_; }
  Store* operator->() { return store_.get(); }

 private:
  std::counting_semaphore<> ready_{0};
  std::unique_ptr<Store> store_;
};

}  // namespace sidelink::ledger
